# A worker's pause makes a waiting gang's borrowers unevictable

This bug is open. The reviewer of [the scheduler's failover](scheduler-state-after-failover.md) found it on the real programs.

## Symptom

A gang had reserved all 6 slots of three workers, and another user's tasks of equal priority had borrowed them. After a pause of one worker for 2 s,
or a drain that was cancelled, the gang showed `has accumulated 0 of 6 slots`. It had not started 15 s after its input was complete.
Such a gang waits until those tasks end, or fails at its `queue_timeout`. A gang of higher priority still evicts them.

## Cause

`apply_worker_change` clears the reservations on a worker that accepts no work. If the gang then exceeds the live workers, `serve_gang` clears the others.
`SlotLedger::unreserve_slots` makes each borrower the owner of its slot, and nothing records the former loan.

## Fix

None was attempted. The reviewer proposed to mark borrowers in their allocation, and to let `grow_reservation` take them at equal priority.
That also changes the per-priority totals of each tier, from which `can_complete_reservation` predicts the result. If the two disagree, an assertion stops the leader.
There was too little time to test such a change.

## Test

`InterruptedReservationTest.GangStillEvictsItsBorrowers` in `tests/scheduler/reservation_test.cpp` is an expected failure for both triggers.
