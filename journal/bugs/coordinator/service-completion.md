# The end of a stateful service was misjudged

**Found by** the client tester. After one instance had succeeded, a pause of the other's worker made the job succeed, and that instance was killed. After a cluster restart,
an instance that had succeeded ran again.

**Cause.** A lost attempt was forgotten, so the stage saw no running instance. An instance's success existed only in memory.

**Fix.** A finishing stage waits for a worker that it loses with an active instance, and fails after the job's `queue_timeout`, or at most an hour.
The stage's record names the workers whose instances have succeeded and those that are awaited. Ordinary services had the same mistake, and now record their finished instances too.

**Cost and limits.** One etcd write for each success. A crash between an instance's return and that write looks like a crash just before its return, so it runs again. An instance that was lost, and could not be replaced, before the first success is
not awaited, because a pipeline could then not stop while its standby's machine is down.

**Tests.** `test_service_completion.py` and `ServiceCompletionTest`.

## The job still succeeded without an instance

The history tester showed three more ways, all after the first instance had succeeded.

| The other instance | Cause | Now |
|---|---|---|
| Its worker restarts | Every restored instance counted as a replacement, and was asked to stop | An awaited instance continues |
| Its worker gets SIGTERM | It counted as stopping, so nobody awaited it | It is awaited like a lost one |
| It fails | The limits permitted a retry, but a finishing stage starts none | The job fails |

Retrying on the same worker was rejected: a gateway with a dead disk would keep a stopped pipeline's job running forever. Failing that job would kill the gateways that still forward
frames, so a stage with a `max_user_failures` of 1,000,000 or more, as gateways have, needs only one success.

**Tests.** `RestoredInstanceTest` and `StatefulServiceTest`.

The clients tester found a fourth way: a drain stopped an instance, because a third one ran, and nothing replaced it. In a finishing stage, a drain now waits for the instance to finish
(`DrainAfterAnotherHasSucceededLetsTheInstanceFinish`).

**Still open.** Without a spare worker, a drain just before the first success also drops an instance; the tester of the fix showed it. We did not attempt a fix: refusing to stop that instance would keep
one of a pipeline's two gateway machines from being drained. Expected failure: `DrainWithoutASpareWorkerDoesNotDropAnInstance`.
