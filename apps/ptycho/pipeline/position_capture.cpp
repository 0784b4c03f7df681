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
    : source_(std::move(source)), spool_(spool), thread_([this](const std::stop_token& stop_token) {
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
      pending_records_.push_back({SpoolRecordKind::kPosition, time, encode_position_event(event, time)});
      state.error.clear();
    } else {
      pending_records_.push_back({get_marker_kind(event), time});
    }
    pending_size_bytes_ += sizeof(PendingRecord) + pending_records_.back().payload.size();
    if (!event.end_status.ok()) state.error = event.end_status.message();
  }
}

void PositionCapture::append_pending_records(Duration timeout) {
  for (; !pending_records_.empty(); pending_records_.pop_front()) {
    const PendingRecord& record = pending_records_.front();
    // The spool's alarm reports a failure.
    if (!spool_.append_record(record.kind, record.arrival_time, to_bytes(record.payload), timeout).ok())
      return;
    pending_size_bytes_ -= sizeof(PendingRecord) + record.payload.size();
  }
}

void PositionCapture::capture_events() {
  if (is_stop_requested_) source_->request_close();
  PositionCaptureState state = get_state();
  const bool has_space = pending_size_bytes_ < kMaximumPendingSizeBytes;
  if (has_space) receive_events(state);
  append_pending_records(has_space ? Duration() : kTimeout);
  state.link_health = source_->get_link_health();
  state.spooled_until_time =
      pending_records_.empty() ? get_unix_time() : pending_records_.front().arrival_time;
  state.has_stopped = source_->has_closed() && pending_records_.empty();
  const std::lock_guard lock(mutex_);
  if (!state.error.empty() && state.error != state_.error) fmt::print(stderr, "{}\n", state.error);
  state_ = std::move(state);
}

}  // namespace lockstep::ptycho
