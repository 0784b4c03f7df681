# Corrupt replicas of a returning worker displaced the repaired ones

## How it showed

The storage tester corrupted a paused worker's files. When it resumed, the leader deleted intact replicas as surplus.

## Cause

Only the start of a process cleared its verification flags.

## Fix

The catalog counts no replica in the inventory of a worker that was lost, and tells the worker to clear those flags, so
that the next leader agrees. Replicas that were replaced meanwhile are deleted unread.

## Cost

A worker that was lost briefly reads its replicas again, as after a restart.

## Tests

`StorageCatalogTest.ReplicaOfAReturningWorkerNeitherCountsNorDisplacesAnother`.
