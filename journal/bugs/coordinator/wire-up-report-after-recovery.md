# A new leader aborted a gang that had just started

Seed 4 of the simulator found this once the scheduler's records had shifted its timing: `attempt 1 of job 2 was aborted without a failure`.

The old leader had stopped before the gang's wire-up was durable, so the stored attempt was still launching. Node 0 repeats
`GangWiredUp` after its inventory. It was the last worker to report, so that inventory ended the recovery, which fenced the running
attempt one message too early.

Each registration already had `has_passed_start_fence`, which no code read. The end of the recovery now counts it as the wire-up.
Such an attempt lacks the durations of its wire-up phases until its first barrier.

Test: `FailoverStateTest.RunningGangContinuesIfTheRecoveryEndsBeforeItsWireUpReport`. The race was not reproduced on the real programs.
