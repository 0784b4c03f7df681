# Valid and aborted files were refused

The file tester found it for aborted interleaved datasets, symbolic links, unlimited selections and an aborted CXI dataset.

## Cause

An abort was recognized only in a concatenation, and HDF5 opened the sources with other flags than we did.

## Fix

The [own reader of virtual datasets](virtual-datasets.md) clips each mapping to its source. A finite maximum shape counts as the plan.

## Cost

None.

## Test

tests/ptycho_formats/test_linked_files.py.
