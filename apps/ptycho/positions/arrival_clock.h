// Bounds the times at which a source sent the messages that a thread reads (journal/live-positions.md).
#pragma once

#include <cstdint>

namespace lockstep::ptycho {

/// The time of an event, in seconds since the Unix epoch. Delays in the network are not included.
struct TimeRange {
  double earliest = 0;
  double latest = 0;

  friend bool operator==(const TimeRange&, const TimeRange&) = default;
};

/// After the reading thread was paused or blocked, a message may have waited for that long, until an idle
/// socket shows that the backlog has ended. The thread must call a record_* method after each read, and
/// reads must time out within 50 ms.
class ArrivalClock {
 public:
  /// No message was sent before `start_time`. It is 0 if a failed reader may have left a backlog.
  explicit ArrivalClock(double start_time) : last_read_time_(start_time) {}

  TimeRange record_message(double now);
  void record_timeout(double now);
  /// The source has queued its messages since the previous call.
  void record_pause(double now);
  double get_backlog_seconds() const { return backlog_seconds_; }
  /// Returns whether the socket has been idle since the previous call.
  bool take_idle_flag();

 private:
  double advance_time(double now);

  double last_read_time_;
  double backlog_seconds_ = 0;
  double idle_seconds_ = 0;
  bool has_been_idle_ = true;
};

/// When the frames of one series were sent.
struct SeriesTiming {
  uint64_t first_frame_index = 0;
  uint64_t last_frame_index = 0;
  TimeRange first_frame_time;
  TimeRange last_frame_time;
  /// If false, the frames may be part of a backlog in the detector or the network.
  bool follows_idle_socket = true;

  bool has_frames() const { return first_frame_time.latest > 0; }
  void add_frame(uint64_t frame_index, ArrivalClock& clock, double now);
  /// Adds the messages of another receiver.
  void merge_timing(const SeriesTiming& other);
  /// Allows for a clock that is behind by up to `seconds`, or corrects one that is ahead by `-seconds`.
  void add_clock_error(double seconds);

  friend bool operator==(const SeriesTiming&, const SeriesTiming&) = default;
};

}  // namespace lockstep::ptycho
