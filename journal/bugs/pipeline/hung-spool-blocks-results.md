# One subscriber's hung spool blocked results

**Found by** the beamline tester. The other gateway on the PUB socket had every frame.

**Cause.** A gateway counted as blocked only after a write had returned an error. With a hung disk it kept reporting, so the controller waited for its part or for its
answer to a query. `pipeline stop` waited for it too.

**Fix.** A write that has not returned for 5 s raises the spool's alarm. A gateway on a PUSH socket then also leaves it to the standby. The main thread lists directories
on the same disk, so the reporting thread marks the gateway as blocked if that thread's state is 5 s old. A gateway stays blocked when its peer leaves for a stop.

**Cost.** The first result after the fault is 5 s late.

**Test.** `test_hung_spool_of_one_subscriber_blocks_no_result`. No test hangs the main thread.
