// The shape of collectives between machines.
#pragma once

#include <cstdint>

namespace lockstep {

/// Between machines, a hop costs more than a message, so this is the least radix that needs no more steps
/// than
/// 32. That also loads a step's peers evenly. A node's peers are at the multiples of each power of the radix.
constexpr uint32_t select_network_radix(uint32_t node_count) {
  constexpr uint32_t kMaximumRadix = 32;
  const auto count_steps = [node_count](uint32_t radix) {
    uint32_t step_count = 0;
    for (uint64_t stride = 1; stride < node_count; stride *= radix) ++step_count;
    return step_count;
  };
  uint32_t radix = 2;
  while (count_steps(radix) > count_steps(kMaximumRadix)) ++radix;
  return radix;
}

}  // namespace lockstep
