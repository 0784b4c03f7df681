# A deterministic Python job failed as nondeterministic (partly fixed)

**Found by** the clients tester. PyTorch tensors fed two outputs, and a worker was killed after the first was committed. The job failed with "its recomputation gave different content".

**Cause.** A task's output is compared by its bytes, and PyTorch names a tensor's storage by its address.

**Fix.** The name is replaced with a constant. Each storage is saved by itself, so names cannot collide, and PyTorch loads the result as before. The **cost** is one more copy of each tensor.
Converting to NumPy was rejected, because it lacks some of PyTorch's types.

**Still open.** The padding of aligned structured arrays and of `longdouble` arrays is uninitialized, with the same effect. We did not attempt that: every array would pass through Python code to have its type checked.
The job fails with an error; it never succeeds with a wrong result.

**Tests.** `test_equal_tensors_have_equal_pickles`, and the expected failure `test_equal_arrays_with_padding_have_equal_pickles`.
