# A fence that a dying leader did not store blamed a healthy worker

Fixed. No data was lost, and the attempt had to end anyway. It failed `test_gang_aborts_and_keeps_the_promises[processes]` once, with the plan `checkpoint:kill_worker+kill_leader`.

## What happened

1. Worker 5 was killed. The leader fenced the attempt 7 ms later, and worker 4 stopped its ranks.
2. The leader was killed 5 ms after that. Its successor loaded the attempt as running.
3. Worker 4 registered without the attempt. The successor fenced it for "worker 4 reconnected without the attempt's processes", and marked worker 4 as degraded.

## Cause

An abort does not wait for its record. A worker kept only the failures that it had found itself, and only until a leader answered a heartbeat, which proves nothing about that leader's writes.
`NewLeaderLearnsTheCauseOfAFenceThatItsPredecessorDidNotStore` cuts the leader off from etcd first, and blamed a healthy worker in two of its three cases.

## Fix

Waiting for the record would delay every abort by a write. Instead a worker keeps the cause of every abort and sends it with each registration, until the stage's next launch, which follows the stored fence, or the job's release.
This replaced the special case that kept a released `GangMachine` for its failure.

Three related defects were found by reading, and fixed with it:

- A node that got the leader's abort from a tree neighbour named itself as the reporter. A successor would have counted that as a failed link between it and the suspect.
- A successor would have counted a preemption as a failure. The failure now carries `is_uncounted`.
- A worker whose launch was lost with the leader was blamed for lacking the attempt. That is now the interrupted launch, which names no worker.
