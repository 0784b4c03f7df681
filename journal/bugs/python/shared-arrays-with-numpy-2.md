# With NumPy 2, all elements of a shared array were one element

**Found by** the client tester, with NumPy 2.4: `gang.allocate_array` returned a stride of 0 for `uint8`, and failed for larger dtypes.

**Cause.** The binding let pybind11 2.10 compute the stride, which it reads at [the offset of NumPy 1](../../decisions/user-environments.md#numpy-2).

**Fix.** The stride is explicit, at no cost. The other arrays get theirs from a C++ type or explicitly.

**Test.** `test_allreduce_writes_node_shared_array` fails without the fix, but only under NumPy 2. CI has Debian's NumPy 1, so run the Python tests with NumPy 2 after a change to the bindings.
