# The wrong entry, detector or raster axis was read

The file and capture testers found that `default` was ignored, that a second detector supplied the geometry of EIGER frames, and that a 14 x 5 raster passed as an aborted scan.

## Cause

CXI and NeXus files had separate rules that preferred fixed names.

## Fix

One rule selects the entry of both formats, and refuses several scans without a `default`. The frames of EIGER links belong to the detector with `detectorSpecific`.
A narrow second dimension is a raster if `nimages` counts it.

## Cost

A file with several scans and no `default` is now refused.

## Test

tests/ptycho_formats/test_file_contents.py.
