// One ZMTP connection to a detector's PUSH or PUB socket (docs/formats/detector-connection.md).
#pragma once

#include <functional>

#include "ptycho/gateway/connection_policy.h"
#include "ptycho/gateway/link_health.h"
#include "ptycho/gateway/receive_buffer.h"
#include "ptycho/gateway/tcp_socket.h"
#include "ptycho/gateway/zmtp_codec.h"

namespace lockstep::ptycho {

/// The messages that one read has completed.
struct MessageBatch {
  std::vector<std::vector<ByteSpan>> messages;  ///< The parts of each message.
  size_t size_bytes = 0;
  std::shared_ptr<const void> memory;  ///< Keeps the parts valid.
};

/// Not thread-safe.
class DetectorConnection {
 public:
  /// Connects and completes the handshake. Returns kCancelled soon after `is_cancelled` returns true.
  static Result<DetectorConnection> open(const TcpAddress& address, bool subscribes, Duration time_to_live,
                                         const std::function<bool()>& is_cancelled);

  /// Reads once, waiting for a few milliseconds at most. The batch may be empty. An error ends the
  /// connection.
  Result<MessageBatch> receive_messages();
  /// Call it several times a second while not calling receive_messages, or the detector closes the
  /// connection.
  void keep_alive() { send_due_bytes(/*is_caught_up=*/false); }
  /// Makes receive_messages close the connection when that loses no message, or else at about `deadline`.
  void request_close(TimePoint deadline) { close_deadline_ = deadline; }
  /// Has no effect once the close has begun.
  void cancel_close() { close_deadline_.reset(); }
  /// See ConnectionPolicy.
  void merge_message_times(const MessageTimes& times) { policy_.merge_message_times(times); }
  /// Returns whether the latest read has left no part of a message behind.
  bool is_caught_up() const { return is_caught_up_; }
  /// Returns how long a sender with heartbeats has sent nothing, or 0 if its kernel does not answer either.
  Duration get_stall_duration() const;
  /// Makes the sender discard its queue for a stalled connection, and give it no further message. The bytes
  /// in its kernel can still arrive, so receive_messages continues to the end of the stream.
  void abandon();
  /// Returns whether an abandoned connection carries acknowledgements, but not the sender's data.
  bool is_data_blocked() const { return is_abandoned_ && socket_.awaits_peer_close(); }
  /// Returns an error while the detector owes an answer. The connection may still recover.
  Status check_responsiveness() const { return silence_meter_.check_responsiveness(); }

 private:
  DetectorConnection(TcpSocket socket, ConnectionPolicy policy)
      : socket_(std::move(socket)), policy_(policy) {}

  /// Moves the complete messages from the buffer to `batch`, and answers commands.
  Status take_messages(MessageBatch& batch);
  void begin_close();
  void send_due_bytes(bool is_caught_up);
  /// Returns an error if the detector must have closed the connection during a failure of the link.
  Status measure_silence(bool has_received_bytes);

  TcpSocket socket_;
  ReceiveBuffer buffer_;
  ConnectionPolicy policy_;
  SilenceMeter silence_meter_;
  bool had_time_to_live_ = true;   ///< When the latest bytes arrived.
  size_t message_size_bytes_ = 1;  ///< A lower bound for the incomplete message in the buffer.
  bool is_caught_up_ = true;
  bool is_abandoned_ = false;
  Status protocol_error_;
  std::optional<TimePoint> close_deadline_;
  /// Set once the end of the stream is sent. Each received byte extends it.
  std::optional<TimePoint> peer_close_deadline_;
};

}  // namespace lockstep::ptycho
