// Detects a disk that fails or hangs under a running worker.
#pragma once

#include "net/lifetime.h"
#include "storage/node/disk_thread.h"

namespace lockstep::storage {

/// Runs on a loop that never waits for the disk. It counts intervals, so a pause of the process is no
/// failure.
class DiskWatchdog {
 public:
  /// `on_changed` runs when the disk has failed, and when it works again.
  DiskWatchdog(EventLoop& loop, DiskThread& disk_thread, Duration probe_interval, Callback on_changed);

  const Status& get_status() const { return status_; }
  /// Whether the disk has failed and its latest probe is still unanswered.
  bool is_disk_hung() const;

 private:
  void start_probe();
  void handle_probe_result(const Status& status);
  void set_status(Status status);

  EventLoop& loop_;
  DiskThread& disk_thread_;
  const Duration probe_interval_;
  const Callback on_changed_;
  Status status_;
  int unanswered_interval_count_ = 0;
  int consecutive_error_count_ = 0;
  Timer timer_{loop_};
  Lifetime lifetime_;
};

}  // namespace lockstep::storage
