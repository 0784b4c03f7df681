# The only remaining worker kept its gang while it was cut off

**Symptom.** In one simulator seed, a gang ran for more than 10 s on a worker that was cut off. Its attempt was fenced, so no result was wrong.

**Cause.** Lost workers are no witnesses. When all other workers were lost, the list was empty, and the worker was a majority by itself. It was cut off after the others had returned, but before its next list arrived.
Gangs on open streams live longer than the simulator's earlier ones, which exposed this.

**Fix.** An empty list gets one lost worker. Such a gang now also stops during a coordinator outage of more than 9 s, which uses no retry.

**Test.** `IsolationTest.OnlyRemainingWorkerIsNoMajorityOnceOthersCanReturn`.
