# A padded number was read as octal, and an export chose one of two stages

**Found by** the tester of the clients: `job delete-output 010` deleted the output of job 8, and `job export --stage NAME` exported the last of two outputs with that name.

**Cause.** CLI11 converts integers with base 0. The export took the first match.

**Fix.** Both programs remove leading zeros from every integer option. An ambiguous name is an error, and `--stage '#INDEX'` selects a stage. The **cost** is that octal input is gone.

**Tests.** `tests/integration/test_cli_arguments.py`.
