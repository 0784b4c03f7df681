# The ranks of a stopped or isolated worker ran beside the retry

Found by the sixth promise audit and by the tester who checked request histories. The fault suite had exempted these ranks.

## Causes

Only the worker's own process enforced a lease, and that lease covered only tree neighbours. A gang on one worker has none, and a worker
could not tell its own isolation from an outage of the coordinators, which gangs must survive.

## Fix

- A watchdog process kills the processes of a worker's gangs when the worker has not ticked for 9 s. It never touches tasks or services.
- A worker aborts its gangs 9 s after the last answer to a heartbeat, unless most of its witnesses answer.

Three details came from cases that broke the first design on paper:

| Case | Rule |
|---|---|
| A worker is cut only from the coordinators, and reaches all witnesses | A witness answers only if it has no leader either |
| The old leader is on the minority side, and answers for 4 s more | Each answer says when etcd last confirmed the leader. A lost worker leaves the witness lists only once that is durable |
| A worker is cut from the coordinators during a failover | Witnesses extend the lease by 5 s, not 9 s |

The simulator then found a needless abort: a gang that was launched just after an outage of etcd inherited the expired lease. A launch now
starts a lease for its own attempt.

Witnesses were first chosen only on other hosts. A tester showed that four workers on one machine then stopped when the coordinator's
machine failed with the fifth, so every worker now counts equally.

A timer in each rank was rejected because it does not survive `exec`.

## Cost

One more small process per worker. A gang whose worker has no leader for 9 s and reaches at most half of the workers now restarts from its
checkpoint. A side of a partition with most workers but no leader looks like an outage, so gangs that are wholly on it continue.
`IsolationTest.GangStopsOnTheSideOfAPartitionWithMostWorkers` is the expected failure.

That restart is an exception to the promise that gangs wait at their commit while no coordinator runs. Such a worker cannot rule out a retry
elsewhere, and the promise to abort within 10 s takes precedence.

## The side with most workers cannot be fixed

Let a gang run on side A, which has most workers. Side B has the coordinators, etcd and the other workers. No packet passes in any of these cases:

| Case | A observes | B observes | Required |
|---|---|---|---|
| B's machines have failed | Silence | | The gang waits for a coordinator, because its workers reach most others |
| A's machines have failed | | Silence | B retries the gang, without waiting for an operator |
| A partition | Silence | Silence | The gang does not run beside its retry |

A cannot tell the third case from the first, nor B from the second, so every rule breaks one row. `GangSurvivesAnOutageOfTheCoordinatorAndOfTwoWorkers` is the first row, and the expected failure the third.

| Option | Breaks |
|---|---|
| The retry waits for the lost workers. An earlier attempt built this and dropped it | The second row: it can wait forever |
| A continues only if every witness answers | The first row, as soon as a coordinator shares its machine with a worker |
| Both wait for a common longer time | The first row after that time, and the second until then. The 10 s are still missed |

We keep the first two rows, because breaking the third loses no data: the fenced gang cannot commit, waits at its next checkpoint, and is killed when the partition ends.

## Tests

`IsolationTest` in the simulator, and `test_all_ranks_exit_after_their_worker_is_stopped_or_cut_off`.

The fix breaks the promise that gangs wait for a coordinator: in an outage, a gang whose workers reach at most half of the others restarts. We first added that exception
to the guarantees. The promise stands, so it is an open bug. `IsolationTest.GangOfAWorkerWithoutPeersWaitsForACoordinator` is its expected failure.
