// Restores the order in which a detector sent its messages over several connections
// (docs/formats/detector-connection.md). It performs no I/O.
#pragma once

#include <deque>
#include <optional>

#include "ptycho/gateway/detector_connection.h"

namespace lockstep::ptycho {

/// Keeps the order of each connection, and omits no message. Not thread-safe.
class MessageMerger {
 public:
  explicit MessageMerger(size_t connection_count) : inputs_(connection_count) {}

  /// Takes the result of a read that ended at `now`, even an empty one. `is_message_due` means that the
  /// connection is receiving a further message. Returns the messages whose predecessors have all arrived.
  std::vector<MessageBatch> add_batch(size_t connection_index, MessageBatch batch, bool is_message_due,
                                      TimePoint now);
  /// States that the connection has closed, until the next add_batch. Returns the same as that.
  std::vector<MessageBatch> close_connection(size_t connection_index);
  /// Makes messages wait for this connection.
  void open_connection(size_t connection_index) { inputs_[connection_index].is_open = true; }

 private:
  /// The series number, and 0 for its start, 1 plus the index for a frame or the maximum for its end.
  using MessageKey = std::pair<uint64_t, uint64_t>;

  struct Message {
    std::optional<MessageKey> key;  ///< Empty for a malformed message.
    TimePoint arrival_time;
    MessageBatch batch;
  };

  struct Input {
    bool is_open = false;
    TimePoint idle_time;  ///< When it last had no message in transit.
    std::deque<Message> messages;
  };

  static std::optional<MessageKey> parse_key(std::span<const ByteSpan> parts);
  /// Returns the input whose first message was sent first, or null if all are empty.
  Input* find_next_input();
  bool may_have_predecessor(const Message& message) const;
  std::vector<MessageBatch> take_ordered_messages();

  std::vector<Input> inputs_;
  std::optional<MessageKey> last_key_;  ///< Of the latest message that was returned.
};

}  // namespace lockstep::ptycho
