#pragma once

/// Compiles a function, and the functions that it calls, both for AVX2 and for any x86-64 CPU.
#ifdef __SANITIZE_THREAD__
// The resolver of cloned functions runs before ThreadSanitizer has started, and crashes.
#define LOCKSTEP_VECTOR_CLONES
#elif defined(__clang__)
#define LOCKSTEP_VECTOR_CLONES  // Clang, which only lints the code, rejects this pair of attributes.
#else
#define LOCKSTEP_VECTOR_CLONES [[gnu::target_clones("avx2", "default"), gnu::flatten]]
#endif
