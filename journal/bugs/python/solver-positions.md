# A solver's change to `scan.positions` reached the result

The client tester found it: `scan.positions -= scan.region_origin` moved the positions in the result file.

## Cause

The result read the public attribute.

## Fix

The scan keeps a private copy.

## Cost

16 bytes for each frame.

## Test

`test_offset_of_the_positions_does_not_reach_the_result`.
