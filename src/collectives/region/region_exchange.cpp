#include "collectives/region/region_exchange.h"

namespace lockstep::collectives {
namespace {

constexpr uint64_t kTermsTag = 0;
constexpr uint64_t kSumsTag = 1;

size_t get_maximum_encoded_size(std::span<const NodeTile* const> tiles) {
  size_t size_bytes = 0;
  for (const NodeTile* tile : tiles) size_bytes += get_maximum_packed_size(tile->shape.get_size_bytes());
  return size_bytes;
}

}  // namespace

std::vector<RegionExchange::Message> RegionExchange::make_messages(const Topology& topology,
                                                                   const TileRoutes& routes) {
  std::vector<Message> messages;
  for (const auto& [node, tiles] : routes) {
    const size_t capacity_bytes = get_maximum_encoded_size(tiles);
    messages.push_back({topology.first_ranks[node], tiles, capacity_bytes,
                        std::make_unique_for_overwrite<std::byte[]>(capacity_bytes)});
  }
  return messages;
}

RegionExchange::RegionExchange(Context& context, const RegionPlan& plan)
    : context_(context), plan_(plan), codec_(plan.tiles) {
  const Topology& topology = context.topology;
  for (const NodeTile* tile : plan.owned_tiles) {
    if (tile->is_shared) {
      shared_tiles_.push_back(tile);
    } else if (!tile->is_in_place()) {
      local_tiles_.push_back(tile);
    }
  }
  sum_buffer_ = std::make_unique_for_overwrite<std::byte[]>(get_maximum_encoded_size(shared_tiles_));
  encoded_sums_.resize(plan_.tiles.size());
  outgoing_terms_ = make_messages(topology, plan_.outgoing_terms);
  incoming_terms_ = make_messages(topology, plan_.incoming_terms);
  incoming_sums_ = make_messages(topology, plan_.incoming_sums);
}

Task RegionExchange::send_terms(const OperationRecord& record, const Message& message) {
  co_await wait_for_tiles(message.tiles);
  std::byte* end = message.payload.get();
  for (const NodeTile* tile : message.tiles)
    end = TileCodec::encode_tile(*tile, codec_.read_terms(*tile), end);
  const Task send = context_.messenger.send_message({&record, message.peer_rank, kTermsTag},
                                                    BufferList(ByteSpan(message.payload.get(), end)));
  co_await send;
}

// Each tile is summed while it is in the L1 cache. Every message lists its tiles in the owner's order.
Status RegionExchange::sum_shared_tiles() {
  struct Reader {
    uint32_t peer_rank;
    std::span<const NodeTile* const> tiles;
    ByteSpan input;
  };
  std::vector<Reader> readers;
  for (const Message& message : incoming_terms_) {
    readers.push_back({message.peer_rank, message.tiles, {message.payload.get(), message.size_bytes}});
  }
  std::byte* output = sum_buffer_.get();
  for (const NodeTile* tile : shared_tiles_) {
    const StridedRows sum = codec_.begin_sum(*tile);
    for (Reader& reader : readers) {
      if (reader.tiles.empty() || reader.tiles.front() != tile) continue;
      reader.tiles = reader.tiles.subspan(1);
      if (!TileCodec::add_terms(*tile, reader.input, sum)) {
        return make_malformed_payload_error(reader.peer_rank);
      }
    }
    codec_.store_sum(*tile, sum);
    if (!tile->is_shared) continue;
    std::byte* const end = TileCodec::encode_tile(*tile, sum, output);
    encoded_sums_[tile - plan_.tiles.data()] = {std::exchange(output, end), end};
  }
  return {};
}

std::vector<Task> RegionExchange::send_sums(const OperationRecord& record) {
  std::vector<Task> sends;
  for (const auto& [node, tiles] : plan_.outgoing_sums) {
    BufferList payload;
    for (const NodeTile* tile : tiles) payload.append_bytes(encoded_sums_[tile - plan_.tiles.data()]);
    sends.push_back(context_.messenger.send_message({&record, context_.topology.first_ranks[node], kSumsTag},
                                                    std::move(payload)));
  }
  return sends;
}

Status RegionExchange::store_sums(const Message& message) {
  ByteSpan input(message.payload.get(), message.size_bytes);
  for (const NodeTile* tile : message.tiles) {
    if (!codec_.decode_sum(*tile, input)) {
      return make_malformed_payload_error(message.peer_rank);
    }
  }
  return {};
}

Task RegionExchange::exchange_tiles(const OperationRecord& record, size_t offset_bytes,
                                    uint32_t active_rank_count, const TileProgress* progress) {
  progress_ = progress;
  codec_.set_active_rank_count(active_rank_count);
  codec_.set_base_address(context_.memory->get_address(offset_bytes));
  const auto post_receives = [&](std::vector<Message>& messages, uint64_t tag) {
    for (Message& message : messages) {
      message.transfer = context_.messenger.receive_message(
          {&record, message.peer_rank, tag},
          BufferList(ByteSpan(message.payload.get(), message.capacity_bytes)), &message.size_bytes);
    }
  };
  post_receives(incoming_terms_, kTermsTag);
  post_receives(incoming_sums_, kSumsTag);
  for (Message& message : outgoing_terms_) message.transfer = send_terms(record, message);

  co_await wait_for_tiles(shared_tiles_);
  for (const Message& message : incoming_terms_) co_await message.transfer;
  Status status = sum_shared_tiles();
  if (!status.ok()) co_await context_.executor.report_error(status);
  const std::vector<Task> sends = send_sums(record);
  for (const Message& message : incoming_sums_) {
    co_await message.transfer;
    status = store_sums(message);
    if (!status.ok()) co_await context_.executor.report_error(status);
  }
  co_await wait_for_tiles(local_tiles_);
  for (const NodeTile* tile : local_tiles_) codec_.store_sum(*tile, codec_.begin_sum(*tile));
  for (const Message& message : outgoing_terms_) co_await message.transfer;
  for (const Task& send : sends) co_await send;
}

}  // namespace lockstep::collectives
