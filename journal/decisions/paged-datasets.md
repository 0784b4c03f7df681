# A million stored scans

## Problem

A new leader read every dataset from etcd and waited for every replica in the workers' inventories. After [compaction](dataset-compaction.md) that was still 0.56 ms and 10 KB for each scan:
30 s at 50,000 scans, and a projected 9 minutes and 10 GB at a million, with 48 million replicas. The goal is a failover of 3 s.

Three things needed the whole catalog in memory: the digest that proves the records intact, the collector, which deletes every block that it does not know, and repair.

## Options

Only the chosen ones were built. The other figures are calculated.

| The records | Why not |
|---|---|
| Lead at once, and load the rest in the background | The memory still grows, and every request waits for minutes after a failover |
| One key for each dataset by name, and 4,096 digests | A listing needs the order of names, and a sweep that of the digests, so 6 million keys. Proving that a name is unused needs a whole shard |
| **Pages of consecutive names, and a resident directory with their hashes** | Chosen: 10,527 keys. The directory proves presence and absence, and lets listings and sums skip pages. Each change rewrites 256 KiB |

| A paged-out dataset's use | Why not |
|---|---|
| Cache it, and change it inside its page | A third state, and a deletion of 100 datasets in different pages exceeds a transaction |
| **Move it back first, in its own transaction** | Chosen. Streams, jobs, repair and deletion see only resident datasets, and needed no change. Listings and descriptions read the page directly |

| The workers' inventories | Why not |
|---|---|
| Recognizable block identifiers | Every stored scan must be rewritten. After a restore of etcd, a resident dataset's blocks would be hidden for good |
| A key for each block | 16 million keys |
| A durable mark on the replica, without which it is garbage | An old disk has no marks, and may hold the last replica |
| A page-in waits until the holders have dropped their marks | It needs a timeout, and durable state for each absent holder |
| **Marks as a hint, with a log of the last page-ins** | Chosen. A worker omits only what was paged out at its position, and a registration replays the rest. A lost mark costs only time |

The collector no longer trusts its ignorance. It deletes at once only the blocks whose origin this leader has seen, which are nearly all: checkpoints, task outputs, deleted datasets. Any other block waits for a
whole pass over intact pages. A job's retention does not count as an origin, because a user with a read grant can name a paged-out block as an upload.

Pages are read in the leader's ordinary transactions. That gives their order relative to writes, the confirmation by a second member, retries and the simulator without new code. The cost is
that a read delays the commits behind it, so a pass reads only ten pages a second. A job of one rank took 0.09 s during a pass over a million scans, and 0.07 s with 20,000.

## Result

[The manual](../../docs/performance/storage.md#stored-scans) has the figures: a failover of 2.6 to 2.9 s and a leader of 38 MB at a million scans. The election takes 2 s of that.

The pipeline had three loops over all scans. Retention now asks for the sum of sizes and for the oldest datasets. The archiver saves the count of page-outs up to which everything is archived, and lists
only later pages. The clean-up of old options reads the oldest 10,000 datasets. `retention_bytes` therefore counts all datasets of a pipeline, because the directory knows no finer sum.

## What went wrong

- **The leader had also been what verifies a restarted worker's replicas.** Omitted ones were then never read again. The simulator found it in 1 of 200 seeds, after 1,200 others had passed. Workers now verify them.
- My first filter for those verifications' reports hid every durable replica. A segment that fails its checksum falls back to a shorter prefix, which is durable, so the damage was hidden too.
- **`underreplicated_blocks` was 0 for a worker that had returned with an empty disk,** until a pass reached each page. An independent test replaced three disks, each after that metric was 0, and lost a dataset.
  I had taken the metric for information, but it is the operator's interlock. Workers now report how many omitted replicas they have verified, so it needs no pass.
- Compaction refused degraded workers, and retried a pinned dataset after 30 s. Both only delayed a page-out, but on a small cluster for as long as one worker was degraded.

## What stands in the way

- A pass takes at least 18 minutes at a million scans. The repair of a lost worker's terabytes takes longer, but a single damaged replica waits for it too. A second connection for reads would shorten it.
- Compaction has 100 MB/s for the cluster, and a fragmented dataset stays resident. A facility that keeps small-block scans faster than that grows the resident set. A manifest above 200 KiB also stays.
- A restore of etcd makes every worker report everything once, as before. The first leader after an upgrade loads everything once.
- A failover still reads up to 20,000 ended jobs.
- A starting worker opens each of its files. The measurement has no real replicas of its million scans.
- The guard reads all pages into memory to verify a member. Its periodic comparison of members reads them too. Neither was timed at this size.
- Small pages are not merged.
