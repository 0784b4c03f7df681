// The connections that carry the messages of a rank's NodeTransports. See docs/formats/collectives.md.
#pragma once

#include <list>
#include <map>
#include <set>

#include "collectives/transport/link_detours.h"
#include "collectives/transport/link_source.h"
#include "lockstep/node_transport.h"

namespace lockstep::collectives {

/// Unlike a Messenger, it reads every message when it arrives and copies what it cannot write at once, so
/// neither end waits for the other. It reports errors to the executor.
class NodeLinks final : private LinkDetours::Links {
 public:
  /// For the messages that are queued for all ranks.
  static constexpr size_t kMaximumQueuedSizeBytes = 4096 * kMebibyte;

  NodeLinks(const Topology& topology, Executor& executor, AttemptId attempt_id, LinkSource& link_source)
      : topology_(topology),
        executor_(executor),
        attempt_id_(attempt_id),
        link_source_(link_source),
        detours_(topology, *this) {}

  /// Returns the index of the next transport.
  uint32_t open_transport(Granularity granularity);
  void close_transport(uint32_t transport_index);
  /// Whether advance_transfers has anything to do.
  bool is_active() const { return open_transport_count_ > 0 || has_queued_messages(); }

  void prepare_link(uint32_t rank);
  void send_message(uint32_t transport_index, uint32_t rank, ByteSpan bytes, bool is_discardable);
  void discard_messages(uint32_t transport_index, uint32_t rank);
  bool has_queued_messages() const { return queued_size_bytes_ > 0; }
  /// Returns a rank for which a transport has queued a message, unless it has discarded that rank's messages.
  std::optional<uint32_t> find_unflushed_rank(uint32_t transport_index) const;

  /// The messages that have arrived for an open transport, with ranks as their `node_index`. The reference is
  /// valid until that is closed.
  std::vector<NodeMessage>& get_inbox(uint32_t transport_index) { return inboxes_[transport_index]; }

  /// Uses the events that the poller has collected. Returns whether any byte moved.
  bool advance_transfers();
  /// Returns when advance_transfers is due without an event.
  TimePoint get_next_deadline() const {
    return is_active() ? detours_.get_next_deadline() : TimePoint::max();
  }

  /// See SumExchange::take_link_delay.
  Duration take_link_delay();

  void set_awaited_rank(std::optional<uint32_t> rank) { awaited_rank_ = rank; }
  /// Returns the awaited rank if its connection is closed.
  std::optional<uint32_t> find_disconnected_rank() const;

 private:
  static constexpr Duration kUnknownTransit = Duration::max();
  static constexpr uint32_t kDetourTransportIndex = UINT32_MAX;

  struct Header {
    uint64_t attempt_id;
    MessageId id;
    uint64_t size_bytes;
    Duration send_time;  ///< On the sender's clock.
    /// The receive time minus the `send_time` of the latest message in the other direction. After it has been
    /// sent once, it is the least such time, so that a link that is used in one direction forgets a delay.
    Duration reverse_transit;
  };

  struct QueuedMessage {
    std::vector<std::byte> bytes;  ///< With the header, or the part of both that a first write has left.
    uint32_t transport_index;
    bool is_discardable;
    bool has_begun;
    size_t written_size_bytes = 0;
  };

  struct Connection {
    std::unique_ptr<ByteChannel> channel;
    Header header{};
    size_t header_size_bytes = 0;  ///< Received so far.
    std::vector<std::byte> payload;
  };

  struct Link {
    std::list<Connection> connections;  ///< Messages leave through the first, and may arrive through any.
    std::list<QueuedMessage> queue;
    std::set<uint32_t> discarding_transports;
    bool is_requested = false;
    uint64_t sent_size_bytes = 0;  ///< Including the queue.
    uint32_t next_sent_number = 0;
    uint32_t next_received_number = 0;
    TimePoint receive_time;  ///< Of the latest message.
    // Of the messages from the rank. They include the difference of the clocks.
    Duration next_reported_transit = kUnknownTransit;
    Duration minimum_transit = kUnknownTransit;
    std::optional<Duration> longest_round_trip;  ///< Since take_link_delay.
  };

  LinkDetours::LinkStatus get_link_status(uint32_t rank) override;
  uint64_t count_acknowledged_bytes(uint32_t rank) override;
  void send_detour_message(uint32_t rank, ByteSpan header, ByteSpan payload) override;
  void deliver_message(uint32_t rank, MessageId id, std::vector<std::byte> bytes) override;

  void request_link(uint32_t rank);
  /// Writes or queues the concatenation of `prefix` and `bytes`.
  void submit_message(uint32_t rank, MessageId id, ByteSpan prefix, ByteSpan bytes, bool is_discardable);
  bool write_messages(Link& link);
  bool read_messages(uint32_t rank, Connection& connection);
  /// Removes a part of one message from the front of `bytes`.
  void parse_bytes(uint32_t rank, Connection& connection, ByteSpan& bytes);

  const Topology& topology_;
  Executor& executor_;
  AttemptId attempt_id_;
  LinkSource& link_source_;
  std::map<uint32_t, Link> links_;  ///< By rank.
  /// By transport index: those that are open, and later ones.
  std::map<uint64_t, std::vector<NodeMessage>> inboxes_;
  std::array<uint32_t, 2> next_transport_indices_{0, 1};  ///< Each Granularity has every second index.
  uint32_t open_transport_count_ = 0;
  size_t queued_size_bytes_ = 0;
  std::optional<uint32_t> awaited_rank_;
  std::vector<std::byte> read_buffer_;
  LinkDetours detours_;
  /// Handled after the direct messages that have arrived with them.
  std::vector<NodeMessage> detour_messages_;
};

}  // namespace lockstep::collectives
