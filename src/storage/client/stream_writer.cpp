#include "storage/client/stream_writer.h"

#include <atomic>
#include <condition_variable>

#include "common/log.h"
#include "common/process_bound.h"
#include "common/random.h"
#include "common/record_format.h"
#include "storage/client/segment_writer.h"

namespace lockstep::storage {

struct StreamWriterSet::Member {
  std::string stream_name;
  std::string writer_name;
  std::atomic<bool> is_obsolete = false;
  std::mutex mutex;  ///< Guards `close_writer`, and is held during its call.
  /// Returns the writer's unreported loss of records. The writer's destructor replaces it.
  std::function<Status()> close_writer;
};

namespace {

/// Each batch costs one sync on each replica. A batch is sent at this size, at this age, or by flush.
constexpr size_t kBatchSizeBytes = size_t{1} << 20;
constexpr Duration kBatchDelay = std::chrono::milliseconds(50);
constexpr size_t kMaximumSegmentSizeBytes = size_t{1} << 30;

/// What the loop's thread publishes to the caller's.
struct WriterProgress {
  uint64_t acknowledged_sequence_number = 0;
  uint64_t synced_size_bytes = 0;
  bool has_opened = false;
  bool is_closed = false;
  Status status;
};

class BatchingWriter final : public StreamWriter, public ProcessBound<BatchingWriter> {
 public:
  BatchingWriter(ClientSession& session, std::shared_ptr<StreamWriterSet::Member> member,
                 const StreamWriterOptions& options)
      : session_(session),
        member_(std::move(member)),
        maximum_unacknowledged_bytes_(options.maximum_unacknowledged_bytes),
        batch_size_bytes_(
            std::min({kBatchSizeBytes, options.segment_size_bytes, maximum_unacknowledged_bytes_ / 4})),
        next_sequence_number_(options.first_sequence_number) {
    member_->close_writer = [this] { return close_before_seal(); };
    run_on_loop(session.get_loop(), [&] {
      driver_.emplace(
          session.get_loop(),
          SegmentWriter(member_->stream_name, options, generate_random_id(),
                        std::bind_front(&PeerPool::get_silence, &session.get_context().peers), Clock::now()));
      driver_->poll_timer.start_periodic(kStallCheckInterval, [this] { poll_writer(); });
      poll_writer();
    });
  }

  ~BatchingWriter() override {
    const std::lock_guard member_lock(member_->mutex);
    const Status loss = flush_remaining_records();
    if (!loss.ok()) log_warning("stream records lost: reason={:?}", loss.message());
    member_->is_obsolete = loss.ok();
    member_->close_writer = [loss, &is_obsolete = member_->is_obsolete] {
      return is_obsolete.exchange(true) ? Status() : loss;
    };
    // Callbacks run in order, so this follows those that the other functions have posted.
    run_on_loop(session_.get_loop(), [this] { driver_.reset(); });
  }

  Status wait_until_open() {
    std::unique_lock lock(mutex_);
    return wait_until(lock, [&] { return progress_.has_opened; });
  }

  Result<uint64_t> append_record(ByteSpan record) override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    LOCKSTEP_RETURN_IF_ERROR(check_record_size(record.size()));
    const size_t size_bytes = kRecordHeaderSizeBytes + record.size();
    std::unique_lock lock(mutex_);
    if (!progress_.status.ok()) return returned_error_ = progress_.status;
    const auto has_room = [&] {
      const uint64_t unacknowledged_bytes = appended_size_bytes_ - progress_.synced_size_bytes;
      return unacknowledged_bytes == 0 || unacknowledged_bytes + size_bytes <= maximum_unacknowledged_bytes_;
    };
    if (open_batch_.size() + size_bytes > batch_size_bytes_) submit_batch();
    LOCKSTEP_RETURN_IF_ERROR(wait_until(lock, has_room));
    LOCKSTEP_RETURN_IF_ERROR(close_reason_);

    if (open_batch_.empty()) begin_batch(size_bytes);
    lockstep::append_record(open_batch_, record);
    ++open_record_count_;
    appended_size_bytes_ += size_bytes;
    if (open_batch_.size() >= batch_size_bytes_) submit_batch();
    return next_sequence_number_++;
  }

  uint64_t get_acknowledged_sequence_number() const override {
    const std::lock_guard lock(mutex_);
    if (!is_flushed()) awaited_sequence_number_ = progress_.acknowledged_sequence_number + 1;
    return progress_.acknowledged_sequence_number;
  }

  Status flush() override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    std::unique_lock lock(mutex_);
    LOCKSTEP_RETURN_IF_ERROR(returned_error_);
    request_flush();
    return wait_until(lock, [&] { return is_flushed(); });
  }

  void end_segment() override {
    const std::lock_guard lock(mutex_);
    submit_batch();
    session_.get_loop().post([this, sequence_number = next_sequence_number_] {
      driver_->writer.request_segment_end(sequence_number);
      poll_writer();
    });
  }

  Status close() override {
    LOCKSTEP_RETURN_IF_ERROR(check_process());
    std::unique_lock lock(mutex_);
    LOCKSTEP_RETURN_IF_ERROR(returned_error_);
    request_close(make_error(ErrorCode::kFailedPrecondition, "the stream writer is closed"));
    return wait_until(lock, [&] {
      // Whoever sealed the stream or replaced this writer has also sealed this writer's last segment.
      return progress_.is_closed ||
             (is_flushed() && progress_.status.code() == ErrorCode::kFailedPrecondition);
    });
  }

  void abandon() override {
    const std::lock_guard lock(mutex_);
    if (progress_.status.ok())
      progress_.status = make_error(ErrorCode::kCancelled, "the stream writer was abandoned");
    returned_error_ = progress_.status;
    progress_changed_.notify_all();
  }

 private:
  /// The state that belongs to the loop's thread.
  struct Driver {
    Driver(EventLoop& loop, SegmentWriter segment_writer)
        : writer(std::move(segment_writer)), poll_timer(loop), batch_timer(loop) {}

    SegmentWriter writer;
    Timer poll_timer;
    Timer batch_timer;
    bool is_poll_scheduled = false;
    Lifetime lifetime;
  };

  bool is_flushed() const { return progress_.acknowledged_sequence_number == next_sequence_number_; }

  /// Requires the lock.
  void request_flush() {
    submit_batch();
    awaited_sequence_number_ = next_sequence_number_;
    session_.get_loop().post([this] { poll_writer(); });
  }

  /// Requires the lock.
  void request_close(Status reason) {
    if (!close_reason_.ok()) return;
    submit_batch();
    close_reason_ = std::move(reason);
    session_.get_loop().post([this] {
      driver_->writer.request_close();
      poll_writer();
    });
  }

  /// Requires the lock. Returns an error if appended records are not durable and the caller cannot know it.
  Status take_unreported_loss() {
    if (is_flushed() || !std::exchange(returned_error_, progress_.status).ok()) return {};
    return progress_.status.with_context(
        fmt::format("{} records that were appended to stream '{}' may be lost",
                    next_sequence_number_ - progress_.acknowledged_sequence_number, member_->stream_name));
  }

  Status flush_remaining_records() {
    std::unique_lock lock(mutex_);
    request_flush();
    progress_changed_.wait(lock, [&] { return is_flushed() || !progress_.status.ok(); });
    return take_unreported_loss();
  }

  Status close_before_seal() {
    std::unique_lock lock(mutex_);
    request_close(make_error(ErrorCode::kFailedPrecondition, "stream '{}' is sealed", member_->stream_name));
    progress_changed_.wait(lock, [&] { return progress_.is_closed || !progress_.status.ok(); });
    return take_unreported_loss();
  }

  template <typename Condition>
  Status wait_until(std::unique_lock<std::mutex>& lock, const Condition& condition) {
    progress_changed_.wait(lock, [&] { return condition() || !progress_.status.ok(); });
    return condition() ? Status() : returned_error_ = progress_.status;
  }

  /// Requires the lock.
  void begin_batch(size_t first_size_bytes) {
    open_batch_.reserve(std::max(batch_size_bytes_, first_size_bytes));
    if (std::exchange(is_batch_timer_started_, true)) return;
    session_.get_loop().post([this] {
      driver_->batch_timer.start(kBatchDelay, [this] {
        const std::lock_guard lock(mutex_);
        is_batch_timer_started_ = false;
        submit_batch();
      });
    });
  }

  /// Requires the lock, which also orders the batches of the two threads.
  void submit_batch() {
    if (open_batch_.empty()) return;
    if (open_batch_.size() < open_batch_.capacity() / 4) open_batch_.shrink_to_fit();
    RecordBatch batch{make_payload(std::exchange(open_batch_, {})), std::exchange(open_record_count_, 0)};
    session_.get_loop().post(guard_callback(driver_->lifetime, [this, batch = std::move(batch)] {
      driver_->writer.add_batch(batch);
      poll_writer();
    }));
  }

  /// Polls once after all results of this loop turn.
  void schedule_poll() {
    if (std::exchange(driver_->is_poll_scheduled, true)) return;
    session_.get_loop().post(guard_callback(driver_->lifetime, [this] {
      driver_->is_poll_scheduled = false;
      poll_writer();
    }));
  }

  void poll_writer() {
    std::unique_lock lock(mutex_);
    if (!progress_.status.ok()) return;
    driver_->writer.request_acknowledgement(awaited_sequence_number_);
    lock.unlock();
    WriterEffects effects = driver_->writer.poll_effects(Clock::now());
    for (WriterEffects::Append& append : effects.appends) send_append(std::move(append));
    avoid_slow_workers(effects);
    if (effects.request) {
      session_.send_request(*effects.request, guard_callback(driver_->lifetime, [this](const auto& response) {
        if (response.ok()) prepare_connections(response->assignment());
        driver_->writer.handle_response(response);
        schedule_poll();
      }));
    }
    const SegmentWriter& writer = driver_->writer;
    lock.lock();
    if (!progress_.status.ok()) return;
    progress_ = {writer.get_acknowledged_sequence_number(), writer.get_synced_size_bytes(),
                 writer.has_opened(), writer.is_closed(), writer.get_status()};
    progress_changed_.notify_all();
  }

  /// Shares the knowledge of slow workers with the client's other writers, including later ones.
  void avoid_slow_workers(WriterEffects& effects) {
    SlowWorkerSet& slow_workers = session_.get_context().slow_targets;
    for (const uint32_t worker_id : effects.lagging_worker_ids)
      slow_workers.add_worker(worker_id, Clock::now());
    if (!effects.request) return;
    auto& avoided_ids = *(effects.request->has_open_writer()
                              ? effects.request->mutable_open_writer()->mutable_avoided_worker_ids()
                              : effects.request->mutable_update_writer()->mutable_avoided_worker_ids());
    for (const uint32_t worker_id : slow_workers.list_workers(Clock::now())) avoided_ids.Add(worker_id);
  }

  /// A spare segment then starts without the round trips of a new connection.
  void prepare_connections(const wire::WriterAssignment& assignment) {
    for (const wire::OpenSegment& segment : assignment.segments()) {
      for (const wire::SegmentReplica& replica : segment.replicas()) {
        session_.get_context().peers.prepare_connection(replica.address());
      }
    }
  }

  void send_append(WriterEffects::Append append) {
    TransferCall call{.payload = std::move(append.payload)};
    *call.request.mutable_append() = std::move(append.request);
    call.on_result =
        guard_callback(driver_->lifetime, [this, tag = append.tag](const TransferResult& result) {
          driver_->writer.handle_append_result(tag, result.status);
          schedule_poll();
        });
    call.is_obsolete = [this, observer = driver_->lifetime.observe(), index = append.tag.segment_index] {
      return observer.expired() || !driver_->writer.is_segment_active(index);
    };
    session_.get_context().peers.start_call(append.address, std::move(call));
  }

  ClientSession& session_;
  const std::shared_ptr<StreamWriterSet::Member> member_;
  const size_t maximum_unacknowledged_bytes_;
  const size_t batch_size_bytes_;
  std::optional<Driver> driver_;

  mutable std::mutex mutex_;  ///< Guards the members below.
  uint64_t next_sequence_number_;
  uint64_t appended_size_bytes_ = 0;
  Status close_reason_;  ///< The error of further appends.
  Status returned_error_;
  std::condition_variable progress_changed_;
  WriterProgress progress_;
  /// An early acknowledgement costs an etcd transaction, so only a caller that asks for one gets it.
  mutable uint64_t awaited_sequence_number_ = 0;
  std::string open_batch_;
  uint64_t open_record_count_ = 0;
  bool is_batch_timer_started_ = false;
};

Status check_options(const StreamWriterOptions& options) {
  if (options.segment_size_bytes == 0 || options.segment_size_bytes > kMaximumSegmentSizeBytes) {
    return make_error(ErrorCode::kInvalidArgument, "segment_size_bytes is {}, but must be between 1 and {}",
                      options.segment_size_bytes, kMaximumSegmentSizeBytes);
  }
  if (options.segment_duration <= Duration() || options.timeout <= Duration()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "segment_duration ({:g} s) and timeout ({:g} s) must be positive",
                      to_seconds(options.segment_duration), to_seconds(options.timeout));
  }
  if (options.first_sequence_number > INT64_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "first_sequence_number {} exceeds the limit of {}",
                      options.first_sequence_number, INT64_MAX);
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<StreamWriter>> StreamWriterSet::open_writer(ClientSession& session,
                                                                   std::string_view stream_name,
                                                                   StreamWriterOptions options) {
  LOCKSTEP_RETURN_IF_ERROR(check_options(options));
  if (options.writer_name.empty()) options.writer_name = fmt::format("{:016x}", generate_random_id());
  const auto member = std::make_shared<Member>();
  member->stream_name = stream_name;
  member->writer_name = options.writer_name;
  auto writer = std::make_unique<BatchingWriter>(session, member, options);
  LOCKSTEP_RETURN_IF_ERROR(writer->wait_until_open());
  const std::lock_guard lock(mutex_);
  // A replacement is responsible for the unacknowledged records of its predecessor.
  std::erase_if(members_, [&](const auto& other) {
    return other->is_obsolete ||
           (other->stream_name == stream_name && other->writer_name == options.writer_name);
  });
  members_.push_back(member);
  return writer;
}

Status StreamWriterSet::close_writers(std::string_view stream_name) {
  std::unique_lock lock(mutex_);
  const std::vector<std::shared_ptr<Member>> members = members_;
  lock.unlock();
  for (const std::shared_ptr<Member>& member : members) {
    if (member->stream_name != stream_name || member->is_obsolete) continue;
    const std::lock_guard member_lock(member->mutex);
    LOCKSTEP_RETURN_IF_ERROR(member->close_writer());
  }
  return {};
}

}  // namespace lockstep::storage
