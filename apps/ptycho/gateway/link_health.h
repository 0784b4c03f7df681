// A gateway's evidence that it can receive from a detector or a position source
// (docs/formats/detector-connection.md). It performs no I/O.
#pragma once

#include <optional>

#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep::ptycho {

/// Measures how long a connection's peer has owed an answer. Only time in reads counts, so a gateway that was
/// paused or busy does not blame its link.
class SilenceMeter {
 public:
  /// Records a read that waited for at most `timeout`. `is_answer_due` means that it returned nothing,
  /// although the peer must send.
  void record_read(bool has_received_bytes, bool is_answer_due, Duration timeout) {
    silence_ = is_answer_due ? silence_ + timeout : Duration();
    outage_duration_ += timeout;
    // The sender's TCP doubles its retransmission interval, so it can stay silent for as long again as the
    // link has failed, even while it answers keepalive probes.
    if (silence_ >= kAnswerTimeout) backoff_end_ = 2 * (outage_duration_ + kOutageDetectionDelay);
    if (has_received_bytes || (!is_answer_due && outage_duration_ >= backoff_end_))
      outage_duration_ = backoff_end_ = Duration();
  }
  Duration get_silence() const { return silence_; }
  Status check_responsiveness() const {
    if (backoff_end_ == Duration()) return {};
    if (silence_ < kAnswerTimeout)
      return {ErrorCode::kUnavailable, "no message has arrived since the link failed"};
    return {ErrorCode::kUnavailable, "the sender does not answer"};
  }

 private:
  static constexpr Duration kAnswerTimeout = std::chrono::milliseconds(400);
  /// The keepalive interval and TCP's first retransmission interval.
  static constexpr Duration kOutageDetectionDelay = std::chrono::milliseconds(1200);

  Duration silence_{};
  Duration outage_duration_{};  ///< Since an answer first became due.
  Duration backoff_end_{};  ///< The `outage_duration_` by which the sender has retransmitted, or 0 without a
                            ///< failure.
};

class LinkHealth {
 public:
  /// Takes success for a connection that answers, and otherwise the error of an attempt or a connection.
  /// kNotFound is an answer from a host that has closed its socket.
  void record_status(Status status, TimePoint now) {
    if (status.code() != ErrorCode::kNotFound) has_link_failed_ = !status.ok();
    status_ = std::move(status);
    status_time_ = now;
  }

  bool is_connected() const { return status_time_ && status_.ok(); }
  /// Returns whether the sender has no open socket, so that no other gateway could connect either.
  /// After a failure of the link, a refusal may come from a firewall instead.
  bool is_sender_closed(TimePoint now) const {
    return status_time_ && !status_.ok() && !has_link_failed_ && now < *status_time_ + kRefusalLifetime;
  }
  const Status& get_status() const { return status_; }
  /// Returns whether the status is an error other than a closed socket.
  bool has_failed() const { return !status_.ok() && status_.code() != ErrorCode::kNotFound; }

 private:
  static constexpr Duration kRefusalLifetime = std::chrono::milliseconds(500);

  Status status_;
  std::optional<TimePoint> status_time_;
  bool has_link_failed_ = false;  ///< Since the latest working connection.
};

}  // namespace lockstep::ptycho
