// Gives calls on a user's file system a deadline, which the system calls themselves lack.
#pragma once

#include <filesystem>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep::ptycho {

/// Thread-safe.
class FileSystemWatchdog {
 public:
  explicit FileSystemWatchdog(Duration timeout = std::chrono::seconds(10)) : timeout_(timeout) {}

  /// Returns the Result of `function`, which transfers about `size_bytes` in `directory`, or
  /// kDeadlineExceeded. The function then continues on its own thread, so it must own its data. Until it has
  /// returned, further calls for that directory fail at once. The next call has twice the time, so that a
  /// slow one completes.
  template <typename Function>
  std::invoke_result_t<Function> run_function(const std::filesystem::path& directory, uint64_t size_bytes,
                                              Function function) {
    LOCKSTEP_ASSIGN_OR_RETURN(const Duration timeout, begin_call(directory, size_bytes));
    auto task = std::make_shared<std::packaged_task<std::invoke_result_t<Function>()>>(std::move(function));
    auto result = task->get_future();
    const auto call = std::make_shared<Call>();
    std::thread([task, call]() mutable { (*std::exchange(task, nullptr))(); }).detach();
    const bool has_returned = result.wait_for(timeout) == std::future_status::ready;
    LOCKSTEP_RETURN_IF_ERROR(end_call(directory, size_bytes, has_returned ? nullptr : call));
    return result.get();
  }

 private:
  /// It exists while its thread runs.
  struct Call {};

  struct Directory {
    std::weak_ptr<const Call> overdue_call;
    uint32_t timeout_count = 0;  ///< Of the transfers since the last one that completed.
  };

  /// Returns the timeout.
  Result<Duration> begin_call(const std::filesystem::path& directory, uint64_t size_bytes);
  Status end_call(const std::filesystem::path& directory, uint64_t size_bytes,
                  const std::shared_ptr<const Call>& overdue_call);

  const Duration timeout_;
  std::mutex mutex_;
  std::map<std::filesystem::path, Directory> directories_;  ///< Those with a timeout.
};

}  // namespace lockstep::ptycho
