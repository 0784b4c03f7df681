#include "ptycho/solver/frame_store.h"

#include <cstring>
#include <map>
#include <numeric>

#include "ptycho/solver/frame_division.h"
#include "ptycho/solver/node_memory.h"
#include "ptycho/solver/records/tile_grid.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kCellsPerSide = uint32_t{1} << 16;

/// Precedes the record in an entry.
struct EntryHeader {
  uint64_t record_index = 0;
  uint64_t record_size_bytes = 0;
};

/// The entries that this node sends to, or receives from, one other node.
struct Transfer {
  uint64_t size_bytes = 0;
  std::vector<std::byte> entries;
};

FrameCell convert_to_cell(Position position, Position origin, Position extent) {
  const double scale = kCellsPerSide / (std::max(extent.row, extent.column) + 1);
  return {static_cast<uint16_t>((position.row - origin.row) * scale),
          static_cast<uint16_t>((position.column - origin.column) * scale)};
}

void sort_along_hilbert_curve(std::vector<StoredFrame>& frames) {
  Position first{HUGE_VAL, HUGE_VAL}, last{-HUGE_VAL, -HUGE_VAL};
  for (const StoredFrame& frame : frames) {
    const auto [row, column] = frame.view.position;
    first = {std::min(first.row, row), std::min(first.column, column)};
    last = {std::max(last.row, row), std::max(last.column, column)};
  }
  std::vector<std::pair<uint64_t, StoredFrame>> keyed_frames;
  for (const StoredFrame& frame : frames) {
    const FrameCell cell =
        convert_to_cell(frame.view.position, first, {last.row - first.row, last.column - first.column});
    keyed_frames.emplace_back(get_hilbert_index(kCellsPerSide, cell.row, cell.column), frame);
  }
  std::ranges::stable_sort(keyed_frames, {}, &std::pair<uint64_t, StoredFrame>::first);
  std::ranges::transform(keyed_frames, frames.begin(), &std::pair<uint64_t, StoredFrame>::second);
}

uint32_t sum_prefix(std::span<const uint32_t> counts, uint32_t length) {
  return std::reduce(counts.begin(), counts.begin() + length);
}

/// Starts the message `get_bytes(transfer)` for each transfer, which is keyed by its peer node, and waits.
template <typename GetBytes>
Status run_transfers(Communicator& communicator, std::map<uint32_t, Transfer>& sends,
                     std::map<uint32_t, Transfer>& receives, GetBytes get_bytes) {
  const std::span<const uint32_t> rank_counts = communicator.node_rank_counts();
  std::vector<Request> requests;
  requests.reserve(receives.size() + sends.size());
  for (auto& [node, transfer] : receives) {
    requests.push_back(communicator.start({.kind = CollectiveKind::kReceive,
                                           .output = get_bytes(transfer),
                                           .peer = sum_prefix(rank_counts, node)}));
  }
  for (auto& [node, transfer] : sends) {
    requests.push_back(communicator.start({.kind = CollectiveKind::kSend,
                                           .input = get_bytes(transfer),
                                           .peer = sum_prefix(rank_counts, node)}));
  }
  for (Request& request : requests) LOCKSTEP_RETURN_IF_ERROR(request.wait());
  return {};
}

}  // namespace

Result<FrameStore> FrameStore::create(Communicator& communicator, std::span<const OwnedInputRecord> frames) {
  size_t size_bytes = 0;
  for (const OwnedInputRecord& frame : frames) size_bytes += sizeof(EntryHeader) + frame.bytes.size();
  FrameStore store;
  LOCKSTEP_RETURN_IF_ERROR(store.replace_entries(communicator, size_bytes, [&](std::byte* destination) {
    for (const OwnedInputRecord& frame : frames) {
      const EntryHeader header{frame.record_index, frame.bytes.size()};
      destination = std::ranges::copy(encode_value(header), destination).out;
      destination = std::ranges::copy(frame.bytes, destination).out;
    }
  }));
  LOCKSTEP_ASSIGN_OR_RETURN(store.count_buffer_,
                            communicator.allocate_node_buffer(communicator.node_count() * sizeof(uint32_t)));
  const std::span<uint32_t> counts = store.count_buffer_.as_span<uint32_t>();
  if (communicator.local_rank() == 0) counts[communicator.node_index()] = store.frames_.size();
  LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(counts).wait());
  return store;
}

Status FrameStore::divide_frames(Communicator& communicator, Position origin, Position extent,
                                 float node_speed) {
  const std::span<uint32_t> counts = count_buffer_.as_span<uint32_t>();
  std::span<float> speeds;
  std::span<FrameCell> cells;
  NodeArrayAllocator allocator;
  allocator.add_array(speeds, counts.size());
  allocator.add_array(cells, sum_prefix(counts, communicator.node_count()));
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer table, allocator.allocate_arrays(communicator));
  if (communicator.local_rank() == 0) {
    speeds[communicator.node_index()] = node_speed;
    std::ranges::transform(
        frames_, cells.begin() + sum_prefix(counts, communicator.node_index()),
        [&](const StoredFrame& frame) { return convert_to_cell(frame.view.position, origin, extent); });
  }
  // One node writes each value, so an integer sum copies its bits.
  LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(table.as_span<uint32_t>()).wait());

  std::vector<std::byte> entries;
  if (communicator.local_rank() == 0) {
    const std::vector<uint32_t> frame_nodes = assign_frames_to_nodes(
        cells, counts, convert_speeds_to_weights(speeds, communicator.node_rank_counts()));
    LOCKSTEP_ASSIGN_OR_RETURN(entries, exchange_entries(communicator, frame_nodes));
    std::ranges::fill(counts, 0);
    for (const uint32_t node : frame_nodes) ++counts[node];
  }
  return replace_entries(communicator, entries.size(),
                         [&](std::byte* destination) { std::ranges::copy(entries, destination); });
}

Status FrameStore::replace_entries(Communicator& communicator, size_t size_bytes,
                                   const std::function<void(std::byte*)>& write_entries) {
  frames_.clear();
  entry_buffer_ = {};
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<size_t> offsets,
                            compute_node_offsets(communicator, size_bytes));
  std::span<std::byte> entries;
  NodeArrayAllocator allocator;
  allocator.add_array(entries, offsets.back());
  LOCKSTEP_ASSIGN_OR_RETURN(entry_buffer_, allocator.allocate_arrays(communicator));
  write_entries(entries.data() + offsets[communicator.local_rank()]);
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  while (!entries.empty()) {
    EntryHeader header;
    std::memcpy(&header, entries.data(), sizeof(header));
    const ByteSpan entry = entries.first(sizeof(header) + header.record_size_bytes);
    LOCKSTEP_ASSIGN_OR_RETURN(const InputRecord view, parse_input_record(entry.subspan(sizeof(header))));
    frames_.push_back({header.record_index, view, entry});
    entries = entries.subspan(entry.size());
  }
  sort_along_hilbert_curve(frames_);
  return {};
}

Result<std::vector<std::byte>> FrameStore::exchange_entries(Communicator& communicator,
                                                            std::span<const uint32_t> frame_nodes) const {
  const uint32_t own_node = communicator.node_index();
  std::vector<std::byte> entries;
  std::map<uint32_t, Transfer> sends, receives;
  auto next_frame_node = frame_nodes.begin();
  for (uint32_t holder = 0; holder < communicator.node_count(); ++holder) {
    for (uint32_t index = 0; index < get_node_frame_counts()[holder]; ++index) {
      const uint32_t node = *next_frame_node++;
      if (holder == own_node) {
        std::vector<std::byte>& destination = node == own_node ? entries : sends[node].entries;
        destination.insert(destination.end(), frames_[index].entry.begin(), frames_[index].entry.end());
      } else if (node == own_node) {
        receives.try_emplace(holder);
      }
    }
  }
  LOCKSTEP_RETURN_IF_ERROR(run_transfers(communicator, sends, receives, [](Transfer& transfer) {
    transfer.size_bytes = transfer.entries.size();
    return std::as_writable_bytes(std::span(&transfer.size_bytes, 1));
  }));
  LOCKSTEP_RETURN_IF_ERROR(run_transfers(communicator, sends, receives, [](Transfer& transfer) {
    transfer.entries.resize(transfer.size_bytes);
    return std::span(transfer.entries);
  }));
  sends.clear();
  for (const auto& [node, transfer] : receives)
    entries.insert(entries.end(), transfer.entries.begin(), transfer.entries.end());
  return entries;
}

}  // namespace lockstep::ptycho
