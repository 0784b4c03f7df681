# A record got a later value, lost its internal references or shared a value

The client tester found it. A record with a module as an attribute gave 1, 5, 5, 5; `(model, optimizer)` trained a separate copy; an in-place `map`
after a join depended on the partition count.

## Cause

The copier returned the original if `deepcopy` raised, and copied each element with a new memo. A join put one object into many records.

## Fix

The native copier handles only trees of built-in containers and arrays, and passes any other record to `deepcopy` as a whole. If that raises, a pickle
round trip copies everything except the parts that have no value to copy. Joins copy each result.

## Cost

A join copies its values once for each result, also a large broadcast value.

## Test

tests/integration/test_python_record_copies.py.

## What the first fix broke

It copied the keys of dictionaries, so a key that compares by identity was no longer found, and it failed on objects that pickle but cannot be rebuilt. The tester
of the fix also measured the join's cost: 11 s instead of 0.7 s for 2,000 matches with one table of 20,000 entries.

The repair left every key uncopied, also where the record held the same object as a value, so `(particle, {particle: 1.0})` got a later position. The clients tester found it.
A key is now copied if the record has another reference to it: `test_object_that_is_also_a_key_keeps_its_value`. An object that is only a key stays shared, as in the releases, so that it is still found.
The tester of that fix found the same inside tuple keys (`test_tuple_key_refers_to_the_copies_of_its_elements`).

## Still open

If such a key compares by identity, the original object no longer finds it after `batch`, although it did in the releases. The key can be either the original or the record's own copy.
We chose the copy, which a shuffle gives too. Expected failure: `test_original_of_a_copied_key_is_found`.
