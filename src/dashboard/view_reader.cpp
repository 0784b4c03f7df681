#include "dashboard/view_reader.h"

#include <future>
#include <thread>

namespace lockstep::dashboard {
namespace {

// Queries take at most 2% of the control thread's time, whatever the number of viewers.
constexpr int kIdleToQueryDurationRatio = 49;
// A query that was preempted or paused must not suspend the dashboard.
constexpr Duration kMaximumIdleDuration = std::chrono::milliseconds(500);
constexpr Duration kQueryTimeout = std::chrono::seconds(1);

}  // namespace

Status ViewReader::run_query(std::function<void(const ClusterView&)> query) {
  const std::scoped_lock lock(query_mutex_);
  std::this_thread::sleep_until(next_query_time_);
  const auto promise = std::make_shared<std::promise<std::optional<Duration>>>();
  std::future<std::optional<Duration>> future = promise->get_future();
  loop_.post([this, promise, query = std::move(query)] {
    if (view_ == nullptr) return promise->set_value(std::nullopt);
    const TimePoint start_time = Clock::now();
    query(*view_);
    promise->set_value(Clock::now() - start_time);
  });
  if (future.wait_for(kQueryTimeout) != std::future_status::ready) {
    return make_error(ErrorCode::kUnavailable, "the coordinator is busy");
  }
  const std::optional<Duration> query_duration = future.get();
  if (!query_duration) return make_error(ErrorCode::kUnavailable, "this coordinator is not the leader");
  next_query_time_ =
      Clock::now() + std::min(*query_duration * kIdleToQueryDurationRatio, kMaximumIdleDuration);
  return {};
}

}  // namespace lockstep::dashboard
