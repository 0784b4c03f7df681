#include "storage/node/disk_thread.h"

#include <pthread.h>

namespace lockstep::storage {
namespace {

// Each turn of the thread serves its queues with these shares, so none of them starves.
constexpr size_t kStreamGroupSizeBytes = size_t{32} << 20;
constexpr size_t kBlockGroupSizeBytes = size_t{4} << 20;
constexpr Duration kTaskTimeSlice = std::chrono::milliseconds(5);
/// Bounds the open files of one group.
constexpr size_t kMaximumGroupAppendCount = 256;

}  // namespace

DiskThread::DiskThread(EventLoop& loop, BlockStore store, ReportCallback on_report)
    : loop_(loop), store_(std::move(store)), on_report_(std::move(on_report)), thread_([this] {
        pthread_setname_np(pthread_self(), "storage-disk");
        process_queues();
      }) {}

DiskThread::~DiskThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  work_available_.notify_one();
  thread_.join();
}

void DiskThread::submit_append(wire::Append request, Payload payload, StatusCallback on_done) {
  std::deque<QueuedAppend>& queue = request.stream_writer_id() != 0 ? stream_appends_ : block_appends_;
  {
    const std::lock_guard lock(mutex_);
    queue.push_back({std::move(request), std::move(payload), std::move(on_done)});
  }
  work_available_.notify_one();
}

void DiskThread::submit_task(Task task, StatusCallback on_done) {
  const auto status = std::make_shared<Status>();
  submit_work([task = std::move(task), status](BlockStore& store) { *status = task(store); },
              [on_done = std::move(on_done), status] { on_done(*status); });
}

void DiskThread::submit_work(std::function<void(BlockStore&)> work, Callback on_done) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back({std::move(work), std::move(on_done)});
  }
  work_available_.notify_one();
}

void DiskThread::submit_urgent_work(std::function<void(BlockStore&)> work) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_front({std::move(work), nullptr});
  }
  work_available_.notify_one();
}

void DiskThread::submit_deletion(BlockKey key) {
  {
    const std::lock_guard lock(mutex_);
    deletions_.insert(key);
  }
  work_available_.notify_one();
}

void DiskThread::expedite_deletion(BlockKey key) {
  const std::lock_guard lock(mutex_);
  if (deletions_.erase(key) > 0) tasks_.push_back({[key](BlockStore& store) { store.delete_replica(key); }});
}

void DiskThread::cancel_deletions() {
  const std::lock_guard lock(mutex_);
  deletions_.clear();
}

DiskSpeed DiskThread::take_disk_speed() {
  const std::lock_guard lock(mutex_);
  return meter_.take_speed();
}

void DiskThread::process_queues() {
  while (true) {
    {
      std::unique_lock lock(mutex_);
      work_available_.wait(lock, [this] {
        return is_stopping_ || !stream_appends_.empty() || !block_appends_.empty() || !tasks_.empty() ||
               !deletions_.empty();
      });
      if (is_stopping_) return;
    }
    execute_append_group(stream_appends_, kStreamGroupSizeBytes);
    execute_append_group(block_appends_, kBlockGroupSizeBytes);
    execute_tasks();
    execute_deletions();
  }
}

void DiskThread::execute_append_group(std::deque<QueuedAppend>& queue, size_t maximum_size_bytes) {
  std::vector<QueuedAppend> group;
  size_t size_bytes = 0;
  {
    const std::lock_guard lock(mutex_);
    for (; !queue.empty() && size_bytes < maximum_size_bytes && group.size() < kMaximumGroupAppendCount;
         queue.pop_front()) {
      size_bytes += queue.front().payload.bytes.size();
      group.push_back(std::move(queue.front()));
    }
  }
  if (group.empty()) return;

  std::vector<PendingAppend> appends;
  for (const QueuedAppend& append : group) appends.push_back({append.request, append.payload.bytes});
  const TimePoint start_time = Clock::now();
  store_.append_group(appends);
  if (std::ranges::all_of(appends, [](const PendingAppend& append) { return append.status.ok(); })) {
    const auto needs_sync = [](const PendingAppend& append) { return append.request.needs_sync(); };
    const std::lock_guard lock(mutex_);
    meter_.record_write(size_bytes, Clock::now() - start_time, std::ranges::any_of(appends, needs_sync));
  }
  post_report(store_.take_report());

  std::vector<std::pair<StatusCallback, Status>> results;
  for (size_t index = 0; index < group.size(); ++index) {
    results.emplace_back(std::move(group[index].on_done), std::move(appends[index].status));
  }
  loop_.post([results = std::move(results)] {
    for (const auto& [on_done, status] : results) on_done(status);
  });
}

void DiskThread::execute_tasks() {
  const TimePoint deadline = Clock::now() + kTaskTimeSlice;
  do {
    std::unique_lock lock(mutex_);
    if (tasks_.empty()) break;
    QueuedTask next = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();

    next.work(store_);
    // Tasks without a callback, such as the probes of one command, share one report.
    if (!next.on_done) continue;
    post_report(store_.take_report());
    loop_.post(std::move(next.on_done));
  } while (Clock::now() < deadline);
  post_report(store_.take_report());
}

void DiskThread::execute_deletions() {
  const TimePoint deadline = Clock::now() + kTaskTimeSlice;
  for (bool may_continue = true; may_continue && Clock::now() < deadline;) {
    std::unique_lock lock(mutex_);
    if (deletions_.empty()) break;
    const BlockKey key = deletions_.extract(deletions_.begin()).value();
    may_continue = tasks_.empty();
    lock.unlock();
    store_.delete_replica(key);
  }
  post_report(store_.take_report());
}

void DiskThread::post_report(wire::WorkerStorageReport report) {
  if (report.ByteSizeLong() > 0) loop_.post([this, report = std::move(report)] { on_report_(report); });
}

}  // namespace lockstep::storage
