# The timeouts for unreadable data restart at a failover

This bug is open. The developer who made [the scheduler's state durable](scheduler-state-after-failover.md) found it by reading.

## Symptom

A job whose input is unreadable should fail after its `queue_timeout`. Each failover starts that wait anew, so the error comes later.
The same holds for a job that waits for the replicas of its output. No data is lost, and no result is wrong.

## Cause

`lost_data_timeout_` and `replica_timeout_` of `JobController` exist only in the leader's memory. The `queue` record holds only waits for slots.

## Fix

None was attempted. It needs new fields in a record. A new leader also learns the replicas anew, so a restored timeout that has almost expired
must not fail a job whose holders have yet to report.

## Test

`SchedulingFailoverTest.TimeoutOfUnreadableInputContinues` is an expected failure. It also requires the late error. The wait for replicas has no such test.
