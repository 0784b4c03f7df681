# Collectives within a node

The first comparison (8 ranks, 8 cores) showed three gaps. None is closed.

## Large heap buffers

A 64 MB heap allreduce took 42 ms against 27 ms at the measured memory rate, and a heap all-to-all 35 ms against Open MPI's 22.
Our guess was that `memcpy` of 32 KiB pieces reads every destination line before it overwrites it. Commit e72ac64 wrote results with
non-temporal stores. Milliseconds at 64 MB, median of 3 passes on one host:

| Operation | Buffers | `memcpy` | Non-temporal |
|---|---|---|---|
| Allreduce | shared | 10.7 | 13.2 |
| Allreduce | heap | 43.3 | 47.3 |
| Broadcast | heap | 21.0 | 22.8 |
| All-to-all | heap | 34.4 | 40.3 |
| Reduce | heap | 30.2 | 23.7 |

The guess was wrong for all but reduce, and the stores were removed. Still to try: `process_vm_readv`, which saves the staging
copy but needs ptrace permission, and one barrier per staging round instead of two.

## A barrier of 11 us

The first cases of a job often took 11 or 22 us, and later ones 1.3 us. That is a multiple of the 5 us that a rank polls before it
yields, which suggests two ranks on one core. A yielding rank now moves to a core without a local rank and then restores its
affinity; permanent binding would collide with other jobs. The 8 B allreduce, the second case, went from 11 to 22 us to 1.5 to
1.8 us. The barrier, the first case, only went from 12 us to between 4 and 10 us.

## Small rooted operations

An 8 B broadcast takes 1.3 us against 0.47 us. Every call starts with a barrier that compares all local ranks' arguments, whereas
an MPI sender returns at once and consecutive calls overlap. Letting senders run ahead needs a deeper ring of staging slots, and
a mismatch would be reported by a later call. It was not built.
