// Copies the events of a live position source to a spool.
#pragma once

#include <mutex>
#include <thread>

#include "ptycho/gateway/spool.h"
#include "ptycho/positions/position_source.h"

namespace lockstep::ptycho {

struct PositionCaptureState {
  bool is_connected = false;
  double spooled_until_time = 0;  ///< Every event that arrived earlier is in the spool.
  std::string error;              ///< Since the latest valid position.
};

/// Captures in a thread of its own until it is destroyed.
class PositionCapture {
 public:
  /// `spool` must outlive this object.
  PositionCapture(std::unique_ptr<PositionSource> source, Spool& spool);

  PositionCaptureState get_state() const;

 private:
  void capture_events(const std::stop_token& stop_token);

  std::unique_ptr<PositionSource> source_;
  Spool& spool_;
  mutable std::mutex mutex_;
  PositionCaptureState state_;
  std::jthread thread_;
};

}  // namespace lockstep::ptycho
