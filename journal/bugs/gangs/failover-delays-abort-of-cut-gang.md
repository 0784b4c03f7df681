# A failover delays the abort of a gang that was cut off earlier (open)

**Found by** the tester of the promises, on real processes, in 7 of 7 trials. All workers of a gang were cut from the coordinators but still reached the other workers. The leader was stopped
5 to 6 s later. The ranks exited 12.8 to 15.4 s after the cut instead of within 10 s, and meanwhile ran beside their retry. They cannot commit.

**Cause.** During the failover the witnesses have no leader, so they answer the cut worker's probes. Each answer extends its lease by 5 s, although the witness heard a leader long after the worker did.

**Fix.** Not attempted. A witness could refuse a worker whose silence is much longer than its own. That leaves the late abort if the leader stops 2 to 4 s after the cut, and aborts healthy gangs
if a leader reaches only some workers before it fails again. A complete fix would let a witness add up the time for which it had a leader during the worker's silence, and revoke its answers
at 5 s. That changes the datagrams, and there was no time to test it for needless aborts.

**Test.** Expected failure: `IsolationTest.FailoverDoesNotDelayTheStopOfAWorkerThatWasCutOffEarlier`.
