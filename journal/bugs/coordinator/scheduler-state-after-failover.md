# A failover lost the scheduler's state

The tester of the promises found this with one SIGTERM of the leader.

| Symptom | State that existed only in the leader's memory |
|---|---|
| A gang no longer evicted the tasks that had borrowed its slots, and waited until they ended | The reservations |
| The accumulating gang lost its position to another user's later gang | The order of admission |
| A `queue_timeout` of 15 s expired after 29 s | The start of the wait |
| A gang of equal priority evicted a task a third time | The eviction counts |
| A user who had just held the whole cluster preceded one who had used nothing | The moving average of the usage |
| Backfill could exceed its limit (found by reading) | The list of backfilled gangs |

## Fix

`SchedulingStore` writes three records, which the next leader's scheduler applies before its first pass. A task on a borrowed slot
starts only when the reservation that includes the slot is durable. One bit of its attempt ID marks it as a borrower, so that the
restored reservation does not take another task on the same worker. Released workers report that ID, so the protocol is unchanged.

A wait is stored as its elapsed duration, not as its start time. An outage of the coordinators therefore fails no job.

Two options were rejected by reasoning. Treating every adopted task as a borrower evicts tasks that own their slots. A periodic
record alone misses the last loans, each of which can delay the gang without limit.

The first fix was incomplete, as its reviewer showed on the real programs. It restored at most as many slots as the gang needs, but a gang that requests
cores, GPUs or memory reserves partial ranks on every worker. It lost the slots of the last workers to their borrowers. The limit now applies only to other gangs.
`RankOfTwoCoresKeepsItsPartialSlotsOnEveryWorker` failed before that change.

## Cost and limits

- A borrowing task waits for the pending etcd writes. A busy leader makes about one more write a second, and one for each change of a reservation. Throughput was not measured.
- Each failover can extend a wait by the interval of the `queue` record, and forgets an eviction whose write was in flight.
- The first leader after an upgrade finds no records.
- The timeouts for unreadable data and for missing replicas [still restart](data-timeouts-restart-at-failover.md), because a new leader learns the replicas anew.

## Tests

`SchedulingFailoverTest` in `tests/coordinator/scheduling_failover_test.cpp`.
