#include "ptycho/pipeline/position_capture.h"

#include "ptycho/pipeline/stored_acquisition.h"
#include "utilities/unix_time.h"

namespace lockstep::ptycho {
namespace {

constexpr Duration kTimeout = std::chrono::milliseconds(20);
constexpr size_t kMaximumPendingSizeBytes = size_t{64} << 20;

SpoolRecordKind get_marker_kind(const PositionEvent& event) {
  if (event.kind == PositionEventKind::kStart) return SpoolRecordKind::kSeriesStart;
  // The acquisition may continue on the next connection.
  return event.end_status.code() == ErrorCode::kUnavailable ? SpoolRecordKind::kInterruption
                                                            : SpoolRecordKind::kSeriesEnd;
}

}  // namespace

PositionCapture::PositionCapture(std::unique_ptr<PositionSource> source, Spool& spool)
    : source_(std::move(source)),
      spool_(spool),
      append_thread_([this](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) append_next_record();
      }),
      receive_thread_([this](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) capture_events();
      }) {}

PositionCaptureState PositionCapture::get_state() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

void PositionCapture::receive_events(PositionCaptureState& state) {
  const Result<std::vector<PositionEvent>> events = source_->read_events(kTimeout);
  const double time = get_unix_time();
  if (!events.ok()) {
    state.error = events.status().message();
    return;
  }
  for (const PositionEvent& event : *events) {
    state.event_time = Clock::now();
    state.is_acquisition_open = event.kind != PositionEventKind::kEnd;
    // A PandABox repeats its header for a connection that joins a running acquisition.
    if (event.kind == PositionEventKind::kStart && event.first_frame_index > 0) continue;
    if (event.kind == PositionEventKind::kData) {
      push_record({SpoolRecordKind::kPosition, time, encode_position_event(event, time)});
      state.error.clear();
    } else {
      push_record({get_marker_kind(event), time});
    }
    if (!event.end_status.ok()) state.error = event.end_status.message();
  }
}

void PositionCapture::push_record(PendingRecord record) {
  const std::lock_guard lock(mutex_);
  pending_size_bytes_ += sizeof(PendingRecord) + record.payload.size();
  pending_records_.push_back(std::move(record));
  record_pushed_.notify_one();
}

void PositionCapture::append_next_record() {
  std::unique_lock lock(mutex_);
  if (!record_pushed_.wait_for(lock, kTimeout, [this] { return !pending_records_.empty(); })) return;
  const PendingRecord& record = pending_records_.front();  // push_back keeps the reference valid.
  lock.unlock();
  // The spool's alarm reports a failure.
  if (!spool_.append_record(record.kind, record.arrival_time, to_bytes(record.payload), Duration()).ok())
    return std::this_thread::sleep_for(kTimeout);
  lock.lock();
  pending_size_bytes_ -= sizeof(PendingRecord) + record.payload.size();
  pending_records_.pop_front();
}

void PositionCapture::capture_events() {
  if (is_stop_requested_) source_->request_close();
  std::unique_lock lock(mutex_);
  PositionCaptureState state = state_;
  const bool has_space = pending_size_bytes_ < kMaximumPendingSizeBytes;
  lock.unlock();
  if (has_space) {
    receive_events(state);
  } else {
    std::this_thread::sleep_for(kTimeout);
  }
  lock.lock();
  state.link_health = source_->get_link_health();
  state.spooled_until_time =
      pending_records_.empty() ? get_unix_time() : pending_records_.front().arrival_time;
  state.has_stopped = source_->has_closed() && pending_records_.empty();
  if (!state.error.empty() && state.error != state_.error) fmt::print(stderr, "{}\n", state.error);
  state_ = std::move(state);
}

}  // namespace lockstep::ptycho
