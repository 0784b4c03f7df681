# The state of iterate_rounds in Python, and what remains of the guesses

## Problem

A Python gang with its own `save_checkpoint` calls could repeat or lose records in a retry. The package inspected bytecode to guess which, and dropped a record that looked like a repeated header.
A wrong guess removed a right record. The engine's loop makes the output exact, but a generator cannot assign its caller's variables, so the state needs another route.

## How the state is restored

| Option | Why not |
|---|---|
| The loop yields the state, and the body sends the new one | `for` cannot send |
| Replace the entries of a container | A local name for an array, a planned region allreduce and an optimizer's reference to its model keep the old object: a wrong result |
| Fill the entries in place | After `state.image = state.image + step`, it overwrites the initial array, which the program may still use as a prior. Two entries that began as one array become equal |
| **Record for each object whether it is one that the state had at the start** | Chosen |

An initial object that is still in the state was changed in place, so the retry fills it. Any other was assigned, so the retry assigns a copy. Swapped buffers follow from the same rule.
A bare array or number is refused as the state, because an assignment to its variable would bypass the checkpoint silently. An object that cannot be filled is refused before the first round, not in the first retry.

Not covered: a new container that holds initial objects is restored as a deep copy, and a variable outside the state is not restored. One function has one loop.

## The guesses

The plan was to delete all 500 lines. That would have turned seven tested violations from an error or a correction into silently wrong output, and no exact rule can replace them: a loop that saves
at its top makes the same calls as one that loses its last record. They therefore remain for `save_checkpoint`, but can only raise an error. They do not run under `iterate_rounds`.

The one correction that is exact, the header of a rank that leaves the restore to rank 0, moved to the runtime's `HeaderTracker`, which C++ already used. An annotation now has a part for each.
That tracker assumes that a rank learns the restored round only through the engine. A forked rank that learns it through MPI, and writes a round's record before its first collective of the engine, breaks that
assumption: its retry fails, or loses that record if it equals the first round's. Calling `restore_checkpoint` in every rank, or `iterate_rounds`, avoids it.

Delete the guesses when `save_checkpoint` no longer needs to be safe for programs that write records.
