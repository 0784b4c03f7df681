#pragma once

#include <map>
#include <optional>
#include <set>

#include "common/file_descriptor.h"
#include "lockstep/types.h"

namespace lockstep {

/// The kernel's state of one TCP socket.
struct TcpSample {
  uint64_t acknowledged_size_bytes = 0;
  uint32_t queued_size_bytes = 0;  ///< Written and not yet acknowledged.
  uint32_t unanswered_probe_count = 0;
  bool has_segments_in_flight = false;  ///< A SYN, or data for which the receiver has space.
  bool is_closed = false;               ///< By a reset, a timeout or the peer.
};

/// Returns an idle connection if `socket` is not a TCP socket.
TcpSample sample_connection(const FileDescriptor& socket);

struct SendingSocket {
  std::string peer_address;
  TcpSample sample;
};

/// Returns the TCP sockets of this network namespace that connect or have queued bytes, by inode number.
/// Fails if the kernel has no diagnostics for `protocol`, which defaults to IPPROTO_TCP.
Result<std::map<uint64_t, SendingSocket>> list_sending_sockets(uint8_t protocol = 6);

struct OpenSocket {
  uint16_t local_port = 0;
  uint16_t peer_port = 0;  ///< 0 if the socket listens.
  uint32_t unread_size_bytes = 0;
  uint64_t acknowledged_size_bytes = 0;
  uint64_t received_size_bytes = 0;
};

/// Returns the established and the listening TCP sockets of this network namespace, by inode number.
Result<std::map<uint64_t, OpenSocket>> list_open_sockets();

/// Returns the addresses from which a TCP socket of this network namespace has received data within
/// `duration`.
Result<std::set<std::string>> list_recent_senders(Duration duration);

/// Detects a TCP connection that delivers nothing, which answered datagrams would hide. An idle connection is
/// healthy. So is one whose receiver does not read; TCP_USER_TIMEOUT would fail that connection too.
class ConnectionProgress {
 public:
  void add_sample(const TcpSample& sample, Duration active_time);
  /// Returns for how long queued bytes have waited for an acknowledgement.
  Duration get_stall_duration() const { return stall_duration_; }
  /// Whether bytes were acknowledged before the latest sample, or wait for an acknowledgement.
  bool is_transferring() const { return is_transferring_; }

 private:
  uint64_t acknowledged_size_bytes_ = UINT64_MAX;
  Duration progress_time_{};
  Duration stall_duration_{};
  bool is_transferring_ = false;
};

}  // namespace lockstep
