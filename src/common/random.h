// Random values from the kernel. State machines take a seed instead, so that simulations repeat.
#pragma once

#include <cstdint>
#include <string>

namespace lockstep {

std::string generate_random_bytes(size_t size_bytes);

/// Returns a nonzero random integer.
uint64_t generate_random_id();

}  // namespace lockstep
