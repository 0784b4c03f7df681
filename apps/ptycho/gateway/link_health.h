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
  /// `is_answer_due` means that a read has returned nothing after `timeout`, although the peer must send.
  void record_read(bool is_answer_due, Duration timeout) {
    silence_ = is_answer_due ? silence_ + timeout : Duration();
  }
  Duration get_silence() const { return silence_; }
  Status check_responsiveness() const {
    if (silence_ < kAnswerTimeout) return {};
    return {ErrorCode::kUnavailable, "the sender does not answer"};
  }

 private:
  static constexpr Duration kAnswerTimeout = std::chrono::milliseconds(400);

  Duration silence_{};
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
