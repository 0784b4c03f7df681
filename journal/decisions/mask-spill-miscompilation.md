# g++ 12 miscompiles a spilled AVX-512 mask

**Problem.** Under ThreadSanitizer, four gateway tests got bitshuffle frames where they expected the sparse encoding. They passed
in the release and AddressSanitizer builds, and no race was reported. The sparse blocks were too large, so the fallback was chosen.

**Cause.** `compress_vector` returns a 32-bit comparison mask as `uint64_t`. The compiler spilled it with a 4-byte store,
`kmovd %k0,0xb8(%rsp)`, and counted its bits with an 8-byte load, `popcnt 0xb8(%rsp),%rbx`. The upper half was stale stack data,
so the output offset advanced too far. The release build keeps the mask in a register and was correct, but only because of its
register allocation. Other compiler flags could have stored corrupt frames.

**Choice.** `widen_mask` passes the narrow mask through an empty `asm` statement, which separates the comparison from the widening.
The release build gains one `kmov` for each vector; its time was not measured. All 34 gateway tests then pass under ThreadSanitizer.

**A separate effect.** Before that, the same tests timed out. ThreadSanitizer spent its time on reports inside the uninstrumented
libzmq of the test's sender. `scripts/tsan-suppressions.txt` now excludes that library.
