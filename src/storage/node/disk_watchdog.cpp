#include "storage/node/disk_watchdog.h"

#include "common/log.h"
#include "storage/transfer/guarded_callback.h"

namespace lockstep::storage {
namespace {

constexpr int kUnansweredIntervalLimit = 4;
constexpr int kConsecutiveErrorLimit = 2;

}  // namespace

DiskWatchdog::DiskWatchdog(EventLoop& loop, DiskThread& disk_thread, Duration probe_interval,
                           Callback on_changed)
    : loop_(loop),
      disk_thread_(disk_thread),
      probe_interval_(probe_interval),
      on_changed_(std::move(on_changed)) {
  timer_.start_periodic(probe_interval_, [this] {
    const int interval_count = unanswered_interval_count_++;
    if (interval_count == 0) start_probe();
    if (interval_count != kUnansweredIntervalLimit) return;
    set_status(make_error(ErrorCode::kDeadlineExceeded, "it has not answered for {:g} s",
                          to_seconds(kUnansweredIntervalLimit * probe_interval_)));
  });
}

bool DiskWatchdog::is_disk_hung() const { return unanswered_interval_count_ > kUnansweredIntervalLimit; }

void DiskWatchdog::start_probe() {
  auto on_result = guard_callback(lifetime_, [this](const Status& status) { handle_probe_result(status); });
  disk_thread_.submit_urgent_work([&loop = loop_, on_result](BlockStore& store) {
    loop.post([on_result, status = store.probe_disk()] { on_result(status); });
  });
}

void DiskWatchdog::handle_probe_result(const Status& status) {
  unanswered_interval_count_ = 0;
  // A lack of space or of descriptors says nothing about the stored replicas.
  const bool has_failed = !status.ok() && status.code() != ErrorCode::kResourceExhausted;
  consecutive_error_count_ = has_failed ? consecutive_error_count_ + 1 : 0;
  if (!has_failed) set_status({});
  if (consecutive_error_count_ >= kConsecutiveErrorLimit) set_status(status);
}

void DiskWatchdog::set_status(Status status) {
  if (status.ok() == status_.ok()) return;
  status_ = std::move(status);
  if (status_.ok()) {
    log_info("disk works again");
  } else {
    log_error("disk failed: reason={:?}", status_.message());
    disk_thread_.submit_urgent_work([](BlockStore& store) { store.reset_verification(); });
  }
  on_changed_();
}

}  // namespace lockstep::storage
