# Negative pixels and masks were applied wrongly

The file and capture testers found negative pixels clamped before the dark subtraction, a mask file of which one mask applied, and bit 31 of a signed mask.

## Cause

The conversion to unsigned pixels came first; `--mask` had its own loop; a negative mask value counted as no bit pattern.

## Fix

Signed frames with dark frames are read as floats. All masks of a mask file apply. A negative value is read as its 32 bits.

## Cost

Such frames are stored as float32.

## Test

tests/ptycho_formats/test_file_contents.py.
