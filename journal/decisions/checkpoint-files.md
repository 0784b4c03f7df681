# The files of a checkpoint

## Problem

A checkpoint of the `host` scan is 400 blocks of 160 kB with three replicas. With one file for each replica, that is
1,200 creations, 2,400 fsyncs (file and directory) and 1,200 deletions about every second, all on one disk. We
expected this to exceed the checkpoint interval.

## First attempt

A probe with 400 threads, each with its own directory, wrote one checkpoint's bytes per round. The machine had 32
cores and ext4 without a journal, mounted with `discard`. Figures are for rounds 3 to 10, and device writes for all ten.

| Layout | Time of a round | CPU time of a round | Device writes |
|---|---|---|---|
| Create, sync and later delete a file for each replica | 0.26 to 0.31 s | 1.65 s | 52,716 |
| Rename a deleted replica's file and overwrite it | 0.17 to 0.21 s | 1.25 s | 48,681 |
| One append to a log for each worker, with all three replicas | 0.09 to 0.11 s | 0.72 s | 12,717 |

On the same machine, `bench-storage gang --workers 402` took 0.29 s for a whole checkpoint: the copy, the network,
the files, the vote and the etcd transaction. Lockstep was therefore at the limit of its layout. `pwrite` had 17% of
all CPU samples, mostly for new pages of the page cache, and `fdatasync` had 1%.

We built the second layout (commit 06a2cd0): a worker kept up to eight small deleted files and renamed them for new
replicas. We also tried `MALLOC_TRIM_THRESHOLD_` of 2 MiB with `MALLOC_MMAP_THRESHOLD_` of 1 MiB, because page faults
of the network thread had 8% of the samples. Three alternating runs of 30 checkpoints, on another 32-core machine:

| Variant | Median checkpoint | Slowest checkpoint | CPU time of the run |
|---|---|---|---|
| A new file for each replica | 242, 269, 260 ms | 319, 390, 323 ms | 171, 195, 188 s |
| Reused files | 237, 246, 249 ms | 407, 420, 398 ms | 185, 183, 188 s |
| Reused files and the allocator settings | 259, 239, 237 ms | 404, 366, 392 ms | 192, 178, 178 s |

The second row also gathers a chunk once for all three targets instead of once for each. That change remains, and
was not measured alone.

A replica stayed one new file, and b1d3ddc removed the reuse. Its gain was within the range of the runs, and it added
crash states in which a file has the bytes of another block. The probe's 30% did not carry over. A likely cause is
that the first machine returns free memory to its host, which makes every new page expensive, and the second does not.

The log was not built. It needs compaction or hole punching, and the probe's figure assumes that all three replicas
arrive together.

## The cost in a real scan

The scan then took 15% longer with checkpoints. I profiled 28 s of its rounds on 32 cores, three times. `perf` samples:

| Variant | Scan | Rounds | Disk threads | Network threads | Control threads | Idle |
|---|---|---|---|---|---|---|
| No checkpoints | 40.5 s | 218 | 19 | 52 | 4,088 | 9,497 |
| Checkpoints, cluster on tmpfs | 40.8 s | 216 | 765 | 885 | 4,869 | 8,845 |
| Checkpoints on ext4 | 48.8 s | 184 | 2,912 | 933 | 5,125 | 12,699 |

The tmpfs run ruled out the copy, the votes, the replication and the catalog at once. On ext4 a checkpoint caused 6,100
device writes and 1,180 discards. `openat` had 44% of the disk threads' samples: without a journal, ext4 skips each
recently deleted inode when it allocates one (`recently_deleted`), and we deleted 800 a second.

A second probe, with 100 threads on the busy 8-core machine, two runs each:

| Layout | CPU time of a replica | Sleeps of a replica |
|---|---|---|
| Create, sync the file and the directory, delete later | 407, 627 us | 6.9, 6.5 |
| Overwrite a file that keeps its name | 151, 153 us | 2.9 |
| The same with `O_DIRECT` | 169, 151 us | 3.0 |
| One preallocated file, and one sync for three replicas | 87, 85 us | 1.0 |

## Decision

A checkpoint replica overwrites the file of a deleted one, and the file keeps its name. The first attempt had renamed it,
which kept the directory sync. Only the header names the block, and its checksums already handle a torn overwrite. The
one new crash state is two files for one block; a start keeps the one with the longer intact prefix. Sizes must match to
the page, so no space is wasted and no extent changes. A checkpoint whose size varies gets new files, as before.

The single file would save another 0.08 CPU-seconds a checkpoint, or 0.2% of the scan, and only if the three replicas
arrive together. That does not pay for an allocator.

| Change | Alone |
|---|---|
| Reused files (c4f0b41) | `host` from 44.7 and 44.4 s to 41.8 and 42.4 s; 37.9 and 40.3 s without checkpoints. Disk threads from 2,912 to 641 samples, 3,600 device writes and no discards |
| No node barrier after the copy (135f00a). Only rank 0 waits for the sums, and only updating ranks for the copy | Not timed alone, because the round was rewritten at the same time |
| One report for a command's deletions (99c3e9e) | Up to 800 fewer messages to the coordinator a checkpoint, by count |
| Shared state is copied once instead of twice (99c3e9e) | Not timed alone |
| Python reuses its pickle buffer (4edde4c) | A checkpoint of 64 MB from 168 to 126 ms; C++ takes 130 ms |

## What remains

The roofline of a checkpoint is about 0.25 CPU-seconds: 1,200 overwrites at 150 us, 128 MB through loopback at 4 GB/s on
each side, and the ranks' copy. That is 0.6% of ten rounds on 32 cores. The workers and the coordinator use 1.45
CPU-seconds, or 3.9%: 0.55 in control threads, 0.45 in disk threads and 0.43 in network threads. Their profile is flat.
It consists of some tens of wakeups for each node, probably each with cold caches.

Not built, with estimated gains for the scan: one report for a node's three replicas (0.3%, and late reports cause
probes), and a persistent mapping of each rank's buffer (0.1%).

## Wrong guesses

- We expected the fsync count and the catalog to matter. The block layer merged up to 50,000 fsyncs into 5,548 device
  flushes, and etcd had 0.4% of the samples.
- We took the storage threads' 3.3% of the samples as a bound on the gain. The loss was 15%: a delayed node delays its
  neighbours, and the cores idle. A benchmark of checkpoints without rounds cannot show that.
- We suspected new connections to replica targets. A worker's targets are its successors by identifier, so they are stable.

## Torn overwrites

The audit found a wrong result that reuse had introduced. A power loss can keep the new header and the previous block's pages.
CRC-32C normally detects that, but all states that end with their own CRC-32C have the same one, and a gang restored round 2 with
the state of round 1. Zeroing a spare, or syncing the content before the header, would double the writes or the syncs; the second
also leaves the old header on new content. A pooled header now has a CRC-64 too, which a starting worker checks before anything can
read the file. It continues from one append to the next without a state, unlike XXH3. The cost is one read of all checkpoint files at start.
