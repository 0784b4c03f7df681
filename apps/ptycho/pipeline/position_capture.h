// Copies the events of a live position source to a spool.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <thread>

#include "ptycho/gateway/spool.h"
#include "ptycho/positions/position_source.h"

namespace lockstep::ptycho {

struct PositionCaptureState {
  LinkHealth link_health;
  double spooled_until_time = 0;     ///< Every event that arrived earlier is in the spool.
  std::string error;                 ///< Since the latest valid position.
  TimePoint event_time;              ///< Of the latest event.
  bool is_acquisition_open = false;  ///< That event was not the end of an acquisition.
  bool has_stopped = false;
};

/// Captures in a thread of its own until it has stopped or is destroyed.
class PositionCapture {
 public:
  /// `spool` must outlive this object.
  PositionCapture(std::unique_ptr<PositionSource> source, Spool& spool);

  PositionCaptureState get_state() const;
  /// Begins to disconnect. PositionCaptureState::has_stopped follows once all events are in the spool.
  void request_stop() { is_stop_requested_ = true; }

 private:
  struct PendingRecord {
    SpoolRecordKind kind = SpoolRecordKind::kPosition;
    double arrival_time = 0;
    std::string payload;
  };

  void capture_events();
  void receive_events(PositionCaptureState& state);
  void append_pending_records(Duration timeout);

  std::unique_ptr<PositionSource> source_;
  Spool& spool_;
  std::deque<PendingRecord> pending_records_;  ///< They wait for a spool that is full or fails.
  size_t pending_size_bytes_ = 0;
  mutable std::mutex mutex_;
  PositionCaptureState state_;
  std::atomic<bool> is_stop_requested_ = false;
  std::jthread thread_;
};

}  // namespace lockstep::ptycho
