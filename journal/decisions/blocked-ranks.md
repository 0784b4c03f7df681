# Ranks that hang in their own code

## Problem

A rank that deadlocked, or slept on a dead file server, stopped its gang for the collective timeout of 30 minutes. Its worker was
healthy, so no detector fired, and `job show` said nothing.

## Options

| Option | Result |
|---|---|
| Let the program shorten the collective timeout | Rejected: it measures the waiting side, which cannot tell a hung peer from a link that has become 100 times slower |
| Abort when the missing rank uses no CPU | Rejected: it misses an endless loop, and a rank may sleep legitimately |
| Subtract the run-queue delay in `/proc/PID/schedstat` from wall time | Rejected: the kernel adds a delay only when the thread next runs, so a starved rank looks hung |
| A timeout that each rank sets for its own code | Chosen |

The worker samples only ranks that have made no progress for a tick and have no unanswered request. A runnable rank is charged its
CPU time and a sleeping one the tick's duration. On a slow link every rank waits in the engine and none is charged; under overload a
round costs the same CPU time as before. The timeout is one store into the status page's padding, so it can change in every round,
and stored programs of the previous release leave it zero.

The remaining false positive is a main thread that sleeps while the rank's other threads are starved.
