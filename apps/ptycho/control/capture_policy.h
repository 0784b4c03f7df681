// Decides whether a gateway reads its socket.
#pragma once

#include <algorithm>

namespace lockstep::ptycho {

struct CaptureEvidence {
  double elapsed_seconds = 0;        ///< Since the previous evidence.
  bool is_registered = false;        ///< The other gateways of the socket can have learned its address.
  bool has_heard_primary = false;    ///< A primary can receive and keep all messages.
  bool has_heard_successor = false;  ///< Another gateway, which will stay, gets the socket's messages.
  bool is_leaving = false;           ///< It must hand its socket over.
  bool must_stop = false;            ///< It must stop even without a successor.
  bool has_connection = false;       ///< It has not yet closed its connection for a successor.
  bool has_spool_failed = false;     ///< It cannot keep the messages that it takes from a successor.
};

class CapturePolicy {
 public:
  /// `has_taken_over` is for a standby whose previous process was capturing.
  explicit CapturePolicy(bool is_standby, bool has_taken_over = false)
      : is_standby_(is_standby), takeover_delay_seconds_(has_taken_over ? 0 : kFirstTakeoverSeconds) {}

  bool should_capture() const { return should_capture_; }
  bool has_successor() const { return successor_lifetime_seconds_ > 0; }

  void handle_evidence(const CaptureEvidence& evidence) {
    // A longer interval means that this gateway was paused, perhaps together with the primary.
    if (evidence.is_registered)
      takeover_delay_seconds_ -= std::min(evidence.elapsed_seconds, kMaximumIntervalSeconds);
    if (evidence.has_heard_primary) takeover_delay_seconds_ = kTakeoverSeconds;
    successor_lifetime_seconds_ -= evidence.elapsed_seconds;
    if (evidence.has_heard_successor) successor_lifetime_seconds_ = kTakeoverSeconds;
    if (evidence.must_stop) {
      should_capture_ = false;
    } else if (evidence.is_leaving) {
      should_capture_ = (should_capture_ || evidence.has_connection) && !has_successor();
    } else {
      should_capture_ =
          (!is_standby_ || takeover_delay_seconds_ <= 0) && !(evidence.has_spool_failed && has_successor());
    }
  }

 private:
  static constexpr double kTakeoverSeconds = 0.5;
  /// The primary may start later than its standby.
  static constexpr double kFirstTakeoverSeconds = 3;
  static constexpr double kMaximumIntervalSeconds = 0.05;

  bool is_standby_;
  bool should_capture_ = false;
  double takeover_delay_seconds_;
  double successor_lifetime_seconds_ = 0;
};

}  // namespace lockstep::ptycho
