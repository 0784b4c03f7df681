// Runs a BlockStore on its own thread, with group commit and precedence for stream appends.
#pragma once

#include <condition_variable>
#include <deque>
#include <set>
#include <thread>

#include "net/event_loop.h"
#include "storage/format/payload.h"
#include "storage/node/block_store.h"
#include "storage/node/disk_meter.h"

namespace lockstep::storage {

using StatusCallback = std::function<void(Status)>;

/// Thread-safe. Callbacks run on `loop`, each after the report of the changes that its request caused.
class DiskThread {
 public:
  using Task = std::function<Status(BlockStore&)>;
  using ReportCallback = std::function<void(const wire::WorkerStorageReport&)>;

  DiskThread(EventLoop& loop, BlockStore store, ReportCallback on_report);
  /// Drops the requests that have not started.
  ~DiskThread();

  void submit_append(wire::Append request, Payload payload, StatusCallback on_done);
  /// Tasks run in order among themselves, but not relative to appends.
  void submit_task(Task task, StatusCallback on_done);
  /// Submits a task that cannot fail.
  void submit_work(std::function<void(BlockStore&)> work, Callback on_done = nullptr);
  /// Like submit_work, but overtakes the waiting tasks.
  void submit_urgent_work(std::function<void(BlockStore&)> work);
  /// Deletions give way to tasks, so that a long list of them delays no launch.
  void submit_deletion(BlockKey key);
  /// Makes a waiting deletion of `key` precede all later tasks.
  void expedite_deletion(BlockKey key);
  void cancel_deletions();

  DiskSpeed take_disk_speed();

 private:
  struct QueuedAppend {
    wire::Append request;
    Payload payload;
    StatusCallback on_done;
  };

  struct QueuedTask {
    std::function<void(BlockStore&)> work;
    Callback on_done;
  };

  void process_queues();
  void execute_append_group(std::deque<QueuedAppend>& queue, size_t maximum_size_bytes);
  void execute_tasks();
  void execute_deletions();
  void post_report(wire::WorkerStorageReport report);

  EventLoop& loop_;
  BlockStore store_;
  ReportCallback on_report_;
  std::mutex mutex_;
  std::condition_variable work_available_;
  std::deque<QueuedAppend> stream_appends_;
  std::deque<QueuedAppend> block_appends_;
  std::deque<QueuedTask> tasks_;
  std::set<BlockKey> deletions_;
  DiskMeter meter_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace lockstep::storage
