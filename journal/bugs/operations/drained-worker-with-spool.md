# A worker was drained while its spool had the only copy of a series

**Found by** the operator tester, after a pipeline's job was cancelled with a backlog.

**Cause.** The drain state considered blocks and processes, but not state directories.

**Fix.** A worker with content in an unused state directory stays `draining`, and `status` names the directory. Starting the pipeline again empties it.

**Cost.** The engine cannot read a spool, so an empty one of a cancelled job also holds the drain.

**Test.** `test_worker_is_not_drained_with_the_spool_of_a_cancelled_job`.
