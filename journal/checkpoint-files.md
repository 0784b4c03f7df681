# One file for each replica

## Problem

A checkpoint of the `host` scan is 400 blocks of 160 kB with three replicas. With one file for each replica, that is
1,200 creations, 2,400 fsyncs (file and directory) and 1,200 deletions about every second, all on one disk. We
expected this to exceed the checkpoint interval.

## Options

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

## Decision

A replica stays one new file, and b1d3ddc removed the reuse. Its gain was within the range of the runs, and it added
crash states in which a file has the bytes of another block. The probe's 30% did not carry over. A likely cause is
that the first machine returns free memory to its host, which makes every new page expensive, and the second does not.

The log was not built. It needs compaction or hole punching, and the probe's figure assumes that all three replicas
arrive together. A checkpoint takes 0.3 s and overlaps ten rounds, which take over 1 s. The storage threads had 3.3%
of the CPU samples during the rounds of a `host` scan, which bounds the gain.

The runs of `benchmarks/storage/run-all` that first filled `docs/performance/storage.md` used commit e9f4f28, which
still reused files.

## Wrong guess

We expected the fsync count and the catalog to matter. The block layer merged up to 50,000 fsyncs into 5,548 device
flushes, and etcd had 0.4% of the samples.
