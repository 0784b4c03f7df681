#include "collectives/harness/checked_case.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

namespace lockstep::collective_benchmark {
namespace {

// Both are primes that keep the sums of 10,000 ranks exact in float32.
constexpr size_t kValuePeriod = 1021;
constexpr uint32_t kRankPeriod = 509;

using ValuePeriod = std::array<float, kValuePeriod>;

uint32_t get_rank_term(uint32_t rank) { return rank % kRankPeriod; }

ValuePeriod make_value_period(const auto& run, uint32_t seed) {
  ValuePeriod values;
  for (size_t index = 0; index < kValuePeriod; ++index) {
    values[index] = run.rank_term + run.rank_count * ((run.first_index + index + seed) % kValuePeriod);
  }
  return values;
}

}  // namespace

Result<CheckedCase> CheckedCase::create(Backend& backend, CollectiveKind kind, size_t size_bytes) {
  CheckedCase result;
  result.kind_ = kind;
  result.plan_runs(backend.rank(), backend.rank_count(), size_bytes / sizeof(float));
  size_t output_count = 0;
  for (const Run& run : result.output_runs_) output_count += run.count;
  const bool is_equal = kind == CollectiveKind::kAllreduce || kind == CollectiveKind::kBroadcast ||
                        kind == CollectiveKind::kAllgather;
  LOCKSTEP_ASSIGN_OR_RETURN(result.output_, backend.allocate_buffer(output_count * sizeof(float), is_equal));
  if (kind != CollectiveKind::kBroadcast) {
    LOCKSTEP_ASSIGN_OR_RETURN(result.input_,
                              backend.allocate_buffer(result.input_run_.count * sizeof(float), false));
  }
  return result;
}

void CheckedCase::plan_runs(uint32_t rank, uint32_t rank_count, size_t element_count) {
  const size_t block_size = std::max<size_t>(element_count / rank_count, 1);
  const bool is_root = rank == 0;
  uint32_t term_sum = 0;
  for (uint32_t source = 0; source < rank_count; ++source) term_sum += get_rank_term(source);
  const auto expect_blocks = [&](size_t first_index) {
    for (uint32_t source = 0; source < rank_count; ++source) {
      output_runs_.push_back({block_size, first_index, get_rank_term(source)});
    }
  };
  input_run_ = {.count = block_size * rank_count, .rank_term = get_rank_term(rank)};
  switch (kind_) {
    case CollectiveKind::kAllreduce:
    case CollectiveKind::kReduce:
      input_run_.count = element_count;
      if (is_root || kind_ == CollectiveKind::kAllreduce)
        output_runs_ = {{element_count, 0, term_sum, rank_count}};
      break;
    case CollectiveKind::kReduceScatter:
      output_runs_ = {{block_size, rank * block_size, term_sum, rank_count}};
      break;
    case CollectiveKind::kBroadcast:
      input_run_.count = is_root ? element_count : 0;
      output_runs_ = {{element_count}};
      break;
    case CollectiveKind::kAllgather:
    case CollectiveKind::kGather:
      input_run_.count = block_size;
      if (is_root || kind_ == CollectiveKind::kAllgather) expect_blocks(0);
      break;
    case CollectiveKind::kScatter:
      if (!is_root) input_run_.count = 0;
      output_runs_ = {{block_size, rank * block_size}};
      break;
    case CollectiveKind::kAllToAll:
      expect_blocks(rank * block_size);
      break;
    case CollectiveKind::kAllToAllV:
      plan_skewed_runs(rank, rank_count, element_count);
      break;
    default:
      input_run_.count = 0;
  }
}

// Rank 0 receives a third of all data, which is `element_count` elements.
void CheckedCase::plan_skewed_runs(uint32_t rank, uint32_t rank_count, size_t element_count) {
  const size_t large_count = std::max<size_t>(element_count / rank_count, 1);
  input_counts_.assign(rank_count, 2 * large_count / std::max(rank_count - 1, 1u));
  input_counts_[0] = large_count;
  output_counts_.assign(rank_count, input_counts_[rank]);
  input_run_.count = std::reduce(input_counts_.begin(), input_counts_.end());
  const size_t first_index = std::reduce(input_counts_.begin(), input_counts_.begin() + rank);
  for (uint32_t source = 0; source < rank_count; ++source) {
    output_runs_.push_back({input_counts_[rank], first_index, get_rank_term(source)});
  }
}

Collective CheckedCase::describe_collective() const {
  return {.kind = kind_,
          .input = input_.bytes(),
          .output = output_.bytes(),
          .type = DataType::kFloat32,
          .input_counts = input_counts_,
          .output_counts = output_counts_};
}

void CheckedCase::fill_input(uint32_t seed) {
  float* values = (kind_ == CollectiveKind::kBroadcast ? output_ : input_).as_span<float>().data();
  const ValuePeriod period = make_value_period(input_run_, seed);
  for (size_t index = 0; index < input_run_.count; index += kValuePeriod) {
    std::copy_n(period.begin(), std::min(kValuePeriod, input_run_.count - index), values + index);
  }
}

Status CheckedCase::check_output(uint32_t seed) const {
  const float* values = output_.as_span<float>().data();
  size_t offset = 0;
  for (const Run& run : output_runs_) {
    const ValuePeriod expected = make_value_period(run, seed);
    for (size_t index = 0; index < run.count; index += kValuePeriod) {
      const size_t count = std::min(kValuePeriod, run.count - index);
      if (std::memcmp(values + offset + index, expected.data(), count * sizeof(float)) != 0) {
        return make_error(ErrorCode::kInternal, "the output is wrong within {} elements of index {}", count,
                          offset + index);
      }
    }
    offset += run.count;
  }
  return {};
}

}  // namespace lockstep::collective_benchmark
