# A pause of a worker that is cut off delays the abort of its gang (open)

**Found by** the tester of the promises. A gang whose only worker lost incoming TCP exited after 16.9 s in one of 12 trials, at a load average of 292 on 8 cores. It had been fenced, so it could not commit.

**Cause.** The worker's lease of 9 s runs on `ActiveClock`, which omits the pauses of its process, although its ranks may run meanwhile. The watchdog kills them only after a single pause of 9 s.
A developer stopped only the worker's process for 8 s, 1 s after the same cut: the ranks exited after 16.1 and 16.4 s.

The tester's output does not show whether such a stall caused that trial. An unplanned [failover](failover-delays-abort-of-cut-gang.md) or a stall of the measuring script would look the same.

**Fix.** Not attempted. A lease in real time would abort healthy gangs after a pause of the whole cluster, or after a stall of 5 s during an outage of the coordinators.
The watchdog can tell those pauses in which the ranks ran, so it would have to receive the lease's deadline.

**Test.** Expected failure: `IsolationTest.PauseDoesNotDelayTheStopOfAnIsolatedWorker`.
