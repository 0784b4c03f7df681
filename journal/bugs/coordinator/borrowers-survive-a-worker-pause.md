# A worker's pause makes a waiting gang's borrowers unevictable

The reviewer of [the scheduler's failover](scheduler-state-after-failover.md) found it on the real programs.

## Symptom

A gang had reserved all 6 slots of three workers, and another user's tasks of equal priority had borrowed them. After a pause of one worker for 2 s,
or a drain that was cancelled, the gang showed `has accumulated 0 of 6 slots`. It had not started 15 s after its input was complete.
Such a gang waits until those tasks end, or fails at its `queue_timeout`. A gang of higher priority still evicts them.

## Cause

`apply_worker_change` clears the reservations on a worker that accepts no work. If the gang then exceeds the live workers, `serve_gang` clears the others.
`SlotLedger::unreserve_slots` makes each borrower the owner of its slot, and nothing records the former loan.

## Fix

A task that borrows from a gang of its own priority gets an `EffectivePriority` just below that priority, and keeps it when the reservation is cleared. The totals of each tier are indexed by
that value, so `can_complete_reservation` and `grow_reservation` agree without a special case.

## Test

`InterruptedReservationTest.GangStillEvictsItsBorrowers` in `tests/scheduler/reservation_test.cpp` covers both triggers.
