# File sources read other files or a part of a file

The client tester found it. `read_text("*.txt")` in `Si[111]` read `Si1`; `latest/../dark.npy` was resolved without its symbolic link; a rewritten array lost its last rows.

## Cause

`os.path.abspath` made the working directory part of the pattern and removed `..`. `read_npy` did not check its file again.

## Fix

Patterns are matched before they become absolute, and `..` is left to the kernel. All sources check the size, and the modification time where the worker sees the same inode.

## Cost

A dataset must be defined again after its file was touched.

## Test

tests/integration/test_python_sources.py.
