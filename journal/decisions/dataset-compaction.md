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

## Second step: the cost of a failover

The figures above omit etcd. With 50,000 synthetic scans in a real etcd, a coordinator of `3e4afda` needed 56 s and 1.29 GB until it led.
Reading the code showed these causes. They were fixed together, so only the rows with a figure have a gain measured alone.

| Cause | Fix |
|---|---|
| etcd 3.4 visits every key of a range whatever the limit, so I expected pages of 1,000 keys to take quadratic time | Each range is only slightly wider than a page |
| A new leader scheduled a repair of every block, examined it again for each replica, and kept five ordered sets of keys | Restored blocks are examined once, 5,000 in each tick, after the inventories. Blocks are in hash tables, and a worker has a list. Inventories of 10,000 scans: 0.70 to 1.24 CPU-seconds instead of 6.0 to 7.1, in alternating runs |
| The result's 400 partitions were 3.9 of the 6.1 KB | Compaction merges them if the stage permits it: 2.2 KB |
| Every manifest was parsed and kept | It stays serialized until it is read. With the two rows above: 9.8 KB of memory instead of 28.8, and records in 0.40 to 0.65 CPU-seconds instead of 1.46 to 1.57 |
| Loading and inventories ran on the thread that sends the election's heartbeats, and a standby takes over after 2 s | Loading has its own thread, and inventories get 2 MiB in each tick. The takeover was not reproduced |

The same start then took 28 s and 0.63 GB. Both are single runs at a load average of 30 to 45 on 8 cores. I had expected the inventories to
remain the largest part. Instead 22 s are the read of 300,000 keys through etcd's JSON gateway, one page at a time.

| Not built | Reason |
|---|---|
| Read the ranges on several connections, or pack old datasets into large values | The next step |
| Load old datasets in the background | It would make a failover independent of the scan count. But keys are by identifier, so a new scan cannot check its name, and every lookup by name would become asynchronous. Inventories would need two classes too |
| Manifests in replicated blocks | Repair and deletion need every block in the leader, and a start would depend on workers' disks |

Compaction is now limited to 100 MB/s, twice the rate of one `facility` scan every 15 s. Its effect on a running gang is still not measured.

## Loading on demand

[Paged datasets](paged-datasets.md) removed the remaining growth. That entry also says why the plan that stood here, with sharded digests and recognizable block identifiers, was not followed.
