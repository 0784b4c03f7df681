// Copies the messages of one detector socket to a spool.
#pragma once

#include "ptycho/formats/scan_geometry.h"
#include "ptycho/gateway/connection_policy.h"
#include "ptycho/gateway/spool.h"

namespace lockstep::ptycho {

struct CaptureOptions {
  std::string address;      ///< tcp://HOST:PORT of the socket that the detector binds.
  bool subscribes = false;  ///< Whether that socket is PUB instead of PUSH.
  /// If it is set, only the crop of each frame is kept. It must have a crop_size and a beam_center.
  std::optional<GeometryOptions> retained_crop;
  uint32_t compression_thread_count = 0;  ///< 0 selects a count from the usable cores.
  /// The received messages that wait for compression or for the spool before backpressure begins.
  size_t queue_size_bytes = size_t{256} << 20;
  Duration time_to_live = kDetectorTimeToLive;
};

/// What a capture knows about the other gateways of its socket.
struct PeerConnections {
  bool is_working = false;   ///< The detector answers one of them.
  bool can_replace = false;  ///< One of them can capture, or could a moment ago.
  /// The detector may still give messages to a connection that delivers them late or never. The capture then
  /// opens further connections, which reduce that one's share.
  bool has_failed = false;
};

struct CaptureStatistics {
  bool is_connected = false;      ///< It has a connection on which the detector answers.
  bool is_sender_closed = false;  ///< See LinkHealth for this and the next.
  bool has_link_failed = false;
  bool takes_messages = false;    ///< The detector may give messages to its connection, working or not.
  uint32_t connection_count = 0;  ///< Completed handshakes. Messages can be lost between two connections.
  std::string connection_error;   ///< Why the latest connection failed or ended. Empty while connected.
  uint64_t message_count = 0;     ///< Received messages, including the queued ones.
  uint64_t received_bytes = 0;
  uint64_t queued_message_count = 0;  ///< Received, but not yet in the spool.
  bool is_queue_full = false;
  /// Every message with an earlier SpoolRecord::arrival_time is in the spool.
  double spooled_until_time = 0;
};

/// Appends one record for each message, in the order of arrival. All methods are thread-safe.
class DetectorCapture {
 public:
  /// Returns at once, and connects and reconnects in the background. `spool` must outlive the result.
  /// Returns kInvalidArgument for a malformed address.
  static Result<std::unique_ptr<DetectorCapture>> connect(const CaptureOptions& options, Spool& spool);
  /// Closes the connection and discards the queued messages. Use request_stop to keep them.
  virtual ~DetectorCapture() = default;

  /// Begins to disconnect, and returns at once. A PUSH socket discards the messages that it has queued for a
  /// closed connection, so the capture continues until the detector pauses, but for at most `timeout`.
  virtual void request_stop(Duration timeout) = 0;
  /// Withdraws request_stop, unless the connection has closed.
  virtual void cancel_stop() = 0;
  virtual void set_peer_connections(PeerConnections peers) = 0;
  /// Returns whether, within `timeout`, the connection has closed and all its messages are in the spool.
  virtual bool wait_until_stopped(Duration timeout) = 0;

  virtual CaptureStatistics get_statistics() const = 0;
};

}  // namespace lockstep::ptycho
