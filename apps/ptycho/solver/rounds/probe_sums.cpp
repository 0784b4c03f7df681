#include "ptycho/solver/rounds/probe_sums.h"

#include <bit>
#include <cmath>

namespace lockstep::ptycho {
namespace {

constexpr int kDigitBitCount = 8;
constexpr double kErrorScale = 0x1p30;
/// Keeps the sum over kMaximumUsedFrameCount frames below 2^63.
constexpr double kMaximumRelativeError = 0x1p10;

}  // namespace

int64_t quantize_error(double relative_error) {
  return std::llround(std::min(kMaximumRelativeError, relative_error) * kErrorScale);
}

double compute_mean_error(int64_t error_sum, uint64_t frame_count) {
  return static_cast<double>(error_sum) / kErrorScale / static_cast<double>(frame_count);
}

void write_digits(int64_t value, std::span<int32_t> digits) {
  for (int32_t& digit : digits.first<kDigitCount>()) {
    digit = static_cast<int32_t>(value % (1 << kDigitBitCount));
    value >>= kDigitBitCount;
  }
}

int64_t read_digits(std::span<const int32_t> digits) {
  int64_t sum = 0;
  for (size_t index = 0; index < kDigitCount; ++index)
    sum += int64_t{digits[index]} << (index * kDigitBitCount);
  return sum;
}

void ProbeSums::set_maximum_object_weight(size_t node_index, float weight) const {
  get_node_weights()[node_index] = std::bit_cast<int32_t>(weight);
}

// Floats that are not negative have the order of their bits.
float ProbeSums::get_maximum_object_weight() const {
  return std::bit_cast<float>(std::ranges::max(get_node_weights()));
}

void ProbeSums::copy_sums(const ProbeSums& destination) const {
  std::ranges::copy(get_gradient(), destination.get_gradient().begin());
  std::ranges::copy(get_weights(), destination.get_weights().begin());
  destination.set_error(get_error());
  std::ranges::fill(destination.get_node_weights(), std::ranges::max(get_node_weights()));
}

}  // namespace lockstep::ptycho
