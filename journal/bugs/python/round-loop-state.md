# iterate_rounds restored some states wrongly, without an error

Each case ran 8 rounds that add their number to the state, with a checkpoint every second round, once without a fault and once with a SIGKILL of rank 0 in round 6. The expected total is 36.

## Fixed

| State | Total after the retry | Cause | Fix |
|---|---|---|---|
| A frozen dataclass that holds an array, or any object with its own `__hash__` | 26 | A hashable object counted as a constant. Its copy was discarded if it was the state itself | It is restored in place if it has attributes |
| An object with a `__dict__` and inherited `__slots__` | 26 | Only the `__dict__` was saved | It is refused before the first round, like an object that has only slots |
| A node-shared array, of which each rank writes a row before a `node_barrier` | 31 in 2 of 3 runs | Every rank restores the whole array, so a late rank overwrote a fast rank's first round. Rank 0 could also copy it during another rank's next round | Node barriers around each save and restore, only if the node has allocated such an array |

A `node_barrier` at the start of the body also avoided the last one, but the program needed none without the loop's own accesses. The C++ loop calls the program's functions for those accesses, so its manual asks for the barriers.

The tests are in tests/integration/test_python_round_loop.py. `Scan.iterate_rounds` has the same barriers, but no test with a node-shared array.

## Two more, and the snapshot's new form

- The attributes of a subclass of `list` or `dict` were not saved. With `class History(list): total = 0` in the state, `history.total += round_number` gave 26. They are now saved beside the entries and set after them,
  because a subclass's `extend` may update them. A container with slots or its own `__setstate__` is refused.
- An initial array inside a new container was restored as a copy. After `state["buffers"] = (back, front)` in each round, a local variable for either array kept its initial values.

The second could have been fixed by traversing new tuples, lists and dictionaries, but not every new object. The snapshot is now one pickle whose persistent IDs name the initial objects, so pickle's own traversal finds them anywhere.
An object's content is inside its first ID. It is therefore filled before a new object that refers to it is rebuilt, which matters if that one derives values from it. Arrays stay out of band and are still copied once.

A view that the rounds create of an initial array is still restored as a separate array.
