# A restore killed the running gateways

**Found by** the operations tester. After a restore from before a `pipeline update`, nothing read the detector until the operator's next command. The same holds for a backup from
before `pipeline start`.

**Cause.** The leader killed every attempt of a job that it did not know, as if that job had ended. The restored job could not replace the gateways, because its program had been deleted.

**Fix.** A job is lost, not ended, if it precedes the recovery and has no record. Its stateful instances get a relocation request, on which a gateway captures until a successor is connected.
The worker kills the job's other tasks, and the leader releases the job when the last one has returned.

**Alternatives.** Without any request, the gateways would share a PUSH socket with those of the restored job, and other services would never end.

**Limits.** The standby leaves at once, so the capture has no redundancy until the pipeline is started or updated.

**Still open.** Neither fix was built, for lack of time. Both tests are expected to fail.

- Only the stage names of the lost job list its sockets, so a pipeline of another name is not refused them. Workers would have to report these names to the leader.
  The test is `test_gateway_that_started_after_the_backup_keeps_its_socket_claim`.
- The restored report of a gateway that has ended since counts as unreachable for an hour. A later gateway on its worker could report that the spool is gone.
  The test is `test_gateway_that_ended_after_the_backup_is_not_listed`.

**Tests.** `test_gateway_of_a_job_that_the_restore_has_lost_keeps_capturing` and `LostJobTest`.
