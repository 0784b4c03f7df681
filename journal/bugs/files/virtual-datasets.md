# Virtual datasets and linked files gave zeros, shifted frames or another scan's frames

The file tester found five forms: pixels unmapped in some frames, and sources that were still open, were read as zeros; a source's offset was ignored after an abort;
a short EIGER file shifted all later frames; an absent data file came from the working directory.

## Cause

HDF5 substitutes fill values for a source that it cannot open, opens sources with its own properties, and searches the working directory. Our checks looked at
bounding boxes and opened the files differently from the read.

## Fix

The reader resolves virtual datasets itself, with `H5Sselect_project_intersection`, and opens each source as it opens any file. An element that no source holds is
NaN or the type's flag. That replaced the map of unmapped pixels. A callback refuses external links that only the working directory would satisfy.
A gap before a file's `image_nr_low` is an error, because the file does not show which of its frames are absent.

Keeping HDF5's reader and disabling its locks through the environment would not have covered unclosed files or nested datasets.

## Cost

Sources are opened whenever their virtual dataset is. Concatenated sources are still read as compressed chunks.

## Test

tests/ptycho_formats/test_linked_files.py.
