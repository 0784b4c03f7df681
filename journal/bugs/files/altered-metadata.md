# Lists and large integers in metadata were altered

The file tester found that `["Fe", "Ni", "O"]` became `"Fe"` and that 64-bit integers were rounded.

## Cause

Every number passed through a double, and only the first text was read.

## Fix

Integers keep their type in files, in CBOR messages and in the result. Up to 16 texts are read.

## Cost

None.

## Test

`test_metadata_keeps_lists_and_integers`.
