// When a detector connection sends a heartbeat and when it closes (docs/formats/detector-connection.md).
// It performs no I/O.
#pragma once

#include <optional>

#include "lockstep/types.h"

namespace lockstep::ptycho {

/// A PUSH socket closes the connection of a gateway that has been silent for this time.
inline constexpr Duration kHeartbeatTimeToLive = std::chrono::milliseconds(1300);

/// `is_caught_up` means that the gateway has just read everything that had arrived, ending with a whole
/// message.
class ConnectionPolicy {
 public:
  ConnectionPolicy(bool subscribes, bool supports_heartbeats, TimePoint now)
      : subscribes_(subscribes), sends_heartbeats_(supports_heartbeats && !subscribes), message_time_(now) {}

  bool sends_heartbeats() const { return sends_heartbeats_; }
  /// Returns whether the latest PING has started the sender's time to live.
  bool has_time_to_live() const { return ping_time_.has_value(); }
  void record_message(TimePoint now);
  /// Returns the time to live of a PING that is due now.
  std::optional<Duration> take_due_ping(bool is_caught_up, TimePoint now);
  /// Returns whether a connection that has to close by about `deadline` should close now.
  bool should_close(bool is_caught_up, TimePoint deadline, TimePoint now) const;

 private:
  bool subscribes_;
  bool sends_heartbeats_;
  std::optional<TimePoint> ping_time_;  ///< Set while the sender's time to live is running.
  TimePoint message_time_;
  Duration message_interval_{};  ///< Between the last two messages.
};

}  // namespace lockstep::ptycho
