# One lost block prevented the export of a scan's intact frames

**Found by** the engine tester, who corrupted every replica of one of eight blocks. The export wrote nothing.

**Cause.** A reader's first error was final, and a stream with a lost segment could not be opened.

**Fix.** `Client::open_intact_records` reads one section at a time and skips those with `data_loss`. `pipeline export --omit-lost-frames` uses it, and
the plain export's error names that option. It is not the default, because a script that exports and then deletes would discard a scan whose disk may
still return.

**Cost.** Blocks on workers that are merely unreachable still fail the export.

**Tests.** `test_intact_frames_are_exported_after_the_loss_of_a_block`. The path for a lost open segment has no test.
