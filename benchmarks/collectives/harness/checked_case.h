#pragma once

#include "collectives/harness/harness.h"

namespace lockstep::collective_benchmark {

/// One rank's buffers for a collective, with inputs whose result is known in closed form.
class CheckedCase {
 public:
  static Result<CheckedCase> create(Backend& backend, CollectiveKind kind, size_t size_bytes);

  Collective describe_collective() const;
  void fill_input(uint32_t seed);
  Status check_output(uint32_t seed) const;

 private:
  /// `count` elements with the values rank_term + rank_count * (first_index + i + seed) % kValuePeriod.
  struct Run {
    size_t count = 0;
    size_t first_index = 0;
    uint32_t rank_term = 0;
    uint32_t rank_count = 1;
  };

  void plan_runs(uint32_t rank, uint32_t rank_count, size_t element_count);
  void plan_skewed_runs(uint32_t rank, uint32_t rank_count, size_t element_count);

  CollectiveKind kind_ = CollectiveKind::kBarrier;
  Run input_run_;
  std::vector<Run> output_runs_;
  std::vector<uint64_t> input_counts_;
  std::vector<uint64_t> output_counts_;
  SharedBuffer input_;
  SharedBuffer output_;
};

}  // namespace lockstep::collective_benchmark
