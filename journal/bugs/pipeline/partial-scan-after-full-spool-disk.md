# A scan kept part of its frames after its gateway's disk was full

**Found by** filling the primary's disk during a series of 1,000 frames, and freeing it afterwards. In two of three runs the scan stayed provisional with
about 480 frames, and the others did not arrive in the 12 s that were watched.

**Cause.** A deadlock. The gateway held 250 MB in memory, which filled the freed disk again. A spool that refuses messages made its gateway count as unreachable,
the controller opens a new version only for a reachable gateway, and only the upload to that version could have made room.
A first guess, that the check had merely read the provisional version too early, was wrong.

**Fix.** A PUSH gateway whose spool is full of records stays reachable. The standby also takes 32 of 33 frames from a gateway whose spool has failed.

**A second deadlock** remained, and failed the test in two full CI runs. Load was the wrong guess: 24 runs on 8 cores passed, and 6 of 24 on an idle host hung. The controller delays the
route of a part that might be a repeated series until the part grows or pauses. In a full spool it does neither. The test probably passed whenever the controller first saw the part while its gateway still counted as
unreachable. The gateway now reports `awaits_upload`, which ends that delay; then none of 60 runs hung.

**Tests.** `test_frames_that_exceed_a_freed_spool_disk_reach_their_scan`, `ScanSelectionTest.PartInAFullSpoolIsRoutedByTheFramesThatItHas`.
