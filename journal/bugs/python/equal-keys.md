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

The client tester found another form: equal `datetime64` values in different units have different hashes in Debian's NumPy, so a join omitted them, as a `dict` would.
We first dismissed it for that reason; a reviewer disagreed, because the keys compare equal. Converting them to one unit would change the keys that users get back.
A time is now hashed by its exact count of attoseconds, and each reducer replaces it with the first equal key of its bucket, as a `dict` does with 1 and 1.0:
`test_equal_times_in_different_units_are_one_key`.

That fix rebuilt a tuple subclass through its constructor, which failed for one with other arguments. The client tester found it, and the base class now builds the copy:
`test_tuple_subclass_with_a_time_is_a_key`.

## Still open

If one dataset has both `timedelta64` keys and integer keys, the groups depend on the partition count with NumPy before 2.2. There, 5 equals both 5 s and 5 ns, which differ, so no grouping follows
the equality. Expected failure: `test_groups_of_durations_and_integers_do_not_depend_on_the_partition_count`.
