# A pause of 0.5 s together with a sudden queue restarts a gang

A node of a gang with a recent checkpoint pauses for 0.5 s, and its link gets a delay of 0.1 s and a queue of up to 0.6 s at the same moment. If no worker receives the data in that queue,
because it is a client's or foreign traffic, the gang is [fenced early](../../decisions/early-fencing.md). It retries from its checkpoint, so no result is wrong, but neither fault should abort it.

**Cause.** The pause and the queue add up to a silence above the fence timeout, and no worker has a sign of life to report.

**Why random runs missed it.** Seed 87 had found it. The simulator's slow link was then changed to assume that its queue holds replicas for two workers, which always report a sign of life.

Aborts in the simulator with 24 nodes, at 40 phases 127 ms apart. It was not tried on real processes.

| The queue holds | `fence_timeout_milliseconds` | Aborts |
|---|---|---|
| Replicas | 1000 | 0 |
| Foreign data | 1000 | 17 |
| Foreign data | 1250 | 4 |
| Foreign data | 1500 | 0 |
| Foreign data | 2500 | 0 |

A longer queue would need a longer timeout.

**Fix.** The default was 1 s, and is now 1.5 s. The simulator no longer makes that assumption, and seeds 0 to 1,999 pass. The first response had been to weaken the promise instead, which was wrong.
A lost machine is projected to cost 0.5 s more than [was measured](../../decisions/hundred-machines.md), so 2.4 s against a goal of 1.8 s. `fence_timeout_milliseconds = 1000` restores that time.

**Test.** `EarlyFencingTest.PauseWithASuddenQueueAbortsNothing`. The other tests of that file follow the new default: a retry within 1.6 s instead of 1.1 s.
