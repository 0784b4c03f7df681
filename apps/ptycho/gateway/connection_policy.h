// When a detector connection sends a heartbeat and when it closes (docs/formats/detector-connection.md).
// It performs no I/O.
#pragma once

#include <optional>
#include <utility>

#include "lockstep/types.h"

namespace lockstep::ptycho {

/// A detector's PUSH socket closes the connection of a gateway that has been silent for this time, and
/// discards its queue. libzmq also does so after a pause of this length of its own process.
inline constexpr Duration kDetectorTimeToLive = std::chrono::seconds(10);
/// The same for a position source, to which a successor has only one connection.
inline constexpr Duration kPositionSourceTimeToLive = std::chrono::milliseconds(1300);

/// When a sender's latest messages arrived.
struct MessageTimes {
  TimePoint latest_time;
  Duration interval{};  ///< Between the last two.

  void record_message(TimePoint now) { interval = now - std::exchange(latest_time, now); }
};

/// `is_caught_up` means that the gateway has just read everything that had arrived, ending with a whole
/// message.
class ConnectionPolicy {
 public:
  /// A `time_to_live` of 0 disables heartbeats.
  ConnectionPolicy(bool subscribes, Duration time_to_live, TimePoint now)
      : subscribes_(subscribes), time_to_live_(subscribes ? Duration() : time_to_live), message_times_{now} {}

  bool sends_heartbeats() const { return time_to_live_ > Duration(); }
  Duration get_time_to_live() const { return time_to_live_; }
  /// Returns whether the latest PING has started the sender's time to live.
  bool has_time_to_live() const { return ping_time_.has_value(); }
  void record_message(TimePoint now) { message_times_.record_message(now); }
  /// States that the sender owes a PONG. Its process may be paused, and then sends a burst when it resumes,
  /// so this time does not count as a pause of the detector.
  void record_overdue_answer(TimePoint now) { overdue_time_ = now; }
  /// Takes the times of all connections to the sender, of which this one gets only a share.
  void merge_message_times(const MessageTimes& times);
  /// Returns the time to live of a PING that is due now.
  std::optional<Duration> take_due_ping(bool is_caught_up, TimePoint now);
  /// Returns whether a connection that has to close by about `deadline` should close now.
  bool should_close(bool is_caught_up, TimePoint deadline, TimePoint now) const;

 private:
  bool subscribes_;
  Duration time_to_live_;
  std::optional<TimePoint> ping_time_;  ///< Set while the sender's time to live is running.
  MessageTimes message_times_;
  TimePoint overdue_time_;
};

}  // namespace lockstep::ptycho
