#include "collectives/region/region_exchange.h"

#include "collectives/transport/integer_packing.h"
#include "utilities/vector_clones.h"

namespace lockstep::collectives {
namespace {

constexpr uint64_t kTermsTag = 0;
constexpr uint64_t kSumsTag = 1;

/// A tile's rows are too short for the hardware prefetcher, and for a call of memcpy. The next tile usually
/// continues them, so this prefetches its rows.
LOCKSTEP_VECTOR_CLONES void copy_rows(TileShape shape, const std::byte* source, size_t source_stride_bytes,
                                      std::byte* destination, size_t destination_stride_bytes) {
  const size_t size_bytes = shape.row_size_bytes;
  for (size_t row = 0; row < shape.row_count; ++row) {
    size_t offset = 0;
    for (; offset + kCacheLineSizeBytes <= size_bytes; offset += kCacheLineSizeBytes) {
      __builtin_prefetch(source + offset + size_bytes + kCacheLineSizeBytes);
      __builtin_prefetch(destination + offset + size_bytes + kCacheLineSizeBytes);
      std::memcpy(destination + offset, source + offset, kCacheLineSizeBytes);
    }
    if (offset < size_bytes) std::memcpy(destination + offset, source + offset, size_bytes - offset);
    source += source_stride_bytes;
    destination += destination_stride_bytes;
  }
}

/// Writes the sum of the node's contributions to `values`, row after row.
void gather_tile(const std::byte* base, const NodeTile& tile, std::byte* values) {
  if (tile.contributed.empty()) {
    std::memset(values, 0, tile.shape.get_size_bytes());
    return;
  }
  const size_t row_size_bytes = tile.shape.row_size_bytes;
  const TileUse& first = tile.contributed.front();
  copy_rows(tile.shape, base + first.offset, first.row_stride_bytes, values, row_size_bytes);
  for (const TileUse& use : tile.contributed.subspan(1)) {
    for (size_t row = 0; row < tile.shape.row_count; ++row) {
      accumulate_bytes(tile.kernel, {values + row * row_size_bytes, row_size_bytes},
                       base + use.offset + row * use.row_stride_bytes);
    }
  }
}

void scatter_tile(std::byte* base, const NodeTile& tile, const std::byte* values) {
  for (const TileUse& use : tile.needed) {
    copy_rows(tile.shape, values, tile.shape.row_size_bytes, base + use.offset, use.row_stride_bytes);
  }
}

/// Returns whether the tile's only contribution is already where its sum is needed.
bool is_summed_in_place(const NodeTile& tile) {
  return !tile.is_shared && tile.contributed.size() == 1 && tile.needed.size() == 1 &&
         tile.contributed[0].offset == tile.needed[0].offset &&
         tile.contributed[0].row_stride_bytes == tile.needed[0].row_stride_bytes;
}

size_t get_maximum_encoded_size(std::span<const NodeTile* const> tiles) {
  size_t size_bytes = 0;
  for (const NodeTile* tile : tiles) size_bytes += get_maximum_packed_size(tile->shape.get_size_bytes());
  return size_bytes;
}

/// Returns the end of the output.
std::byte* encode_tile(const NodeTile& tile, const std::byte* values, std::byte* output) {
  const size_t size_bytes = tile.shape.get_size_bytes();
  return is_packed_type(tile.shape.type) ? pack_integers({values, size_bytes}, output)
                                         : std::copy_n(values, size_bytes, output);
}

/// Removes the tile from the front of `input`. Returns false if it is malformed.
bool decode_tile(const NodeTile& tile, ByteSpan& input, std::byte* values, UnpackMode mode) {
  const MutableByteSpan output(values, tile.shape.get_size_bytes());
  if (is_packed_type(tile.shape.type)) return unpack_integers(input, output, mode);
  if (input.size() < output.size()) return false;
  if (mode == UnpackMode::kAdd) {
    accumulate_bytes(tile.kernel, output, input.data());
  } else {
    copy_bytes(input.first(output.size()), values);
  }
  input = input.subspan(output.size());
  return true;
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

RegionExchange::RegionExchange(Context& context, const RegionPlan& plan) : context_(context), plan_(plan) {
  const Topology& topology = context.topology;
  for (const NodeTile& tile : plan_.tiles) {
    tile_values_.resize(std::max(tile_values_.size(), tile.shape.get_size_bytes()));
  }
  sum_buffer_ = std::make_unique_for_overwrite<std::byte[]>(get_maximum_encoded_size(plan_.owned_tiles));
  encoded_sums_.resize(plan_.tiles.size());
  outgoing_terms_ = make_messages(topology, plan_.outgoing_terms);
  incoming_terms_ = make_messages(topology, plan_.incoming_terms);
  incoming_sums_ = make_messages(topology, plan_.incoming_sums);
}

void RegionExchange::send_terms(const OperationRecord& record) {
  for (Message& message : outgoing_terms_) {
    std::byte* end = message.payload.get();
    for (const NodeTile* tile : message.tiles) {
      gather_tile(base_, *tile, tile_values_.data());
      end = encode_tile(*tile, tile_values_.data(), end);
    }
    message.transfer = context_.messenger.send_message({&record, message.peer_rank, kTermsTag},
                                                       BufferList(ByteSpan(message.payload.get(), end)));
  }
}

// Each tile is finished while it is in the L1 cache. Every message lists its tiles in the owner's order.
Status RegionExchange::sum_owned_tiles() {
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
  for (const NodeTile* tile : plan_.owned_tiles) {
    if (is_summed_in_place(*tile)) continue;
    gather_tile(base_, *tile, tile_values_.data());
    for (Reader& reader : readers) {
      if (reader.tiles.empty() || reader.tiles.front() != tile) continue;
      reader.tiles = reader.tiles.subspan(1);
      if (!decode_tile(*tile, reader.input, tile_values_.data(), UnpackMode::kAdd)) {
        return make_malformed_payload_error(reader.peer_rank);
      }
    }
    scatter_tile(base_, *tile, tile_values_.data());
    if (!tile->is_shared) continue;
    std::byte* const end = encode_tile(*tile, tile_values_.data(), output);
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
    if (!decode_tile(*tile, input, tile_values_.data(), UnpackMode::kReplace)) {
      return make_malformed_payload_error(message.peer_rank);
    }
    scatter_tile(base_, *tile, tile_values_.data());
  }
  return {};
}

Task RegionExchange::exchange_tiles(const OperationRecord& record, size_t offset_bytes) {
  base_ = context_.memory->get_address(offset_bytes);
  const auto post_receives = [&](std::vector<Message>& messages, uint64_t tag) {
    for (Message& message : messages) {
      message.transfer = context_.messenger.receive_message(
          {&record, message.peer_rank, tag},
          BufferList(ByteSpan(message.payload.get(), message.capacity_bytes)), &message.size_bytes);
    }
  };
  post_receives(incoming_terms_, kTermsTag);
  post_receives(incoming_sums_, kSumsTag);
  send_terms(record);

  for (const Message& message : incoming_terms_) co_await message.transfer;
  Status status = sum_owned_tiles();
  if (!status.ok()) co_await context_.executor.report_error(status);
  const std::vector<Task> sends = send_sums(record);
  for (const Message& message : incoming_sums_) {
    co_await message.transfer;
    status = store_sums(message);
    if (!status.ok()) co_await context_.executor.report_error(status);
  }
  for (const Message& message : outgoing_terms_) co_await message.transfer;
  for (const Task& send : sends) co_await send;
}

}  // namespace lockstep::collectives
