# A pipeline hung after a restore on a busy host

**Found by** `test_controller_that_survives_a_restore_finishes_the_scans_of_the_backup`, which failed in 1 of about 25 runs on two loaded cores.

**Cause.** A leader's epoch is an etcd revision. The slow backup caused an election, and the leader after the restore got the same epoch. It took the services' old
change cursors for its own, so they never saw another change. The coordinator's log showed `epoch=199` twice.

**Fix.** A cursor's epoch also has the leader's random seed. A forced election did not repeat the fault on real processes, because other writes
shift the revision by one or two.

**Test.** `StorageCatalogTest.LeaderWithTheEpochOfAnEarlierOneDistrustsItsCursors`.
