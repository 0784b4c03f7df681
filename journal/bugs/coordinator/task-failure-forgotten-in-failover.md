# A task's failure during a failover was forgotten

## How it showed

The history tester let a task raise while the leader changed. It ran again despite `max_user_failures=1`.

## Cause

A new leader ignored the failed attempts in the workers' reports.

## Fix

It counts the reported failures of the program, and fails the job with the last cause if the limit is reached.

## Cost

Cluster failures and kills still start from 0, because a report does not tell them from evictions.

## Tests

`FailoverStateTest.ProgramFailureDuringAFailoverCounts`.
