#include "storage/transfer/holder_progress.h"

#include <algorithm>
#include <cmath>

#include "storage/format/payload.h"

namespace lockstep::storage {
namespace {

/// A shorter delay is not worth a second connection and a repeated transfer.
constexpr double kMinimumGainSeconds = 0.1;
/// A holder that answers between two intervals counts with this time.
constexpr double kMinimumBusySeconds = 0.005;
constexpr double kLagFactor = 3;
/// A smaller transfer measures only the round-trip time.
constexpr uint64_t kMinimumSampleSizeBytes = uint64_t{64} << 10;

}  // namespace

double HolderProgress::Holder::get_bytes_per_second() const {
  return static_cast<double>(received_bytes) / std::max(to_seconds(busy_duration), kMinimumBusySeconds);
}

double HolderProgress::Holder::estimate_remaining_seconds() const {
  // A response that is overdue will probably take as long again.
  const double transfer_seconds = received_bytes < kMinimumSampleSizeBytes
                                      ? 0
                                      : static_cast<double>(backlog_bytes) / get_bytes_per_second();
  return std::max(transfer_seconds, to_seconds(response_wait));
}

void HolderProgress::record_interval(Duration duration, const std::map<uint32_t, uint64_t>& backlog_bytes) {
  for (auto& [holder_id, holder] : holders_) holder.backlog_bytes = 0;
  for (const auto& [holder_id, size_bytes] : backlog_bytes) {
    Holder& holder = holders_[holder_id];
    holder.backlog_bytes = size_bytes;
    holder.busy_duration += duration;
    holder.response_wait += duration;
  }
}

void HolderProgress::record_response(uint32_t holder_id, size_t size_bytes) {
  Holder& holder = holders_[holder_id];
  holder.received_bytes += size_bytes;
  holder.response_wait = {};
}

bool HolderProgress::is_lagging(uint32_t holder_id, uint32_t local_worker_id) const {
  const Holder& holder = holders_.at(holder_id);
  const double remaining_seconds = holder.estimate_remaining_seconds();
  if (std::min(to_seconds(holder.busy_duration), remaining_seconds) <= kMinimumGainSeconds) return false;
  double best_bytes_per_second = 0;
  for (const auto& [other_id, other] : holders_) {
    if (other_id != holder_id && other_id != local_worker_id &&
        other.received_bytes >= kMinimumSampleSizeBytes)
      best_bytes_per_second = std::max(best_bytes_per_second, other.get_bytes_per_second());
  }
  return best_bytes_per_second == 0 ||
         remaining_seconds > kLagFactor * static_cast<double>(holder.backlog_bytes) / best_bytes_per_second;
}

HolderProgress::Action HolderProgress::select_action(uint32_t holder_id, uint32_t other_holder_id,
                                                     uint64_t size_bytes, int move_count) {
  Holder& holder = holders_.at(holder_id);
  Holder other = holders_[other_holder_id];
  if (other.received_bytes < std::min(size_bytes, kMinimumSampleSizeBytes)) return Action::kMeasure;
  other.backlog_bytes += size_bytes;
  // Each further chunk will probably take as long as the overdue one.
  const uint64_t chunk_count = holder.backlog_bytes / kChunkSizeBytes;
  const double wait_seconds = to_seconds(holder.response_wait);
  const double remaining_seconds =
      std::max(holder.estimate_remaining_seconds(),
               wait_seconds > kMinimumGainSeconds ? wait_seconds * static_cast<double>(chunk_count) : 0);
  // A move repeats the transfer. The growing margin lets the read finish when the holders' speeds vary.
  const double margin = std::ldexp(1.0, move_count);
  if (remaining_seconds <= margin * (2 * other.estimate_remaining_seconds() + kMinimumGainSeconds))
    return Action::kKeep;
  holder.backlog_bytes -= std::min(holder.backlog_bytes, size_bytes);
  holders_[other_holder_id] = other;
  return Action::kMove;
}

}  // namespace lockstep::storage
