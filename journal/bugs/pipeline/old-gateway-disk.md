# A gateway with an old disk discarded new frames

**Found by** the history tester. After a snapshot rollback, two of the next three scans never existed.

**Cause.** The old spool chose a range of sequence numbers that a later opening had used. The cluster's report was ahead of the new records, so
they were released unread.

**Fix.** A later opening starts at the Unix time in nanoseconds, which no disk can set back. If the clock was set back too and the report is still
ahead of the spool, the forwarder ignores the report, which can store a frame twice but loses none.

A new identity for each process needs no clock, but makes each restart another gateway for the pairing and the order of scans. Asking the
cluster for a range would keep a gateway from starting during an outage.

**Cost.** None. The bytes of the format are unchanged.

**Tests.** `test_old_copy_of_a_spool_keeps_new_frames`, `SpoolTest.OlderCopyReusesNoSequenceNumber`, `SpoolTest.OpensRangesThatStartAtMultiplesOfTwoToThe40`.
