#include "ptycho/pipeline/position_capture.h"

#include "ptycho/pipeline/stored_acquisition.h"
#include "utilities/unix_time.h"

namespace lockstep::ptycho {
namespace {

constexpr Duration kTimeout = std::chrono::milliseconds(20);

Status append_event(Spool& spool, const PositionEvent& event, double time) {
  if (event.kind == PositionEventKind::kData)
    return spool
        .append_record(SpoolRecordKind::kPosition, time, to_bytes(encode_position_event(event, time)),
                       kTimeout)
        .status();
  const bool is_start = event.kind == PositionEventKind::kStart;
  return spool
      .append_record(is_start ? SpoolRecordKind::kSeriesStart : SpoolRecordKind::kSeriesEnd, time, {},
                     kTimeout)
      .status();
}

}  // namespace

PositionCapture::PositionCapture(std::unique_ptr<PositionSource> source, Spool& spool)
    : source_(std::move(source)), spool_(spool), thread_([this](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) capture_events(stop_token);
      }) {}

PositionCaptureState PositionCapture::get_state() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

void PositionCapture::capture_events(const std::stop_token& stop_token) {
  const Result<std::vector<PositionEvent>> events = source_->read_events(kTimeout);
  PositionCaptureState state{source_->is_connected(), get_unix_time(),
                             events.ok() ? get_state().error : events.status().message()};
  for (const PositionEvent& event : events.ok() ? std::span(*events) : std::span<const PositionEvent>()) {
    // A PandABox repeats its header for a connection that joins a running acquisition.
    if (event.kind == PositionEventKind::kStart && event.first_frame_index > 0) continue;
    // The spool's alarm reports a failure.
    while (!append_event(spool_, event, state.spooled_until_time).ok() && !stop_token.stop_requested())
      continue;
    if (event.kind == PositionEventKind::kData) state.error.clear();
    if (!event.end_status.ok()) state.error = event.end_status.message();
  }
  const std::lock_guard lock(mutex_);
  if (!state.error.empty() && state.error != state_.error) fmt::print(stderr, "{}\n", state.error);
  state_ = std::move(state);
}

}  // namespace lockstep::ptycho
