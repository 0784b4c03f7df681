# Where a shuffle's index is kept

## Problem

Every map task reported one manifest entry for each partition, and the leader indexed all of them at the first reduce launch. At 4,000 x 4,000 it used
77 CPU seconds and 867 MB. From 7,000 x 7,000 that one step outlasted the election timeout, and each new leader repeated it: 22 elections in 150 s
at 10,000 x 10,000, with 6.4 GB, and no job of any user made progress.

## Options

| Option | Why not |
|---|---|
| Build the leader's index in small steps | Memory and the launches still grow with map x reduce, and a failover sends 1 GB of reports |
| Keep the index in the writing worker's memory | It is lost at a restart although the block is not, and needs its own protocol and failure handling |
| Let the holder search a sorted index in the block | One round trip, but a second kind of read beside `fetch_ranges`, with its own retries |
| **A hash table with fixed-size buckets at the block's end** | Chosen. A reader computes the bucket's offset from the manifest, so both reads are ordinary ranges |

One bucket for each partition would take 24 MB for a task that writes 100 of a million partitions. A sparse block therefore gets a prime number of buckets near its
section count, and the writer records the fullest bucket's size. Blocks of up to 32 sections keep them in the manifest, which saves small shuffles a round trip.

The list of blocks is then equal for all reduce tasks, but sending it with each launch would still be map x reduce: 4 GB at 10,000 x 10,000. It is part of
`DefineStage` instead, which a worker already gets once, and gets again after a recomputation. A running task keeps the definition that it started with.

The worker computes the same fingerprint that the leader computed from the sections. A job that was committed by an earlier release can therefore recompute its output.

Replicated output keeps its sections in the manifest. Gangs and clients read it, and it is stored in etcd.

## Results

Real processes: three coordinators and four workers of one slot, on a 32-core host with a load average above 100. One run each.

| Shuffle | Leader's CPU time | Its memory | Longest step | Another user's slowest `get_job` |
|---|---|---|---|---|
| 9bbc7da, 2,000 x 2,000, Python | 21 s | 235 MB | | 0.37 s |
| 9bbc7da, 4,000 x 4,000, Python | 77 s | 867 MB | | 1.8 s |
| Now, 3,000 x 3,000, `bench-storage shuffle` | 6.1 s, with 4,400 probes | 30 MB | 12 ms | 0.031 s |
| Now, 10,000 x 10,000, the same | 42 s, with a probe every 20 ms | 53 MB | 26 ms | 0.035 s |

The last run took 15.5 minutes and had no election.

## Cost

Each section costs the workers two reads instead of one: 26 us of CPU time in that run, a third of it to open and close the file. With sections of 100 bytes, the
reduce stage of 400 x 400 read 4 to 5 MB/s instead of 6, in two alternating pairs of runs. A cache of open files would recover part of that. Only merging the map outputs
of each worker would remove the product.

## Not covered

The simulator's tasks write no section table. `SharedInputTest` and `test_wide_shuffle_keeps_its_order_when_a_holder_is_lost` cover the loss of a holder.
