#include "collectives/region_allreduce.h"

namespace lockstep::collectives {
namespace {

constexpr uint64_t kTermsTag = 0;
constexpr uint64_t kSumsTag = 1;

/// Writes the sum of the node's contributions to `packed`, row after row.
void pack_tile(const NodeMemory& memory, const NodeTile& tile, std::byte* packed) {
  const size_t row_size_bytes = tile.shape.row_size_bytes;
  if (tile.contributed.empty()) std::memset(packed, 0, tile.shape.get_size_bytes());
  for (const TileUse& use : tile.contributed) {
    for (size_t row = 0; row < tile.shape.row_count; ++row) {
      const std::byte* source = memory.get_address(use.offset + row * use.row_stride_bytes);
      if (&use == tile.contributed.data()) {
        std::memcpy(packed + row * row_size_bytes, source, row_size_bytes);
      } else {
        accumulate_bytes(tile.kernel, {packed + row * row_size_bytes, row_size_bytes}, source);
      }
    }
  }
}

void unpack_tile(const NodeMemory& memory, const NodeTile& tile, const std::byte* packed) {
  for (const TileUse& use : tile.needed) {
    for (size_t row = 0; row < tile.shape.row_count; ++row) {
      std::memcpy(memory.get_address(use.offset + row * use.row_stride_bytes),
                  packed + row * tile.shape.row_size_bytes, tile.shape.row_size_bytes);
    }
  }
}

/// Calls `function` with each tile of `message` and its address in the payload.
void visit_tiles(auto& message, auto function) {
  std::byte* packed = message.payload.data();
  for (const NodeTile* tile : message.tiles) {
    function(*tile, packed);
    packed += tile->shape.get_size_bytes();
  }
}

}  // namespace

std::vector<RegionAllreduce::Message> RegionAllreduce::make_messages(const Topology& topology,
                                                                     const TileRoutes& routes) {
  std::vector<Message> messages;
  for (const auto& [node, tiles] : routes) {
    size_t size_bytes = 0;
    for (const NodeTile* tile : tiles) size_bytes += tile->shape.get_size_bytes();
    messages.push_back({get_region_driver(topology, node), tiles, std::vector<std::byte>(size_bytes)});
  }
  return messages;
}

void RegionAllreduce::allocate_buffers(const Topology& topology) {
  sums_.resize(plan_.sums_size_bytes);
  outgoing_terms_ = make_messages(topology, plan_.outgoing_terms);
  incoming_terms_ = make_messages(topology, plan_.incoming_terms);
  incoming_sums_ = make_messages(topology, plan_.incoming_sums);
}

MutableByteSpan RegionAllreduce::get_sum(const NodeTile& tile) {
  return std::span(sums_).subspan(tile.sum_offset, tile.shape.get_size_bytes());
}

void RegionAllreduce::send_terms(Context& context, const OperationRecord& record) {
  for (Message& message : outgoing_terms_) {
    visit_tiles(message, [&](const NodeTile& tile, std::byte* packed) { pack_tile(*context.memory, tile, packed); });
    message.transfer =
        context.messenger.send_message({&record, message.peer_rank, kTermsTag}, BufferList(message.payload));
  }
}

std::vector<Task> RegionAllreduce::send_sums(Context& context, const OperationRecord& record) {
  std::vector<Task> sends;
  for (const auto& [node, tiles] : plan_.outgoing_sums) {
    BufferList payload;
    for (const NodeTile* tile : tiles) payload.append_bytes(get_sum(*tile));
    sends.push_back(context.messenger.send_message({&record, get_region_driver(context.topology, node), kSumsTag},
                                                   std::move(payload)));
  }
  return sends;
}

Task RegionAllreduce::execute_plan(Context& context, const OperationRecord& record) {
  const uint64_t execution_index = started_count_++;
  co_await context.executor.wait_until([this, execution_index] { return completed_count_ == execution_index; });
  if (execution_index == 0) allocate_buffers(context.topology);
  const NodeMemory& memory = *context.memory;
  const auto post_receives = [&](std::vector<Message>& messages, uint64_t tag) {
    for (Message& message : messages) {
      message.transfer = context.messenger.receive_message({&record, message.peer_rank, tag}, BufferList(message.payload));
    }
  };
  post_receives(incoming_terms_, kTermsTag);
  post_receives(incoming_sums_, kSumsTag);
  // Every contribution is read here, before any sum is written, so needed and contributed patches may overlap.
  send_terms(context, record);
  for (const NodeTile* tile : plan_.owned_tiles) pack_tile(memory, *tile, get_sum(*tile).data());

  for (Message& message : incoming_terms_) {
    co_await message.transfer;
    visit_tiles(message, [this](const NodeTile& tile, std::byte* packed) {
      accumulate_bytes(tile.kernel, get_sum(tile), packed);
    });
  }
  const std::vector<Task> sends = send_sums(context, record);
  for (const NodeTile* tile : plan_.owned_tiles) unpack_tile(memory, *tile, get_sum(*tile).data());
  for (Message& message : incoming_sums_) {
    co_await message.transfer;
    visit_tiles(message, [&](const NodeTile& tile, std::byte* packed) { unpack_tile(memory, tile, packed); });
  }
  for (const Message& message : outgoing_terms_) co_await message.transfer;
  for (const Task& send : sends) co_await send;
  ++completed_count_;
}

}  // namespace lockstep::collectives
