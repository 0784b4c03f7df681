# Equal keys formed separate groups

The client tester found it with `Flag(0)` and with a frozen dataclass that defines `__eq__`.

## Cause

A flag without a name hashes `None`, whose hash is an address. The dataclass was hashed by its fields, whatever its equality.

## Fix

A flag is hashed by its value. A dataclass, tuple or frozenset with its own equality gets a constant hash, because its own `__hash__` may differ between processes.

## Cost

All keys with a custom equality go to one reducer.

## Test

`test_hash_of_a_key_follows_its_equality`.
