# The metadata of stored scans

## Problem

A cluster refused its 100,001st dataset, but would have failed much earlier. `bench-catalog` models a `facility` scan as
564 blocks, of which 400 belong to the result. They cost the leader 593 KB, and each failover 16 ms of CPU time. At 240
scans an hour, one day adds 3.4 GB and 90 s.

## Options

| Option | Why not |
|---|---|
| Pack the records in etcd | The leader's table of blocks is the larger cost |
| Store the manifest in a block | Repair and deletion still need each block's replicas in the leader |
| Track one entry for each stream and replica set | 160 segments use almost as many sets. Fewer sets would limit the ingest rate |
| Rewrite small blocks as large ones | Chosen. It writes the data a second time |

Only the last was built. It starts above 20,000 fragmented blocks, about 35 such scans, and takes the oldest first. The
path from seal to job start is therefore unchanged, and a cluster that deletes its scans soon never pays. A cluster that
keeps them rewrites each scan once, during later scans. That traffic has no rate limit except two merges at a time, and its
effect on a running gang is not measured; a run of 30 scans does not reach it.

A merged block has at most 64 MiB, because one task reads it. Blocks of 256 MiB with several partitions would need an
offset in each `Part`.

## Result

| For each scan | Before | After | Projection for a million scans |
|---|---|---|---|
| etcd | 34 KB | 6.1 KB | 6.1 GB before etcd's own overhead; the quota is 8.6 GB |
| Leader's memory | 593 KB | 29 KB | 29 GB |
| Failover: records | 2.1 to 2.9 ms | 0.08 to 0.10 ms | 90 s |
| Failover: workers' inventories | 12 to 15 ms | 0.39 to 0.46 ms | 430 s |

**A million scans are not reached.** Failover grows by 5 s for 10,000. About 4 KB of the 6.1 are the result's 400
partitions. The remaining step is a second tier that a new leader does not load: datasets keyed by name and read from etcd
on demand, whose blocks are reported and checked in the background.

The metrics used to visit every block on each `status` call. They are now running totals.
