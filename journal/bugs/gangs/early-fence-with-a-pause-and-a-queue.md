# A pause of 0.5 s together with a sudden queue restarts a gang (open)

A node of a gang with a recent checkpoint pauses for 0.5 s, and its link gets a delay of 0.1 s and a queue of up to 0.6 s at the same moment. If no worker receives the data in that queue,
because it is a client's or foreign traffic, the gang is [fenced early](../../decisions/early-fencing.md). It retries from its checkpoint, so no result is wrong, but neither fault should abort it.

**Cause.** The pause and the queue add up to a silence above the fence timeout, and no worker has a sign of life to report.

**Why random runs miss it.** The simulator's slow link assumes that its queue holds replicas for two workers, which then always report a sign of life. Only `queues_foreign_data` turns that off, and the fault injector does not set it.

Aborts in the simulator with 24 nodes, at 40 phases 127 ms apart. It was not tried on real processes.

| The queue holds | `fence_timeout_milliseconds` | Aborts |
|---|---|---|
| Replicas | 1000, the default | 0 |
| Foreign data | 1000 | 17 |
| Foreign data | 1250 | 4 |
| Foreign data | 1500 | 0 |
| Foreign data | 2500 | 0 |

A longer queue would need a longer timeout.

**Test.** `EarlyFencingTest.PauseWithAQueueOfForeignDataAbortsNothing` is an expected failure. `PauseWithAQueueOfReplicasAbortsNothing` is the same case without the trigger.
