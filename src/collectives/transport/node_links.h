// The connections that carry the messages of a rank's NodeTransports. See docs/formats/collectives.md.
#pragma once

#include <list>
#include <map>
#include <set>

#include "collectives/transport/link_source.h"
#include "lockstep/node_transport.h"

namespace lockstep::collectives {

/// Unlike a Messenger, it reads every message when it arrives and copies what it cannot write at once, so
/// neither end waits for the other. It reports errors to the executor.
class NodeLinks {
 public:
  /// For the messages that are queued for all ranks.
  static constexpr size_t kMaximumQueuedSizeBytes = 4096 * kMebibyte;

  NodeLinks(const Topology& topology, Executor& executor, AttemptId attempt_id, LinkSource& link_source)
      : topology_(topology), executor_(executor), attempt_id_(attempt_id), link_source_(link_source) {}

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

  /// See SumExchange::take_link_delay.
  Duration take_link_delay();

  void set_awaited_rank(std::optional<uint32_t> rank) { awaited_rank_ = rank; }
  /// Returns the awaited rank if its connection is closed.
  std::optional<uint32_t> find_disconnected_rank() const;

 private:
  static constexpr Duration kUnknownTransit = Duration::max();

  struct Header {
    uint64_t attempt_id;
    uint64_t transport_index;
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
    // Of the messages from the rank. They include the difference of the clocks.
    Duration next_reported_transit = kUnknownTransit;
    Duration minimum_transit = kUnknownTransit;
    std::optional<Duration> longest_round_trip;  ///< Since take_link_delay.
  };

  void request_link(uint32_t rank);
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
};

}  // namespace lockstep::collectives
