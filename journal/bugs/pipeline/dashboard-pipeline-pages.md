# The dashboard showed wrong counts, owners and states of pipelines

**Found by** the dashboard tester, in a browser.

**Cause.** The page counted the records of version 1, never read the pipeline's control records, and took any job with the name for the pipeline. It
did not check the token or the job ID.

**Fix.** It uses the status's distinct frame count, shows the state, errors and warnings, and adds the rejected count; a scan's job page adds the
expected and missing ones. A pipeline's job must have a controller stage, and each user has a separate row.

**Cost.** One request per pipeline job on the overview's first load.

**Tests.** The two pipeline tests of `test_dashboard.py`.
