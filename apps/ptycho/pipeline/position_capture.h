// Copies the events of a live position source to a spool.
#pragma once

#include <atomic>
#include <condition_variable>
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

/// Captures until it has stopped or is destroyed. One thread receives and another appends, so that a stalled
/// disk does not change the arrival times, by which positions are paired.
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
  void push_record(PendingRecord record);
  void append_next_record();

  std::unique_ptr<PositionSource> source_;
  Spool& spool_;
  std::atomic<bool> is_stop_requested_ = false;
  std::condition_variable record_pushed_;

  mutable std::mutex mutex_;                   ///< Guards the next three.
  std::deque<PendingRecord> pending_records_;  ///< A record stays until it is in the spool.
  size_t pending_size_bytes_ = 0;
  PositionCaptureState state_;

  std::jthread append_thread_;
  std::jthread receive_thread_;
};

}  // namespace lockstep::ptycho
