// The contents of the dense allreduce of a probe round.
#pragma once

#include "lockstep/work_balancer.h"
#include "ptycho/solver/kernel/layout.h"

namespace lockstep::ptycho {

/// A sum of 32-bit integers adds 64-bit ones as this many digits, which are too short to overflow.
inline constexpr size_t kDigitCount = 8;
/// Writes `value`, which is not negative, to the start of `digits`.
void write_digits(int64_t value, std::span<int32_t> digits);
int64_t read_digits(std::span<const int32_t> digits);

/// The sums over all nodes, in one array for one allreduce.
class ProbeSums {
 public:
  struct Shape {
    size_t block_count = 0;  ///< Of all modes.
    size_t pixel_count = 0;  ///< Of a frame.
    size_t node_count = 0;
    size_t report_count = 0;  ///< `node_count` if the nodes share frames.

    size_t get_value_count() const {
      return block_count * kBlockValueCount + kHeaderValueCount + 2 * node_count +
             kReportValueCount * report_count + pixel_count;
    }
  };

  ProbeSums(std::span<int32_t> values, const Shape& shape) : values_(values), shape_(shape) {}

  /// The weights come last, so that a round without them does not send them.
  std::span<int32_t> get_values(bool includes_weights) const {
    return values_.first(values_.size() - (includes_weights ? 0 : shape_.pixel_count));
  }
  std::span<SumBlock> get_gradient() const {
    return {reinterpret_cast<SumBlock*>(values_.data()), shape_.block_count};
  }
  /// Row-major.
  std::span<int32_t> get_weights() const { return values_.last(shape_.pixel_count); }
  /// The microseconds for which each node has processed frames since the previous probe round.
  std::span<int32_t> get_node_times() const { return get_values(false).last(shape_.node_count); }
  std::span<SpeedReport> get_speed_reports() const {
    return {reinterpret_cast<SpeedReport*>(get_node_weights().data() + shape_.node_count),
            shape_.report_count};
  }

  /// Sets this node's part of the round's error, which is a sum of results of quantize_error.
  void set_error(int64_t quantized_error) const { write_digits(quantized_error, get_error_digits()); }
  int64_t get_error() const { return read_digits(get_error_digits()); }

  /// For seal_values.
  int32_t& get_checksum() const { return values_[shape_.block_count * kBlockValueCount + kDigitCount]; }

  void set_maximum_object_weight(size_t node_index, float weight) const;
  /// Over all nodes.
  float get_maximum_object_weight() const;

  /// Copies all but the times and reports to `destination`, which may have another node count.
  void copy_sums(const ProbeSums& destination) const;

 private:
  static constexpr size_t kBlockValueCount = 2 * kBlockSize;
  /// The error and the checksum.
  static constexpr size_t kHeaderValueCount = kDigitCount + 1;
  static constexpr size_t kReportValueCount = sizeof(SpeedReport) / sizeof(int32_t);

  std::span<int32_t> get_error_digits() const {
    return values_.subspan(shape_.block_count * kBlockValueCount, kDigitCount);
  }
  /// The bits of a float for each node.
  std::span<int32_t> get_node_weights() const {
    return values_.subspan(shape_.block_count * kBlockValueCount + kHeaderValueCount, shape_.node_count);
  }

  std::span<int32_t> values_;
  Shape shape_;
};

/// Converts a frame's error, divided by the mean frame intensity, to an integer.
int64_t quantize_error(double relative_error);
/// Converts the sum of `frame_count` quantized errors to their mean.
double compute_mean_error(int64_t error_sum, uint64_t frame_count);

}  // namespace lockstep::ptycho
