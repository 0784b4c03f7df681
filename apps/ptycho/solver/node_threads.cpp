#include "ptycho/solver/node_threads.h"

#include <atomic>
#include <future>
#include <vector>

#include "lockstep/types.h"

namespace lockstep::ptycho {

Status run_on_threads(size_t item_count, size_t thread_count, const std::function<Status(size_t)>& function) {
  // On a starved machine, the wait for a new thread can take far longer than this.
  constexpr Duration kSerialDuration = std::chrono::milliseconds(2);
  std::atomic<size_t> next_index = 0;
  const auto run_items = [&](TimePoint deadline) -> Status {
    for (size_t index = 0; Clock::now() < deadline && (index = next_index++) < item_count;)
      LOCKSTEP_RETURN_IF_ERROR(function(index));
    return {};
  };
  LOCKSTEP_RETURN_IF_ERROR(run_items(Clock::now() + kSerialDuration));
  std::vector<std::future<Status>> helpers;
  while (helpers.size() + 1 < thread_count && next_index < item_count)
    helpers.push_back(std::async(std::launch::async, run_items, TimePoint::max()));
  LOCKSTEP_RETURN_IF_ERROR(run_items(TimePoint::max()));
  for (std::future<Status>& helper : helpers) LOCKSTEP_RETURN_IF_ERROR(helper.get());
  return {};
}

}  // namespace lockstep::ptycho
