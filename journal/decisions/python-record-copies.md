# Python records keep their values

## Problem

Records are pickled in batches. A gang that yielded its image after each in-place update therefore stored the value at the end of
the batch several times. `batch`, `reduce`, the shuffles and `parallelize` of a generator had the same fault.

## Options

| Option | Result |
|---|---|
| Pickle each record by itself | Rejected without a measurement: it changes the stored format, and does nothing for `batch` and the combiners |
| Copy each record where a function yields it | Rejected: it copies once per operator, and a sentinel object loses its identity between `map` and `filter` |
| `copy.deepcopy` wherever a record is held | 1.1 to 1.9 us for a pair, ten times its serialization |
| The same places, with built-in containers and arrays copied in C++ | Chosen. It also counts array and string bytes, which bounds an output batch of large records after small ones |

CPU microseconds per record, as the range of three alternating runs on a loaded 8-core machine:

| Operation | Before | After |
|---|---|---|
| Serialize `(str, int)` | 0.13 to 0.18 | 0.20 to 0.36 |
| Combine and bucket `(str, int)`, with the normalization of keys | 0.10 to 0.17 | 0.24 to 0.35 |
| Serialize a dictionary that holds a list | 0.37 to 0.38 | 1.3 to 2.1 |
| Serialize a dataclass | 2.1 to 3.5 | 5.8 to 8.9 |
| Serialize an array of 128 KiB | 97 to 154 | 106 to 124 |

Whole jobs were not measured again.

## NaN keys

A dictionary finds a NaN only by identity, so the groups depended on which records shared a pickle. Both sides of a shuffle now
replace every NaN in a key with one object. The first version missed NaNs in dataclasses, because `dataclasses.fields` is empty
for a class that Debian's cloudpickle has sent by value.
