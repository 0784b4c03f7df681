// The requests to one worker's storage port.
#pragma once

#include <deque>
#include <map>

#include "health/link_monitor.h"
#include "storage/transfer/transfer_channel.h"
#include "storage/transfer/transfer_window.h"

namespace lockstep::storage {

/// The interval at which connections and operations check their progress. They count intervals instead of
/// reading the clock, so that a pause of their own process is not attributed to a peer.
inline constexpr Duration kStallCheckInterval = std::chrono::milliseconds(50);

struct TransferCall {
  wire::TransferRequest request;
  Payload payload;
  TransferCallback on_result = [](const TransferResult&) {};
  /// Optional. If it returns true before the request is sent, the request fails with kCancelled.
  std::function<bool()> is_obsolete;
};

/// Connects on demand. It feeds the LinkMonitor, and fails its requests when the monitor says so.
class PeerConnection {
 public:
  /// The referenced arguments outlive the connection.
  PeerConnection(EventLoop& loop, LinkMonitor& monitor, const std::string& data_key,
                 proto::WorkerAddress address)
      : loop_(loop), monitor_(monitor), data_key_(data_key), address_(std::move(address)) {}
  PeerConnection(const PeerConnection&) = delete;

  void start_call(TransferCall call);
  /// Does nothing while a ping is unanswered.
  void send_ping();
  /// Call every kStallCheckInterval while has_pending_calls.
  void check_progress();

  bool has_pending_calls() const { return !queued_calls_.empty() || !sent_calls_.empty(); }
  bool is_connected() const { return channel_.has_value(); }
  /// Returns for how long calls have been pending without any transfer in either direction.
  Duration get_silence() const { return silence_; }

 private:
  struct SentCall {
    TransferCallback on_result;
    size_t size_bytes = 0;
    TimePoint send_time;
  };

  void connect_channel();
  void send_queued_calls();
  void send_call(TransferCall call);
  void handle_response(const wire::TransferResponse& response, Payload payload);
  /// On a slow link, a single frame can take longer than any timeout.
  void detect_partial_frames();
  void fail_calls(const std::string& cause, bool is_unreachable);

  EventLoop& loop_;
  LinkMonitor& monitor_;
  const std::string& data_key_;
  const proto::WorkerAddress address_;
  PendingOperation connecting_;
  std::optional<TransferChannel<wire::TransferResponse, wire::TransferRequest>> channel_;
  int socket_descriptor_ = -1;  ///< Owned by `channel_`.

  std::deque<TransferCall> queued_calls_;  ///< They wait for the connection or the window.
  std::map<uint64_t, SentCall> sent_calls_;
  uint64_t last_request_id_ = 0;
  TransferWindow window_;
  bool is_ping_pending_ = false;

  Duration silence_{};
  Duration response_wait_{};  ///< Since the latest complete response.
  uint64_t socket_received_bytes_ = 0;
  uint64_t socket_acknowledged_bytes_ = 0;
};

}  // namespace lockstep::storage
