# One unreadable spool record discarded the rest of a scan

**Found by** the detector and capture testers. A corrupt last record of a file left 127 of 500 frames, and an unreadable page 31. Two torn files stopped all
forwarding. On a PUB socket, the second gateway discarded the only intact copy of a frame.

**Cause.** A read that visited no record was taken for the end of the data, and a short `pread` for the end of the file. A part's digest described what was
indexed, not what was uploaded.

**Fix.** The spool visits every number of a file, with the kind `kCorrupt` in place of a lost record, so an empty read means only that there is no
record. Making both callers use the returned number would have worked too, but would not have reported the loss. A page with an I/O error is retried for 2 s and then
skipped, unless the whole disk seems to fail. An upload that meets a lost record sets `Part::has_lost_records`, after which the part is no evidence for
a peer's copy. The spool keeps that record until the flag is published, so a restart finds it again.

**Cost.** The peer uploads its whole part, so such a scan is stored twice. Each read of a file with a bad page takes 2 s.

**Tests.** The first two of `test_spool_faults.py`, and `SpoolTest.ReadsBeyondTornFilesThatAreNotTheLast`. The I/O error was checked only with the tester's
preloaded `pread`: 499 of 500 frames.
