# Deleting many blocks delayed the start of every job

## Cause

A worker queued one task for each deletion in the disk thread's only queue. Program downloads, segment fences and repair copies waited behind them.

## Fix

Deletions have their own queue, which gets one deletion in each turn while other tasks wait. Two orders still matter. A probe, copy or fence first expedites
a waiting deletion of its block. A new connection cancels all of them, because the leader counts the replicas of the inventory that follows, and might delete another one as surplus.

## Result

After the deletion of 12,000 blocks on four workers, a new one-task job took 0.39 s instead of 4.1 s; without deletions it takes 0.35 s. The deletion itself took
12.7 s instead of 6.9 s. That is one run each on a busy host, and the difference in the deletion was not attributed.

## Test

`DiskThreadTest`.
