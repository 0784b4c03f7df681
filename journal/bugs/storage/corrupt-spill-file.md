# A corrupt spill file changed a result

## How it showed

The storage tester flipped a bit in the spill file of a running `group_by_key`. The job succeeded with the changed
value.

## Cause

Sorted runs were written and mapped without a checksum.

## Fix

The reader keeps a CRC-32C of each 64 KiB of records in memory, and uses only verified copies. `read_next_key` has no
error result, so it throws; ending the iteration would drop keys silently.

## Alternatives and wrong guesses

Verifying the mapping in place is not enough, because the kernel can drop a page and read it again.

## Cost

One copy and two checksums of the spilled bytes.

## Tests

`SpillFileTest.CorruptionIsReportedWhetherValuesAreReadOrSkipped`.
