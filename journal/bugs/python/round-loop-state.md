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

## Open

- The attributes of a subclass of `list` are not saved. With `class History(list): total = 0` in the state, `history.total += round_number` gives 26. `get_children` treats subclasses of `dict` alike.
  Refusing them would also refuse dictionaries whose attributes mirror their entries, so the snapshot needs a second set of children.
- An initial array inside a new container is restored as a copy. After `state["buffers"] = (back, front)` in each round, the state is right, but a local variable for either array keeps its initial values.
  The snapshot would have to traverse new containers too.
