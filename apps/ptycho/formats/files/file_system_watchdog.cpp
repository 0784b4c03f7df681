#include "ptycho/formats/files/file_system_watchdog.h"

namespace lockstep::ptycho {
namespace {

constexpr double kSlowestBytesPerSecond = 20e6;
constexpr uint32_t kMaximumDoublingCount = 6;

/// The text has no duration, so that a retry does not change the scan's stored status.
Status make_timeout_error(const std::filesystem::path& directory) {
  return make_error(ErrorCode::kDeadlineExceeded, "the file system of {} does not answer",
                    directory.native());
}

}  // namespace

Result<Duration> FileSystemWatchdog::begin_call(const std::filesystem::path& directory, uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  const auto entry = directories_.find(directory);
  const Directory state = entry == directories_.end() ? Directory() : entry->second;
  if (!state.overdue_call.expired()) return make_timeout_error(directory);
  return (timeout_ + from_seconds(static_cast<double>(size_bytes) / kSlowestBytesPerSecond)) *
         (1 << std::min(state.timeout_count, kMaximumDoublingCount));
}

Status FileSystemWatchdog::end_call(const std::filesystem::path& directory, uint64_t size_bytes,
                                    const std::shared_ptr<const Call>& overdue_call) {
  const std::lock_guard lock(mutex_);
  if (overdue_call) {
    Directory& state = directories_[directory];
    state.overdue_call = overdue_call;
    ++state.timeout_count;
    return make_timeout_error(directory);
  }
  // A quick check of the directory says nothing about the time that a transfer needs.
  const auto entry = directories_.find(directory);
  if (size_bytes > 0 && entry != directories_.end() && entry->second.overdue_call.expired())
    directories_.erase(entry);
  return {};
}

}  // namespace lockstep::ptycho
