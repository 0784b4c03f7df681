# Users' Python solvers and filters

## Problem

The users' production solvers are Python programs, but a pipeline ran only the built-in solver, and Python saw a stored scan
as raw bytes.

## Options

Only the chosen options were built. The others were rejected by reasoning, without a measurement.

| Question | Rejected | Chosen |
|---|---|---|
| Where the function runs | An interpreter embedded in the solver program: it ties that program to one libpython and enlarges every wire-up | The stage's program is the user's interpreter, which loads a second extension module, `lockstep._ptycho`. The engine's module still knows nothing about ptychography |
| Input and output | Decoding and screening in NumPy: a second implementation that would diverge | `SolverSession` calls the built-in solver's loading, screening, probe trials and summary records |
| Unit of work | A node with shared arrays, as in the built-in solver: users' code is written for MPI ranks | A rank, with an equal part of its node's frames and the bounding rectangle of those frames |
| Checkpoints | `rank_state`: overlaps are stored several times, and `--minimum-ranks` fails. `shared_state`: rank 0 must gather the object | The engine's region arrays, stored by tile |
| The filter | A stage after the shuffle: it starts only when the scan has ended | A callback in the existing filter task, which runs during the scan |
| Checking the function's name | Importing the file in the client: its imports, such as CUDA, may exist only on the workers | A search for the name in the source, which finds typing errors |
| Automatic position mode | Letting the trials select fractional positions, which a solver might truncate silently | Whole pixels unless the user asks for more |

## Costs that remain

- A rank holds its frames as float32 with a bool mask: 5 bytes a pixel against the built-in solver's 2.
- Without a given probe, a retry repeats the trials, because a user's checkpoint does not contain the selected model.
- An error in the input reaches the engine as a Python exception, so it is retried three times instead of failing at once.
- Every rank writes its own output partition. The built-in solver writes one for each node.
- Nothing was measured on a GPU.
- On 25 machines, 2.4 s are outside the NumPy solver, against a goal of 2 s: Python's start 0.70, reading the result 0.63, filtering after
  the scan's end 0.42, input 0.33, commit 0.19, drain and set-up 0.13. Nothing has been tried against these in that setting.

## Checks

On a simulated scan of 100 frames, the NumPy example's error agrees within 1% with one recomputed from the result file and the
raw frames. After a worker is killed, 6 ranks restore the checkpoint of 8, and the object agrees within 0.001 with that of one
rank. The PyTorch example agrees within the same bound. A filter that changes nothing leaves the built-in image bit-identical.
