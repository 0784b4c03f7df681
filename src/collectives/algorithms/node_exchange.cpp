#include "collectives/algorithms/node_exchange.h"

#include <cmath>
#include <map>

namespace lockstep::collectives {
namespace {

/// Below this mean size, copying the pieces through one buffer costs less than passing each to the kernel.
constexpr size_t kMinimumDirectPieceSizeBytes = 512;

bool is_fragmented(const NodeBlock& block) {
  return block.size_bytes < block.pieces.size() * kMinimumDirectPieceSizeBytes;
}

BufferList make_payload(const NodeBlock& block) {
  BufferList payload;
  for (const ByteSpan piece : block.pieces) payload.append_bytes(piece);
  return payload;
}

OperationRecord make_block_record(const Envelope& envelope, const NodeBlock& block) {
  OperationRecord record = *envelope.record;
  record.hash = extend_hash(record.hash, block.digest);
  return record;
}

/// A block goes to its relay after a table that gives its size, and from there to its destination. A node may
/// be its own relay. Every message has its blocks in order of the other end's node index.
class GridExchange {
 public:
  GridExchange(Messenger& messenger, const Topology& topology, const OperationRecord& record, uint64_t tag)
      : messenger_(messenger),
        topology_(topology),
        record_(record),
        tag_(tag),
        own_node_(topology.node_index),
        width_(static_cast<uint32_t>(std::ceil(std::sqrt(topology.node_count)))) {}

  Task send_to_relays(std::span<const NodeBlock> outgoing) const {
    std::map<uint32_t, std::vector<BlockSummary>> tables;
    std::map<uint32_t, NodeBlock> messages;
    for (uint32_t destination = 0; destination < topology_.node_count; ++destination) {
      const uint32_t relay = select_relay(own_node_, destination);
      tables[relay].push_back({outgoing[destination].size_bytes, outgoing[destination].digest});
      messages[relay].append_block(outgoing[destination]);
    }
    std::vector<Task> sends;
    for (auto& [relay, message] : messages) {
      const Envelope envelope = make_envelope(relay, kFirstHop);
      sends.push_back(messenger_.send_message(envelope, BufferList(std::as_bytes(std::span(tables[relay])))));
      message.digest = 0;  // The destinations verify the digests in the table.
      sends.push_back(send_block(messenger_, envelope, std::move(message)));
    }
    for (const Task& send : sends) co_await send;
  }

  Task relay_blocks() const {
    std::vector<Arrival> arrivals = list_arrivals();
    std::vector<Task> transfers;
    transfers.reserve(arrivals.size());
    for (Arrival& arrival : arrivals) transfers.push_back(receive_arrival(arrival));
    for (const Task& receive : transfers) co_await receive;
    std::map<uint32_t, NodeBlock> messages;
    for (const Arrival& arrival : arrivals) {
      const std::byte* data = arrival.data.get();
      for (size_t index = 0; index < arrival.table.size(); ++index) {
        const auto [size_bytes, digest] = arrival.table[index];
        messages[arrival.destinations[index]].append_block(
            {{ByteSpan(data, size_bytes)}, size_bytes, digest});
        data += size_bytes;
      }
    }
    for (auto& [destination, message] : messages) {
      transfers.push_back(send_block(messenger_, make_envelope(destination, kSecondHop), std::move(message)));
    }
    for (const Task& send : transfers) co_await send;
  }

  Task receive_from_relays(std::span<const NodeBlock> incoming) const {
    std::map<uint32_t, NodeBlock> messages;
    for (uint32_t source = 0; source < topology_.node_count; ++source) {
      messages[select_relay(source, own_node_)].append_block(incoming[source]);
    }
    std::vector<Task> receives;
    receives.reserve(messages.size());
    for (auto& [relay, message] : messages) {
      receives.push_back(receive_block(messenger_, make_envelope(relay, kSecondHop), std::move(message)));
    }
    for (const Task& receive : receives) co_await receive;
  }

 private:
  enum Hop : uint8_t { kFirstHop, kSecondHop };

  struct BlockSummary {
    uint64_t size_bytes;
    uint64_t digest;
  };

  /// The blocks that this node relays for one source.
  struct Arrival {
    uint32_t source;
    std::vector<uint32_t> destinations;
    std::vector<BlockSummary> table;
    std::unique_ptr<std::byte[]> data;
  };

  /// Returns the node in the row of `source` and the column of `destination`, or the opposite corner if the
  /// last row is too short.
  uint32_t select_relay(uint32_t source, uint32_t destination) const {
    const uint32_t relay = source - source % width_ + destination % width_;
    return relay < topology_.node_count ? relay : destination - destination % width_ + source % width_;
  }

  Envelope make_envelope(uint32_t node, Hop hop) const {
    return {&record_, topology_.first_ranks[node], 2 * tag_ + hop};
  }

  std::vector<Arrival> list_arrivals() const {
    std::vector<uint32_t> neighbours;
    for (uint32_t node = 0; node < topology_.node_count; ++node) {
      if (node / width_ == own_node_ / width_ || node % width_ == own_node_ % width_)
        neighbours.push_back(node);
    }
    std::vector<Arrival> arrivals;
    for (const uint32_t source : neighbours) {
      Arrival arrival{source};
      std::ranges::copy_if(neighbours, std::back_inserter(arrival.destinations), [&](uint32_t destination) {
        return select_relay(source, destination) == own_node_;
      });
      if (!arrival.destinations.empty()) arrivals.push_back(std::move(arrival));
    }
    return arrivals;
  }

  Task receive_arrival(Arrival& arrival) const {
    const Envelope envelope = make_envelope(arrival.source, kFirstHop);
    arrival.table.resize(arrival.destinations.size());
    Task receive = messenger_.receive_message(envelope, BufferList(std::as_bytes(std::span(arrival.table))));
    co_await receive;
    size_t size_bytes = 0;
    for (const BlockSummary& summary : arrival.table) size_bytes += summary.size_bytes;
    arrival.data = std::make_unique_for_overwrite<std::byte[]>(size_bytes);
    receive = receive_block(messenger_, envelope, {{ByteSpan(arrival.data.get(), size_bytes)}, size_bytes});
    co_await receive;
  }

  Messenger& messenger_;
  const Topology& topology_;
  const OperationRecord& record_;
  uint64_t tag_;
  uint32_t own_node_;
  uint32_t width_;
};

}  // namespace

void NodeBlock::append_piece(ByteSpan piece) {
  if (!piece.empty()) pieces.push_back(piece);
  size_bytes += piece.size();
  digest = extend_hash(digest, piece.size());
}

void NodeBlock::append_block(const NodeBlock& block) {
  pieces.insert(pieces.end(), block.pieces.begin(), block.pieces.end());
  size_bytes += block.size_bytes;
  digest = extend_hash(digest, block.digest);
}

Task send_block(Messenger& messenger, Envelope envelope, NodeBlock block) {
  const OperationRecord record = make_block_record(envelope, block);
  envelope.record = &record;
  std::vector<std::byte> buffer;
  if (is_fragmented(block)) {
    buffer.reserve(block.size_bytes);
    for (const ByteSpan piece : block.pieces) buffer.insert(buffer.end(), piece.begin(), piece.end());
    block.pieces.assign(1, buffer);
  }
  const Task send = messenger.send_message(envelope, make_payload(block));
  co_await send;
}

Task receive_block(Messenger& messenger, Envelope envelope, NodeBlock block) {
  const OperationRecord record = make_block_record(envelope, block);
  envelope.record = &record;
  std::vector<std::byte> buffer(is_fragmented(block) ? block.size_bytes : 0);
  const Task receive =
      messenger.receive_message(envelope, buffer.empty() ? make_payload(block) : BufferList(buffer));
  co_await receive;
  if (buffer.empty()) co_return;
  const std::byte* data = buffer.data();
  for (const ByteSpan piece : block.pieces) {
    std::memcpy(const_cast<std::byte*>(piece.data()), data, piece.size());
    data += piece.size();
  }
}

Task exchange_over_grid(Messenger& messenger, const Topology& topology, const OperationRecord& record,
                        uint64_t tag, std::vector<NodeBlock> outgoing, std::vector<NodeBlock> incoming) {
  const GridExchange exchange(messenger, topology, record, tag);
  const Task receive = exchange.receive_from_relays(incoming);
  const Task send = exchange.send_to_relays(outgoing);
  co_await exchange.relay_blocks();
  co_await send;
  co_await receive;
}

}  // namespace lockstep::collectives
