# A solver's checkpoint was restored with another dtype

The client tester found it. A solver that began with complex128 and saved complex64 had the amplitudes 0 and 0.5 instead of 0.125 after one killed rank.

## Cause

The checkpoint had no dtypes, and the restore copied bytes.

## Fix

The shared state records the dtypes. The restore reads each array with its own dtype and converts it, or fails if the values do not fit. Arrays of Python
objects, whose pointers were saved, are refused.

The C++ interface was checked and left as it is. `ArrayPatch` is untyped memory both at the save and at the restore, like the bytes of the shared state, so
the engine has no type to record, and a C++ array does not change its type between rounds.

## Cost

One temporary copy of each array at a restore. A checkpoint of an earlier release has no dtypes, and is restored as before.

## Test

tests/ptycho_pipeline/test_solver_state.py.
