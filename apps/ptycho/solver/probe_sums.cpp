#include "ptycho/solver/probe_sums.h"

#include <atomic>
#include <cmath>

namespace lockstep::ptycho {
namespace {

constexpr double kErrorScale = 0x1p30;
/// Keeps the sum over kMaximumUsedFrameCount frames below 2^63.
constexpr double kMaximumRelativeError = 0x1p10;

}  // namespace

int64_t ProbeSums::quantize_error(double relative_error) {
  return std::llround(std::min(kMaximumRelativeError, relative_error) * kErrorScale);
}

void ProbeSums::add_error(int64_t quantized_error) const {
  for (int32_t& digit : get_error_digits()) {
    std::atomic_ref(digit).fetch_add(static_cast<int32_t>(quantized_error % (1 << kErrorDigitBits)));
    quantized_error >>= kErrorDigitBits;
  }
}

double ProbeSums::get_error_sum() const {
  int64_t sum = 0;
  for (size_t index = 0; index < kErrorDigitCount; ++index) {
    sum += int64_t{get_error_digits()[index]} << (index * kErrorDigitBits);
  }
  return static_cast<double>(sum) / kErrorScale;
}

// A node's entry is the greatest microseconds * local_rank_count + local_rank.
void ProbeSums::record_compute_time(const Communicator& communicator, Duration duration) const {
  const int64_t rank_count = communicator.local_rank_count();
  const int64_t microseconds = std::min(duration / std::chrono::microseconds(1), INT32_MAX / rank_count - 1);
  const auto value = static_cast<int32_t>(microseconds * rank_count + communicator.local_rank());
  const std::atomic_ref entry(get_node_times()[communicator.node_index()]);
  int32_t observed = entry.load();
  while (observed < value && !entry.compare_exchange_weak(observed, value)) {
  }
}

std::pair<Duration, uint32_t> ProbeSums::get_compute_time(size_t node, uint32_t rank_count) const {
  const auto entry = static_cast<uint32_t>(get_node_times()[node]);
  return {std::chrono::microseconds(entry / rank_count), entry % rank_count};
}

}  // namespace lockstep::ptycho
