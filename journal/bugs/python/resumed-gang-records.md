# A resumed gang repeats or loses records (partly fixed)

The first fix broke correct programs and was removed. The second covers all three forms in Python, and the first form in C++.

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

## The first fix

Commit 4065c4a gave a checkpoint an optional section per rank, the annotation.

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

## Why it was removed

The tester of the fix wrote 14 programs that resume correctly without it. With it, one killed rank failed 13 of them, among them the manual's own
`if gang.rank == 0: yield` in an outer loop. The other, which first finishes its interrupted epoch, succeeded with 16 of 18 records.
The analysis took missing evidence for a loss, and a call site that precedes the save for a header. The original bug needs a program that breaks a
documented rule, and these programs follow it, so the fix was worse than the bug.

## The second fix

It keeps the annotations and the C++ part. Python now acts only on what really ran.

- **Headers.** The first attempt records the call stack and digest of each record that precedes the loop of the saves, in a function that runs once,
  under no condition but the rank. A retry drops a record only if both are equal. If a loop writes an equal record, it is no header: it may be a first
  round that precedes the loop.
- **Records after a save.** Each attempt notes whether a record followed every save in the same iteration. The retry traces its lines, with `sys.settrace`,
  from the restore call until the loop first reaches the line of the save. If the counter is then beyond the saved one, and the program has
  written nothing new meanwhile, the job fails with the remedy. The lost record cannot be recomputed without redoing an acknowledged round.

Counting the records between saves was considered instead of tracing. A correct loop that saves at its top and writes only in some rounds can have the same counts.

The tester's 14 programs pass.

### Cost

A rank pickles its first 256 records twice. Each save reads the call stack, and stores a few hundred bytes for rank 0 and for each rank that writes records in its rounds.

## Three more forms of the C++ header

The history tester found that a rank which leaves the restore to rank 0 still repeated its header.

| Program | Cause | Fix |
|---|---|---|
| The header passes through a combiner | The records reached the output only at the checkpoint, after the first communication | That communication first flushes the combiner |
| The retry has another rank count | A new rank had no annotation and kept its header; a remaining one failed on its different CRC | With another rank count, each rank discards its header, as a restore call would |
| Rank 0 restores only if the attempt number exceeds 1 | The checkpoint did not say that rank 0 restores | The other ranks report their kept headers. If any rank has restored, the job fails with the remedy before the commit |

The last gets an error, because a rank must decide before it can know whether rank 0 resumes or starts again. **Cost:** a combiner may emit each key once more.

## Four more Python programs

The clients tester found them. The first two are correct programs that the second fix broke.

| Program | Result | Cause | Fix |
|---|---|---|---|
| `yield self.compute_round()` before the loop | A record that equalled the first one was dropped | Parameters counted as equal in all attempts, but `self` holds the rounds' state | After a restore or a collective, every name that the rounds use excludes a header, except constants and installed modules |
| `if is_marker: save() else: yield` | The retry failed | A later line counted as the same iteration | The write must be reachable from the save without a backward jump |
| Rank 0 restores only in retries | The others repeated their headers | Only C++ reported a kept header | Python reports it too, and the job fails with the remedy |
| Rank 0 alone restores, and the retry has another rank count | The others repeated their new shares of a header | Those records had other digests | A write from a header's line then counts as a kept header |

The first version applied that to `np`, and to headers before any collective, which then repeated; the tester of the fix showed it.

**Cost:** a header after the restore that uses a list, object or function of the loop is no longer recognized, and repeats.
The header rule remains an inference. A first round before the loop that reaches its state only under names that the rounds never use can still be mistaken for a header if its record equals the first attempt's.

## What stays open

In C++, forms 2 and 3, and form 1 under MPI: the engine sees only the calls, and the table above shows that they cannot decide.
Each C++ expected failure has such a correct counterpart, which `test_cpp_gang_with_the_calls_of_an_ambiguous_one_keeps_its_output` runs. `periodic_marker` makes exactly the calls of `late_header`.
`previous_round` makes those of `trailing_record`, except for the record between the last save and the crash. Logging that record would not help: a crash just before its call leaves no trace of it.
In Python, a header whose value or condition depends on other variables, and a record that follows only some saves or lies in an outer loop. The same lines
and values occur in correct programs, such as `yield_restored_round_again` and `yield_marker_of_each_pair` in the tests. Outer loops were not attempted again.

## Tests

`tests/integration/test_resumed_output.py` has each form in both languages, the open ones as expected failures, and the correct programs that a fix must not break.
