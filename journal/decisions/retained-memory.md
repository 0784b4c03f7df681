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
| Rotate writable buffers, and check the CRC-32C at the restore | No new pages, but it relies on the rank's discipline, and CRC-32C [cannot tell some states apart](checkpoint-files.md#torn-overwrites) |
| Seal the files after the ranks have exited | The next attempt would wait for those exits, and the worker's own mappings block the seal |
| A new, sealed file for each checkpoint | Chosen. The rank pays for new pages, and `CheckpointWriter` loses its buffer reuse |

The file is filled with `write`, which neither clears pages nor builds page tables. `F_SEAL_FUTURE_WRITE` suffices for a file that was never mapped. `F_SEAL_WRITE` would wait for pinned pages on the worker's loop.

Node buffers of the collectives cannot be retained, because they are ranges of one large file and a seal covers a whole file. A retainable buffer is its own file. Each rank replaces its mapping in place by a
private read-only one, and then `F_SEAL_WRITE` proves that no writable mapping is left. The page tables are rebuilt at the next access.

## Batches

A buffer records how many batches the node's ranks had seen, and a digest of their blocks. A retry waits for as many and compares. Once a checkpoint has consumed the first of them, their descriptions are gone, and
the buffer is not found. A sliding window therefore gains nothing yet. It needs the worker to know that the restored checkpoint came from an attempt that held the buffer, and a call that drops a retired buffer.
