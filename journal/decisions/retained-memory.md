# Retained memory

It replaces the [input cache](input-reuse.md), whose reasoning about limits and placement still holds.

## Problem

A retry read its checkpoint from the block store, through one thread of the worker, and decoded its input again. The input cache served only identical requests from as many ranks.

## One index for input and checkpoints

Blocks are immutable and their identifiers are never reused, so a block and an offset determine a section's bytes. The worker indexes the sections of the memory files that it already has: pages that it
fetched, and the files in which ranks passed their checkpoints. It needs no notion of "the acknowledged checkpoint", because the restore point's manifest names blocks, and only those can hit.
The earlier objection to this index was a copy into each page. A Reply now has offsets into the retained file instead.

The next checkpoint is retained from the moment it is stored. Its commit can succeed while the abort overtakes the acknowledgement.

## Keeping a fenced attempt from changing it

| Option | Result |
|---|---|
| Rotate mapped buffers, and check the CRC-32C at the restore | A stray pointer can change a mapping, and CRC-32C [cannot tell some states apart](checkpoint-files.md#torn-overwrites) |
| Seal mapped files after the ranks have exited | The next attempt would wait for those exits, and the worker's own mappings block the seal |
| A new, sealed file for each checkpoint | Built first, in the commit that added retained memory. The simplest, but its new pages cost more than the faster restore saved |
| Two files that the rank fills with `write` and never maps, sealed when the attempt ends | Chosen |

Copying 50 MB on two cores of a virtual machine, median of 15: 37.5 ms into a new file and 9.1 ms to free it, 18.5 ms over an existing file, and 7.7 ms into a mapping.
We had expected new pages to be negligible beside three replicas. But the copy is on every rank's critical path in every interval, and a restore happens once for each fault.

`F_SEAL_FUTURE_WRITE` suffices for a file without a writable mapping, and takes effect at once. `F_SEAL_WRITE` would wait for pinned pages on the worker's loop.
A rank overwrites a file only after the worker has answered a later checkpoint, and the worker drops the file before it answers.

Node buffers of the collectives cannot be retained, because they are ranges of one large file and a seal covers a whole file. A retainable buffer is its own file. Each rank replaces its mapping in place by a
private read-only one, and then `F_SEAL_WRITE` proves that no writable mapping is left. The page tables are rebuilt at the next access.

## Batches

A buffer records how many batches the node's ranks had seen, and a digest of their blocks. A retry waits for as many and compares. Consumed batches have no descriptions any more, so the first version lost every buffer of a sliding window.
The worker now keeps the digests of its latest attempt, 8 bytes for each batch. They stay valid up to the consumed count if that attempt saved or restored the checkpoint, which the writer ID of its blocks shows.
The count alone would not suffice: an attempt on other workers may have consumed a recomputed batch.

## Result

`bench-recovery` as in [the manual](../../docs/performance/recovery.md), alternating with 9bbc7da on a loaded host, three runs with two killed workers each:

| | 9bbc7da | Now |
|---|---|---|
| The slowest rank's restore | 0.19 to 0.41 s | 0.13 to 0.18 s |
| From the kill to the first round | 0.25 to 0.52 s | 0.22 to 0.32 s |
| Rank 0's time in six saves, with waits for commits | 0.30, 0.29, 0.25 s | 0.46, 0.37, 1.03 s |
| Lost rounds | 1.6 to 2.7 s | 1.8 to 2.8 s |
| Projected speed with a fault a minute | 80%, 89%, 85% | 83%, 85%, 68% |

The noise exceeds any difference in the last row. Two of the six saves allocate a file now, and one did before.
The gain is small here because a survivor already read its own replica from the page cache. It should be larger when that replica is elsewhere, and for decoded input; neither was timed.

**What stands in the way** is the age of the acknowledged checkpoint, not the restart. A commit writes three replicas and waits for their fsyncs, and on one host all use one disk.

### On a quiet host

Those projections were too low for two reasons. A checkpoint every 1.7 s is a third of the best interval for a fault a minute, and all replicas shared one disk. They also compared separate runs, which differ by up to 50%
on a quiet 32-core host: the same formula gave 79% to 106% there. The benchmark now takes both costs from within a run.

Three alternating runs with the [manual's command](../../docs/performance/recovery.md):

| | 9bbc7da | Now |
|---|---|---|
| Rank 0's time in four saves | 0.49, 0.26, 0.25 s | 0.41, 0.29, 0.23 s |
| The slowest rank's restore | 0.23 to 0.29 s | 0.18 to 0.22 s |
| Speed with checkpoints | 97.6%, 91.4%, 96.4% | 94.6%, 93.5%, 94.9% |
| Projected speed with a fault a minute | 91%, 87%, 91% | 88%, 88%, 90% |

So the saves are not measurably slower, and the goal is met by the interval, not by retained memory. "Now" includes a [cheaper hash of the replicas](../bugs/storage/torn-checkpoint-overwrite.md), whose gain this noise hides.

## In the simulator

Each simulated node retains one buffer of all input that it has seen, and the production `InputVersions` decides whether a retry may use it. In 800 seeds, 2,448 buffers were reused and 69 refused. Without the blocks in the digest, seed 62 fails.
Removing the check of which attempt consumed the batches caused no violation in 7 minutes of seeds, so only its unit test covers that. Sizes, expiry and checkpoint files are not modelled.

## Random faults

A Python gang of 6 ranks read a stream through tasks with random output, kept a window of three retained arrays and had up to three checkpoints pending. It compared the arrays between ranks in each round,
and its state and output at the end. Two runs of 70 s had 41 faults: killed ranks, workers and leaders, and workers paused beyond their lease. All results were exact. Its author wrote the mechanism, so it is no independent test.
