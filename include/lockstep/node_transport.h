// Unexpected messages between the first ranks of a gang's nodes, on which lockstep/shared_work.h is built.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep {

struct NodeMessage {
  uint32_t node_index = 0;  ///< Of the sender.
  std::vector<std::byte> bytes;
};

/// The nth transport of one Granularity that a node opens exchanges messages with the nth transport of every
/// other node. Messages between two nodes keep their order. Those for a later transport are kept for it, and
/// those for a destroyed one are dropped. Not thread-safe. It must not outlive its Communicator.
class NodeTransport {
 public:
  /// What an incomplete operation waits for.
  struct Wait {
    std::optional<uint32_t> node_index;  ///< A node that has yet to send a message, if one is known.
    std::string description;             ///< For an error message.
  };

  virtual ~NodeTransport() = default;

  /// Whether all nodes share one host's cores, so that the number of messages matters more than any link.
  virtual bool is_single_host() const = 0;
  /// Connects to a node in the background. That node makes the same call for this one.
  virtual void prepare_link(uint32_t node_index) = 0;

  /// Sends or queues a copy of `bytes`, and never blocks. Queued messages leave in the background.
  virtual void send_message(uint32_t node_index, ByteSpan bytes, bool is_discardable) = 0;
  /// Drops the discardable messages for a node that have not begun to leave. flush_messages no longer waits
  /// for that node.
  virtual void discard_messages(uint32_t node_index) = 0;
  /// Blocks until the system has accepted all queued messages.
  virtual Status flush_messages() = 0;

  /// Appends the messages that have arrived to `messages`, and never blocks. It also returns a send's error.
  virtual Status receive_messages(std::vector<NodeMessage>& messages) = 0;
  /// Blocks until receive_messages has a message.
  virtual Status wait_for_message(const Wait& wait) = 0;

  /// See SumExchange::take_link_delay.
  virtual Duration take_link_delay() = 0;
};

}  // namespace lockstep
