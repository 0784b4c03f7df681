# A resumed gang repeats or loses records

Status: fixed in Python except for the cases under "What stays open"; in C++, only the first form is fixed.

## How it showed

An audit deduced it, and the history tester saw it after one killed rank: a job succeeded with `['header', 1, 'header', 3]` instead of
`['header', 1, 2, 3]`. There are three forms:

1. The header of a rank that resumes by broadcast, without a restore call, repeats.
2. A record that is written unconditionally after the restore call repeats.
3. A record that a round writes after its own `save_checkpoint` is lost.

## Cause

The output is cut at the save call and continued at the restore call. That is right only if the program's next record after the restore
is the one that followed the save, and nothing checked it.

## The calls alone cannot decide

In each pair, both programs make the same calls with the same bytes in both attempts. There are three rounds, and the rank dies right
after checkpoint 2 is acknowledged. `rounds` starts after the restored round.

| Form | Program A | Program B | Calls | A needs | B needs |
|---|---|---|---|---|---|
| 2 | `restore; write(x); for r in rounds: save(r)` | `restore; for r in rounds: { if r is odd: write(x); save(r) }` | restore, x, save 1, save 2; restore, x, save 3 | x | x, x |
| 1 | The same, with `MPI_Bcast` for `restore` | Likewise | x, save 1, save 2; x, save 3 | x | x, x |
| 3 | `restore; for r in rounds: { save(r); write(r) }` | `restore; for r in rounds: { if r == 2: write(1); save(r) }; write(3)` | restore, save 1, 1, save 2; restore, save 3, 3 | 1, 2, 3 | 1, 3 |

Each B follows the manual, so neither another output nor an error is allowed for these calls. A fix needs more information.

## Fix

A checkpoint now has an optional section per rank, the annotation. Old checkpoints have none and are restored as before.

**Python** sees the call stack and the bytecode. The annotation holds the position of the save call, and the retry classifies each record
with the control-flow graph until its first save:

- A position that leads to the save, and cannot be reached from it, has written all its records before the checkpoint. The retry drops
  such a record if the annotation has its digest, and fails otherwise. A rank without a restore call does so if rank 0's annotation says that
  rank 0 restores. If it does not, one allreduce at the end tells a gang that resumed, which fails, from one that started again.
- A write between the save and the end of an enclosing loop's iteration is missing from the checkpoint, and cannot be recomputed without
  redoing an acknowledged round. The retry fails, unless the loop counter shows that it has entered that iteration again.

**C++** has one more fact. Ranks that the runtime starts have no MPI, so a rank learns nothing of the restore before its first
communication. Its records up to then are discarded if their CRC equals the annotation's, and are an error otherwise.

## Options that were rejected

| Option | Why not |
|---|---|
| Compare contents alone | Program B of form 2 |
| Drop by position alone | A first round that is written out before the loop would silently lose its record. So would a function that `map` calls once per round, whose yield is outside every loop |
| Refuse every write after a save in the same iteration | A loop that saves at its top, before it computes the next round, is correct and has the same positions. Only the counter differs |
| Refuse such a write in the first attempt | Only the retry shows which iteration it enters |
| Delay the commit until the round ends | `wait_for_checkpoint` may precede the write |
| Store only rank 0's position | Ranks may save in different loops |
| Parse the source | Workers get pickled functions without source |

## What stays open

- C++ programs of the three pairs above. Form 1 includes a header after an earlier communication, a restore by a rank other than 0, and
  pairs that a `PairWriter` still buffers. The last two could be decided: by a further field of the votes, and by a flush before the first communication.
- Python records of an outer loop that has no integer counter, where the retry cannot tell whether it continues the iteration; and a helper's
  `write_output` after the save that no attempt ran before the restored checkpoint or runs after it. After a save outside every loop, only the
  function that calls it is checked, because its callers usually run again.
- A Python program that writes its first round out before the loop, with a record equal to one of its first records, looks exactly like one
  with a header, and now loses that record. With another record it now fails. Headers are far more common.

## Cost

Not timed. A Python rank that writes records during its rounds adds a section of up to about 2.5 KB to each checkpoint, and every Python
rank holds up to 4 MiB of its first output until its first checkpoint. A retry inspects the stack for each record until its first save.

## Tests

`tests/integration/test_resumed_output.py`. Its three strict expected failures show forms 2 and 3 in C++, and the outer loop without a counter.
