// Finds a connection that may still hold frames of an ended series (journal/series-coordination.md).
//
// A detector sends frames in index order, a PUSH socket distributes them round-robin over the connections
// that are not full, and each connection delivers in order. So a connection can hold only missing frames
// above its highest index, and holds none if the socket's last messages all used different connections.
#pragma once

#include <array>

#include "ptycho/stages/scan_records.h"

namespace lockstep::ptycho {

/// The last messages of one series on one connection.
struct ConnectionTail {
  /// Ordinals give the order in which a detector sends its messages. 0 stands for no message.
  static constexpr uint64_t kStartOrdinal = 1;
  static constexpr uint64_t kFirstFrameOrdinal = 2;
  static constexpr uint64_t kEndOrdinal = UINT64_MAX;

  std::array<uint64_t, 3> ordinals{};  ///< The highest, in descending order.
  bool is_empty = false;  ///< The connection has since delivered another series, or has been replaced.

  void add_message(uint64_t ordinal);

  friend bool operator==(const ConnectionTail&, const ConnectionTail&) = default;
};

/// By socket index, then by the index of the receiver within its socket.
using SocketTails = std::vector<std::vector<ConnectionTail>>;

/// Returns whether a connection has missed its last turn, because it is stalled or was full.
bool has_overdue_connection(const SocketTails& tails);

struct SuspectedStall {
  uint32_t socket_index = 0;
  uint64_t frame_index = 0;  ///< The first missing frame that the connection may hold.
  /// That frame was due in the connection's next turn. Otherwise the detector skipped the full connection,
  /// or never sent the frame.
  bool is_probable = false;
};

/// Requires ScanDescription::received_frame_indices of all receivers. Prefers a probable stall.
std::optional<SuspectedStall> find_suspected_stall(const SocketTails& tails,
                                                   const ScanDescription& description);

}  // namespace lockstep::ptycho
