// The contents of the dense allreduce of each round.
#pragma once

#include "lockstep/collectives.h"
#include "ptycho/solver/kernel/layout.h"

namespace lockstep::ptycho {

/// The sums to which every frame contributes, in one array for one allreduce.
class ProbeSums {
 public:
  ProbeSums() = default;
  ProbeSums(std::span<int32_t> values, size_t block_count) : values_(values), block_count_(block_count) {}

  /// With a `node_count` of 0, the leading values that do not depend on the placement.
  static size_t get_value_count(size_t block_count, size_t node_count) {
    return block_count * kBlockValueCount + kErrorDigitCount + node_count;
  }

  std::span<int32_t> get_values() const { return values_; }
  std::span<SumBlock> get_gradient() const {
    return {reinterpret_cast<SumBlock*>(values_.data()), block_count_};
  }

  /// Converts a frame's error, divided by the mean frame intensity, to a term for add_error.
  static int64_t quantize_error(double relative_error);
  /// Ranks may call it concurrently.
  void add_error(int64_t quantized_error) const;
  double get_error_sum() const;

  /// Ranks may call it concurrently.
  void record_compute_time(const Communicator& communicator, Duration duration) const;
  /// Returns the greatest recorded time of `node`, which has `rank_count` ranks, and the local rank that took
  /// it.
  std::pair<Duration, uint32_t> get_compute_time(size_t node, uint32_t rank_count) const;

 private:
  static constexpr size_t kBlockValueCount = 2 * kBlockSize;
  /// The error is a 64-bit sum in digits that are short enough to be added without carries.
  static constexpr size_t kErrorDigitCount = 8;
  static constexpr int kErrorDigitBits = 8;

  std::span<int32_t> get_error_digits() const {
    return values_.subspan(block_count_ * kBlockValueCount, kErrorDigitCount);
  }
  std::span<int32_t> get_node_times() const { return values_.subspan(get_value_count(block_count_, 0)); }

  std::span<int32_t> values_;
  size_t block_count_ = 0;
};

}  // namespace lockstep::ptycho
