# Five more ways to misread a scan file

The client tester found unwritten positions used as (0, 0), a placeholder 0 that hid a value at another path, the first of many energies, a transposed raster of
positions, and an absent link that hid the later data files.

## Cause

Each search stopped at its first candidate, and only counts were compared.

## Fix

Placeholders are skipped, the median of per-frame values is used, and the raster's width and the links' numbers are checked. Two or more last positions at exactly
(0, 0) are unknown. Asking HDF5 for unallocated chunks would have missed a partly written chunk.

## Cost

A scan that really ends with several frames at (0, 0) has those frames rejected.

## Test

tests/ptycho_formats/test_file_contents.py.
