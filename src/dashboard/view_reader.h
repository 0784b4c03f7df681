// Lets HTTP threads read the leader's state, at a bounded cost for the control thread.
#pragma once

#include <mutex>

#include "coordinator/core/cluster_view.h"
#include "net/event_loop.h"

namespace lockstep::dashboard {

/// Runs one query at a time on the loop's thread, and idles after each in proportion to its duration.
/// Destroy it only while the loop is not running.
class ViewReader {
 public:
  explicit ViewReader(EventLoop& loop) : loop_(loop) {}

  /// Call on the loop's thread. nullptr means that this coordinator does not lead.
  void set_view(const ClusterView* view) { view_ = view; }

  /// Call on another thread. Returns kUnavailable without a view, or if the loop does not respond. `query`
  /// may then still run, so it must capture by value.
  template <typename Value>
  Result<Value> read_view(std::function<Result<Value>(const ClusterView&)> query) {
    const auto result = std::make_shared<std::optional<Result<Value>>>();
    LOCKSTEP_RETURN_IF_ERROR(
        run_query([result, query](const ClusterView& view) { result->emplace(query(view)); }));
    return std::move(**result);
  }

 private:
  Status run_query(std::function<void(const ClusterView&)> query);

  EventLoop& loop_;
  const ClusterView* view_ = nullptr;
  std::mutex query_mutex_;
  TimePoint next_query_time_;  ///< Guarded by query_mutex_.
};

}  // namespace lockstep::dashboard
