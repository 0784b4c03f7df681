#include "collectives/harness/harness.h"

#include <algorithm>
#include <sstream>

#include "collectives/harness/checked_case.h"
#include "utilities/statistics.h"

namespace lockstep::collective_benchmark {
namespace {

constexpr float kSampleSeconds = 0.01f;
constexpr float kMaximumCallCount = 2000;

struct Operation {
  std::string_view name;
  CollectiveKind kind;
};

constexpr Operation kOperations[] = {
    {"barrier", CollectiveKind::kBarrier},     {"allreduce", CollectiveKind::kAllreduce},
    {"reduce", CollectiveKind::kReduce},       {"reduce_scatter", CollectiveKind::kReduceScatter},
    {"broadcast", CollectiveKind::kBroadcast}, {"allgather", CollectiveKind::kAllgather},
    {"gather", CollectiveKind::kGather},       {"scatter", CollectiveKind::kScatter},
    {"all_to_all", CollectiveKind::kAllToAll}, {"skewed_all_to_all", CollectiveKind::kAllToAllV},
};

/// Returns the slowest rank's mean time of `call_count` calls.
Result<float> measure_sample(Backend& backend, CheckedCase& checked_case, uint32_t seed, int call_count) {
  checked_case.fill_input(seed);
  const Collective collective = checked_case.describe_collective();
  LOCKSTEP_RETURN_IF_ERROR(backend.run_collective({.kind = CollectiveKind::kBarrier}));
  const TimePoint start_time = Clock::now();
  for (int call = 0; call < call_count; ++call) LOCKSTEP_RETURN_IF_ERROR(backend.run_collective(collective));
  const float seconds = to_seconds(Clock::now() - start_time) / call_count;
  float maximum_seconds = 0;
  LOCKSTEP_RETURN_IF_ERROR(
      backend.run_collective({.kind = CollectiveKind::kAllreduce,
                              .input = std::as_bytes(std::span(&seconds, 1)),
                              .output = std::as_writable_bytes(std::span(&maximum_seconds, 1)),
                              .type = DataType::kFloat32,
                              .reduction = Reduction::kMaximum}));
  LOCKSTEP_RETURN_IF_ERROR(checked_case.check_output(seed));
  // The next sample's fill_input may write an output that other ranks are still checking.
  LOCKSTEP_RETURN_IF_ERROR(backend.run_collective({.kind = CollectiveKind::kBarrier}));
  return maximum_seconds;
}

Result<std::string> measure_case(Backend& backend, std::string_view name, size_t size_bytes,
                                 uint32_t repeat_count) {
  const Operation* operation = std::ranges::find(kOperations, name, &Operation::name);
  if (operation == std::end(kOperations))
    return make_error(ErrorCode::kInvalidArgument, "the operation is unknown");
  LOCKSTEP_ASSIGN_OR_RETURN(CheckedCase checked_case,
                            CheckedCase::create(backend, operation->kind, size_bytes));
  uint32_t seed = 0;
  LOCKSTEP_ASSIGN_OR_RETURN(const float first_seconds, measure_sample(backend, checked_case, ++seed, 1));
  float estimate = first_seconds;
  if (first_seconds < 1) {
    LOCKSTEP_ASSIGN_OR_RETURN(estimate, measure_sample(backend, checked_case, ++seed, 1));
  }
  const int call_count = std::clamp(kSampleSeconds / estimate, 1.0f, kMaximumCallCount);
  std::vector<float> samples(repeat_count);
  for (float& sample : samples) {
    LOCKSTEP_ASSIGN_OR_RETURN(sample, measure_sample(backend, checked_case, ++seed, call_count));
  }
  return fmt::format(R"({{"operation": "{}", "size_bytes": {}, "rank_count": {}, "median_seconds": {}, )"
                     R"("maximum_seconds": {}, "first_seconds": {}}})",
                     name, size_bytes, backend.rank_count(), compute_median(samples),
                     std::ranges::max(samples), first_seconds);
}

}  // namespace

Result<SharedBuffer> Backend::allocate_buffer(size_t size_bytes, bool /*is_equal_on_all_ranks*/) {
  constexpr size_t kAlignment = 4096;
  auto* data =
      static_cast<std::byte*>(std::aligned_alloc(kAlignment, (size_bytes / kAlignment + 1) * kAlignment));
  if (data == nullptr)
    return make_error(ErrorCode::kResourceExhausted, "cannot allocate {} bytes", size_bytes);
  return SharedBuffer(std::shared_ptr<std::byte>(data, std::free), size_bytes);
}

std::vector<std::string> list_operation_names() {
  std::vector<std::string> names;
  for (const Operation& operation : kOperations) names.emplace_back(operation.name);
  return names;
}

Status run_plan(Backend& backend, std::string_view plan, const ReportWriter& write_report) {
  std::istringstream words{std::string(plan)};
  uint32_t repeat_count = 0;
  words >> repeat_count;
  if (repeat_count == 0)
    return make_error(ErrorCode::kInvalidArgument,
                      "the plan '{}' does not start with a positive repeat count", plan);
  std::string name;
  for (size_t size_bytes = 0; words >> name >> size_bytes;) {
    const Result<std::string> report = measure_case(backend, name, size_bytes, repeat_count);
    LOCKSTEP_RETURN_IF_ERROR(report.status().with_context(fmt::format("{} of {} bytes", name, size_bytes)));
    if (backend.rank() == 0) LOCKSTEP_RETURN_IF_ERROR(write_report(*report));
  }
  return {};
}

int run_peer(Backend& backend, std::span<char* const> arguments) {
  const Status status = run_plan(backend, arguments.back(), [](const std::string& report) {
    fmt::print("{}\n", report);
    std::fflush(stdout);
    return Status();
  });
  if (!status.ok()) fmt::print(stderr, "rank {}: {}\n", backend.rank(), status.message());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace lockstep::collective_benchmark
