# Shuffling Python objects through a C++ engine

## Problem

The engine's `PairWriter` and `GroupReader` route, sort and spill byte keys. The obvious binding pickles each key and
value. That is slow, and also wrong: equal Python keys can have different pickles (`1` and `1.0`, or a tuple whose two equal
strings are one object or two).

## Decision

Python hashes each key into one of 64 buckets per partition and pickles one batch per bucket. The engine sees the bucket
number as the key, so its routing and spilling are reused, and a reducer holds one bucket in memory. `reduce_by_key`
combines in a dictionary before that. `hash(None)` differs between processes in Python 3.11, so `hash_key` defines it and
refuses key types without a stable hash.

## Measurements

24 million Zipf(1.2) keys on 8 cores, median of 3: Lockstep 1.87 s, PySpark 4.1 3.39 s, Dask bag `foldby` 23.1 s. Nearly all
of Lockstep's time is the interpreter's loop over the records, which PySpark also has; about 0.18 s is the start of the
interpreters, which PySpark keeps between jobs. `flat_map` then changed from a nested generator to `chain.from_iterable`;
docs/performance/interfaces.md has the result.

## What failed

- Debian's cloudpickle 2.2.0 cannot rebuild a `typing.NamedTuple` class on Python 3.11. Adding the missing `__module__` only
  moved the error to `__slots__`. Rebuilding the class from its real bases works.
- An import error in the template ended the task with "exited with status 1". The load error is now kept and reported as
  each task's failure, with its traceback.
- A first measurement gave 2.0 s for 256 Python ranks. That machine had 8 cores for 32 workers and no bytecode cache for NumPy.
  With both corrected it is 0.21 s.
- Forked ranks inherited one state of NumPy's global generator, so each rank is now reseeded.
