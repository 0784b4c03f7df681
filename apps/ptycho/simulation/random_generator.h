// Random numbers whose sequence is fixed by this file, unlike the distributions of <random>.
#pragma once

#include <cstdint>

namespace lockstep::ptycho {

/// SplitMix64. Each (`seed`, `stream_index`, `item_index`) gives an independent sequence.
class RandomGenerator {
 public:
  RandomGenerator(uint64_t seed, uint64_t stream_index, uint64_t item_index = 0) : state_(seed) {
    state_ = draw_bits() + stream_index;
    state_ = draw_bits() + item_index;
    state_ = draw_bits();
  }

  uint64_t draw_bits() {
    uint64_t bits = state_ += 0x9E37'79B9'7F4A'7C15;
    bits = (bits ^ bits >> 30) * 0xBF58'476D'1CE4'E5B9;
    bits = (bits ^ bits >> 27) * 0x94D0'49BB'1331'11EB;
    return bits ^ bits >> 31;
  }

  /// Returns a value in the open interval (0, 1).
  double draw_uniform() {
    return (static_cast<double>(static_cast<int64_t>(draw_bits() >> 12)) + 0.5) * 0x1p-52;
  }
  /// Has mean 1.
  double draw_exponential();
  /// Has mean 0 and variance 1.
  double draw_normal();
  uint32_t draw_poisson(double mean);

 private:
  uint32_t draw_poisson_by_inversion(double mean);
  uint32_t draw_poisson_by_rejection(double mean);

  uint64_t state_;
};

}  // namespace lockstep::ptycho
