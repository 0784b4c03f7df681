# A gang waited without limit for a hung disk

**Found by** the fault suite's first trial with a hung disk, `task:hang_worker_disk`. The worker reported its disk as failed after 20 s, but two gangs
with ranks there stayed `running` until their clients gave up after 90 s: one in the read of its input, and one in its first checkpoint.

**Cause.** The [fix for hung disks](../storage/hung-disk-stops-repair.md) retried only tasks, because "a running gang needs no local disk". But the worker's storage
network thread serves reads from the disk itself. One read that blocks stops every transfer of that worker, and their timeouts too.

**Fix.** While the disk's probe has been unanswered for 20 s, each read, write or download that is pending for 5 s fails, from the worker's own thread. The gang then retries on other workers.

Aborting every gang on such a worker was rejected: an MPI job that never uses the block store would lose its work. The first test of hung disks
blocked only fsync, and the simulator does not model threads, so neither could show this.

**Cost.** One timer for each operation. On a disk that stalls for over 20 s, a slow write to other workers can fail although it would have ended.

**Tests.** `DiskWatchdogTest.OperationThatWaitsForAHungDiskFails` and `test_jobs_keep_the_promises_while_a_disk_is_faulty`.
