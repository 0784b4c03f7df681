# Output that precedes a checkpoint

## Problem

A gang that yielded one record in each round, and resumed from round 14, returned only the records from round 15 on. The job
succeeded. An audit found it, and at first only the guide mentioned it.

## Where the records are kept

No option was timed. The sizes below are calculated.

| Option | Why not |
|---|---|
| Refuse `save_checkpoint` after a write | The right result can be determined, and the built-in solver writes records before its rounds |
| Copy all earlier records into each checkpoint | A rank must hold its whole output, and n checkpoints write it n / 2 times |
| Store the new records as blocks at each checkpoint, and copy the references | The manifest gains a part per node and checkpoint, and etcd stores it at every commit. At about 130 bytes a part, 10,000 checkpoints on 4 nodes write 26 GB to etcd |
| References, and the rank's small buffer as a section of its state | A smaller gang has to read and adopt the buffers of absent ranks, and a rank that does not restore loses its own |

The choice is references, with the small buffer as a separate part that the next commit drops. A retry's first commit keeps that part
instead, so no rank reads old output, and the rank count does not matter. The manifest grows with the output's size and the logarithm
of the checkpoint count. A gang that writes only at its end sends the same messages as before.

Keeping a tail moves a block boundary. That is invisible in a partition with one writer, but reorders a shuffle's partition.
A shuffle therefore stores blocks at every checkpoint, and has the third option's cost.

## Which records a retry repeats

The first idea was to leave out of the checkpoint what a rank wrote before its restore call, since every attempt writes that again.
It fails because a first attempt need not make that call: C++ programs call `restore_shared_state` only if there is a checkpoint.
So the checkpoint holds everything, and the retry's restore call discards what that rank has written until then.

Whether the old output is kept is decided for the whole gang, by an OR over the votes. MPI programs often restore on one rank and
broadcast the state, and a program that never restores starts again and needs none of it.

The engine cannot know what code after the restore means. A record that is written there unconditionally appears once for each
resumed attempt, like an unconditional increment of restored state. So does a header of a rank that leaves the restore to another rank.
Dropping records that equal earlier ones was rejected, because rounds may produce equal records.
