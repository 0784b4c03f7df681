// The framing and matching of the messages between two ranks. See docs/formats/collectives.md.
#pragma once

#include <list>

#include "collectives/executor.h"
#include "collectives/transport/byte_channel.h"

namespace lockstep::collectives {

struct MessageHeader {
  uint64_t attempt_id;
  uint64_t communicator_id;  ///< 0 for the gang.
  uint64_t sequence_number;  ///< 0 for a send.
  uint64_t tag;
  uint64_t hash;
  uint64_t packed_arguments;
  uint64_t count;
  uint64_t size_bytes;
};

/// Returns the error for two ranks that made different calls.
Status make_mismatch_error(uint32_t rank, const OperationRecord& record, uint32_t other_rank,
                           const OperationRecord& other_record);

/// One message that is being sent or received.
struct Transfer {
  /// Marks `size_bytes` of `buffers` as transferred.
  void consume_bytes(size_t size_bytes);

  MessageHeader header;        ///< For a receive, the expected header until the actual one arrives.
  std::vector<iovec> buffers;  ///< None is empty.
  size_t buffer_index = 0;
  bool accepts_shorter_message = false;
  bool is_complete = false;
};

/// Reads only while a receive is posted, so the transport's flow control holds back a sender that is ahead,
/// and payloads go directly to their destination. It buffers a message only to reach an awaited one behind
/// it.
class Peer {
 public:
  Peer(Executor& executor, uint32_t own_rank, uint32_t peer_rank)
      : executor_(executor), own_rank_(own_rank), peer_rank_(peer_rank) {}

  /// Messages leave through the first channel, and may arrive through any.
  void add_channel(std::unique_ptr<ByteChannel> channel);
  bool has_channel() const { return !connections_.empty(); }
  bool is_closed() const;

  /// `transfer` must stay valid until it is complete or the executor has an error.
  void post_send(Transfer& transfer);
  void post_receive(Transfer& transfer);
  bool has_transfers() const { return !sends_.empty() || receive_count_ > 0; }
  /// Whether a receive of the communicator is posted whose message has not begun to arrive.
  bool has_unmatched_receive(uint64_t communicator_id) const;

  /// Returns whether any byte moved.
  bool advance_transfers();

 private:
  struct BufferedMessage {
    Transfer transfer;
    std::unique_ptr<std::byte[]> payload;
    Transfer* receive = nullptr;  ///< Set if it was posted while the payload was arriving.
  };

  struct Connection {
    std::unique_ptr<ByteChannel> channel;
    Transfer* receive = nullptr;  ///< The destination of the payload that is arriving.
    size_t remaining_size_bytes = 0;
    MutableByteSpan unparsed;  ///< A part of `read_buffer`.
    std::array<std::byte, 2 * kKibibyte> read_buffer;
  };

  bool write_messages();
  bool read_messages(Connection& connection);
  static bool read_bytes(Connection& connection);
  void begin_message(Connection& connection);
  void end_message(Connection& connection);
  bool accept_header(Transfer& receive, const MessageHeader& header);
  void deliver_message(std::list<BufferedMessage>::iterator message);

  Executor& executor_;
  uint32_t own_rank_;
  uint32_t peer_rank_;
  std::list<Connection> connections_;
  std::list<Transfer*> sends_;
  std::list<Transfer*> unmatched_receives_;
  std::list<BufferedMessage> buffered_messages_;
  size_t receive_count_ = 0;  ///< Posted and incomplete.
  uint64_t attempt_id_ = 0;   ///< That the receives expect.
};

}  // namespace lockstep::collectives
