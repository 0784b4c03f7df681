# Records and checkpoints redefined the script's classes

The client and storage testers found seven forms. A sweep gave 6, 6, 6 instead of 6, 60, 600; a join on a saved enum had no rows; `asdict` gave `{}`;
after a restore every rank read rank 0's globals; deterministic stages failed as nondeterministic.

## Cause

cloudpickle stores a class of `__main__` by value, under a random tracking ID. In a process that knew the ID, loading a record overwrote the class,
with a snapshot of its methods' globals. In any other process it created a second class. The bytes also depended on the process's history.

## Fix

A record holds a reference, which the reader resolves to its own class (docs/formats/python-records.md). A job also carries the classes that only its
input uses, each in a separate pickle that is loaded on demand, so that an unrelated class cannot fail it. All copies of a script's functions share one
dictionary of globals in each process. The sentinels of `dataclasses` are pickled by reference.

| Rejected | Why |
|---|---|
| Names only, as in plain pickle | Another script could no longer read a saved dataset, and classes defined in functions have no name |
| Resolve by name first | A loop that defines `Model` twice would give all instances the last class. A digest comes first |
| A deterministic tracking ID | cloudpickle still overwrites the class that has it |

The fallback definition is a nested pickle with interned strings. Pickle writes a string again or refers to it depending on its identity,
which differs between a process's first and later copies of the code.

The tester of resumed gangs found another form. If the class of the shared state is local to the gang function and its methods capture a rank's data,
each rank's class has another digest, so a retry rebuilt rank 0's. Ignoring captured values would confuse the classes that one factory makes with different arguments.
A factory has returned by then, however, so a restore now prefers the class of a function that is still running: `test_restored_state_keeps_the_closure_of_each_rank`.
The same tester noted that a checkpoint no longer restores class attributes; that is now an upgrade step.

## Cost

Stored datasets still hold one definition per batch, including the globals of its methods; only a reader without the class loads it.

## Test

tests/integration/test_python_classes.py, which includes seeded random programs against plain Python.

## What the first fix broke

The tester of the fix found that building new classes for each task broke imported modules that keep instances or register subclasses: a filter counted
10 instead of 40. Classes now last as long as the process, and only their attributes are reset. It also found that a dataclass that had gained `slots=True`
read its field names as values, so the script's class is used only if the stored state fits it.

A later tester found that naming a factory's class after its variable let any later value of that variable replace it. Such a class now also needs an equal digest:
`test_reused_variable_does_not_change_the_class_of_saved_records`.
