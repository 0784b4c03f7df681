// Sends the messages of a stalled link through a third rank. See docs/formats/collectives.md and
// journal/decisions/waits-on-machines.md.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "collectives/topology.h"

namespace lockstep::collectives {

struct MessageId {
  uint32_t transport_index = 0;
  uint32_t number = 0;  ///< Counts the messages from one rank to another, modulo 2^32.
};

constexpr bool precedes(uint32_t number, uint32_t other_number) {
  return static_cast<int32_t>(number - other_number) < 0;
}

/// If a link has not acknowledged its bytes in time, the sender asks the receiver through a relay which
/// messages it has. A question that overtakes them shows that the link is the cause, and not one of its ends.
/// The sender then also sends copies through that relay, until the link has caught up.
///
/// The link still carries every message, so a detour may lose or delay anything. It performs no I/O.
class LinkDetours {
 public:
  /// Longer than TCP's delayed acknowledgement of 40 ms. A question costs four short messages.
  static constexpr Duration kAcknowledgementTimeout = std::chrono::milliseconds(50);

  struct LinkStatus {
    bool is_connected = false;
    uint32_t next_received_number = 0;
    TimePoint receive_time;  ///< Of the latest message.
  };

  /// This rank's links, each of which is named by its other rank.
  class Links {
   public:
    virtual LinkStatus get_link_status(uint32_t rank) = 0;
    virtual uint64_t count_acknowledged_bytes(uint32_t rank) = 0;
    /// The concatenation of `header` and `payload` goes to handle_message of the connected `rank`.
    virtual void send_detour_message(uint32_t rank, ByteSpan header, ByteSpan payload) = 0;
    /// Receives the next message from `rank`.
    virtual void deliver_message(uint32_t rank, MessageId id, std::vector<std::byte> bytes) = 0;

   protected:
    ~Links() = default;
  };

  /// The arguments must outlive this object.
  LinkDetours(const Topology& topology, Links& links) : topology_(topology), links_(links) {}

  /// Follows the direct send of a message, which ends at `end_offset` of the link's bytes.
  void add_message(uint32_t rank, MessageId id, ByteSpan bytes, uint64_t end_offset, TimePoint now);
  /// Returns false if the message is malformed.
  [[nodiscard]] bool handle_message(uint32_t sender_rank, ByteSpan bytes, TimePoint now);
  /// Does nothing before get_next_deadline.
  void check_links(TimePoint now);
  /// TimePoint::max() if there is none.
  TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  enum class Kind : uint32_t { kQuestion, kAnswer, kCopy };

  struct Header {
    Kind kind;
    uint32_t source_rank;
    uint32_t destination_rank;
    MessageId id;  ///< Of a copy. An answer has the number of the first missing message.
  };

  struct SentMessage {
    MessageId id;
    uint64_t end_offset;
    TimePoint send_time;
    std::vector<std::byte> bytes;
  };

  struct Detour {
    uint32_t relay_rank;
    uint64_t end_offset;  ///< It ends when the link has acknowledged this many bytes.
  };

  /// A link that may have unacknowledged messages.
  struct PendingLink {
    std::deque<SentMessage> messages;  ///< Those without a copy.
    size_t size_bytes = 0;             ///< Of `messages`.
    TimePoint deadline;
    uint32_t question_count = 0;
    std::optional<Detour> detour;

    void remove_first_message();
  };

  /// Returns whether the link is still pending.
  bool check_link(uint32_t rank, PendingLink& link, TimePoint now);
  std::optional<uint32_t> select_relay(uint32_t rank, uint32_t question_index) const;
  void handle_answer(uint32_t rank, uint32_t relay_rank, uint32_t missing_number, TimePoint now);
  void send_message(uint32_t next_rank, const Header& header, ByteSpan payload = {}) const;

  const Topology& topology_;
  Links& links_;
  std::map<uint32_t, PendingLink> pending_links_;  ///< By rank.
  TimePoint next_deadline_ = TimePoint::max();
};

}  // namespace lockstep::collectives
