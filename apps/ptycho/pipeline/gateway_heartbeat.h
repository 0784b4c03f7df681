// Datagrams by which the gateways of one socket learn that another is capturing.
#pragma once

#include <sys/socket.h>

#include <memory>

#include "ptycho/control/control_records.h"
#include "utilities/file_descriptor.h"

namespace lockstep::ptycho {

/// Of a gateway's connection to the detector. The values are sent.
enum class ConnectionState : uint32_t {
  kClosed = 0,
  kWorking = 1,
  kFailed = 2,  ///< It takes messages, but its link or its spool has failed.
};

struct Heartbeat {
  GatewayId receiver_id = 0;  ///< A random number that only readers of the pipeline's state know.
  JobId job_id;
  uint32_t is_standby = 0;
  uint32_t is_connected = 0;        ///< The detector answers it, and its spools accept messages.
  uint32_t is_staying = 0;          ///< It captures, and is not about to stop.
  uint32_t is_detector_closed = 0;  ///< It could capture, but the detector has no open socket.
  uint32_t reaches_positions = 0;   ///< Its link to the position source, if any, has not failed.
  uint32_t is_position_source_connected = 0;
  uint32_t is_receiving_positions = 0;  ///< An acquisition is in progress, or may be about to begin.
  uint32_t is_shutting_down = 0;
  uint32_t defers_positions = 0;  ///< It has yet to connect to a pushed position source.
  ConnectionState connection_state = ConnectionState::kClosed;

  friend bool operator==(const Heartbeat&, const Heartbeat&) = default;

  bool can_capture() const {
    return (is_connected != 0 || is_detector_closed != 0) && reaches_positions != 0;
  }
};

struct HeartbeatAddress {
  sockaddr_storage storage{};
  socklen_t size_bytes = 0;
};

/// May block on a name server.
Result<HeartbeatAddress> resolve_heartbeat_address(const std::string& host, uint16_t port);

/// A UDP socket. No method blocks.
class HeartbeatSocket {
 public:
  /// Binds an ephemeral port of `host`.
  static Result<std::shared_ptr<const HeartbeatSocket>> bind(const std::string& host);
  explicit HeartbeatSocket(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  uint16_t get_port() const;
  void send_heartbeat(const HeartbeatAddress& address, const Heartbeat& heartbeat) const;
  /// Returns the queued heartbeats for `receiver_id`.
  std::vector<Heartbeat> receive_heartbeats(GatewayId receiver_id) const;

 private:
  FileDescriptor descriptor_;
};

}  // namespace lockstep::ptycho
