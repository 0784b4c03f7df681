# A fence that a dying leader did not store blames a healthy worker

Open. No data is lost, and the attempt had to end anyway. It failed `test_gang_aborts_and_keeps_the_promises[processes]` once, with the plan `checkpoint:kill_worker+kill_leader`; three other full runs passed it.

## What happened

1. Worker 5 was killed. The leader fenced the attempt 7 ms later, and worker 4 stopped its ranks.
2. The leader was killed 5 ms after that. Its successor loaded the attempt as running.
3. Worker 4 registered without the attempt. The successor fenced it for "worker 4 reconnected without the attempt's processes", and marked worker 4 as degraded.

The checker is right to refuse a cause that names a worker without a fault.

## Cause

From reading: `GangAttempts::fence_attempt` does not wait for its record before it sends `AbortGang`, and a worker forgets an attempt that it has released. The function is the same in 9bbc7da in this respect; I did not reproduce it there.
The window is one write to etcd, so a loaded host widens it.

## Options

Waiting for the record would delay every abort by that write. Better, a worker keeps the failure of each aborted attempt until its job is released, and sends it with its registration. A simulator case that kills the leader between the abort and the write should come first.
