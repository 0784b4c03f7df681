#include "ptycho/solver/input/frame_exchange.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <map>

#include "ptycho/records/tile_grid.h"
#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kCellsPerSide = uint32_t{1} << 15;
constexpr double kMaximumCellsPerPixel = 16;
/// Distinguishes a frame's cell in the table from the zero of any other record.
constexpr uint32_t kFrameFlag = uint32_t{1} << 31;
constexpr size_t kCapacityValueCount = sizeof(NodeCapacity) / sizeof(uint32_t);

/// Precedes the record in an entry.
struct EntryHeader {
  uint64_t record_index = 0;
  uint64_t record_size_bytes = 0;
  uint32_t item_id = 0;
  uint32_t is_own = 0;  ///< Whether the receiver is the owner.
};

/// Removes the first entry from `entries`, and returns its header and its record.
std::pair<EntryHeader, ByteSpan> pop_entry(ByteSpan& entries) {
  EntryHeader header;
  std::memcpy(&header, entries.data(), sizeof(header));
  const ByteSpan record = entries.subspan(sizeof(header), header.record_size_bytes);
  entries = entries.subspan(sizeof(header) + record.size());
  return {header, record};
}

/// Returns a power of two, so that whole positions are exact.
double select_cells_per_pixel(Position extent) {
  const double limit = kCellsPerSide / (std::max(extent.row, extent.column) + 1);
  return std::min(std::ldexp(1.0, std::ilogb(limit)), kMaximumCellsPerPixel);
}

FrameCell convert_to_cell(Position position, const ExchangeOptions& options) {
  const double scale = select_cells_per_pixel(options.extent);
  return {static_cast<uint16_t>((position.row - options.origin.row) * scale),
          static_cast<uint16_t>((position.column - options.origin.column) * scale)};
}

/// Returns the cells of the frames among `records`. Like the object, they start at the least position.
std::vector<FrameCell> list_frame_cells(std::span<const uint32_t> records) {
  std::vector<FrameCell> cells;
  cells.reserve(records.size());
  FrameCell origin{UINT16_MAX, UINT16_MAX};
  for (const uint32_t record : records) {
    if (record == 0) continue;
    const FrameCell cell = cells.emplace_back(std::bit_cast<FrameCell>(record - kFrameFlag));
    origin = {std::min(origin.row, cell.row), std::min(origin.column, cell.column)};
  }
  for (FrameCell& cell : cells)
    cell = {static_cast<uint16_t>(cell.row - origin.row), static_cast<uint16_t>(cell.column - origin.column)};
  return cells;
}

Result<std::vector<ReceivedFrame>> parse_entries(ByteSpan entries, const ExchangeOptions& options) {
  using KeyedFrame = std::pair<std::pair<bool, uint64_t>, ReceivedFrame>;
  std::vector<KeyedFrame> keyed_frames;
  while (!entries.empty()) {
    const auto [header, record] = pop_entry(entries);
    LOCKSTEP_ASSIGN_OR_RETURN(const InputRecord view, parse_input_record(record));
    const FrameCell cell = convert_to_cell(view.position, options);
    keyed_frames.emplace_back(
        std::pair(header.is_own == 0, get_hilbert_index(kCellsPerSide, cell.row, cell.column)),
        ReceivedFrame{header.record_index, header.item_id, header.is_own != 0, view});
  }
  std::ranges::stable_sort(keyed_frames, {}, &KeyedFrame::first);
  std::vector<ReceivedFrame> frames(keyed_frames.size());
  std::ranges::transform(keyed_frames, frames.begin(), &KeyedFrame::second);
  return frames;
}

/// The messages between the first ranks of the nodes: the size of a sender's entries, then the entries.
class EntryTransfers {
 public:
  explicit EntryTransfers(Communicator& communicator) : communicator_(communicator) {
    for (const uint32_t count : communicator.node_rank_counts())
      first_ranks_.push_back(first_ranks_.back() + count);
  }

  void add_entry(uint32_t node, const EntryHeader& header, ByteSpan record) {
    std::vector<std::byte>& entries =
        node == communicator_.node_index() ? local_entries_ : sends_[node].entries;
    const ByteSpan header_bytes = std::as_bytes(std::span(&header, 1));
    entries.insert(entries.end(), header_bytes.begin(), header_bytes.end());
    entries.insert(entries.end(), record.begin(), record.end());
  }

  void add_sender(uint32_t node) { receive_sizes_.try_emplace(node); }

  /// Starts the sends, and returns the size of all entries for this node.
  Result<uint64_t> exchange_sizes() {
    for (auto& [node, send] : sends_) {
      send.size_bytes = send.entries.size();
      for (const ByteSpan bytes : {std::as_bytes(std::span(&send.size_bytes, 1)), ByteSpan(send.entries)}) {
        requests_.push_back(
            communicator_.start({.kind = CollectiveKind::kSend, .input = bytes, .peer = first_ranks_[node]}));
      }
    }
    uint64_t total_size_bytes = local_entries_.size();
    for (auto& [node, size_bytes] : receive_sizes_) {
      LOCKSTEP_RETURN_IF_ERROR(communicator_.receive(std::span(&size_bytes, 1), first_ranks_[node]));
      total_size_bytes += size_bytes;
    }
    return total_size_bytes;
  }

  Status receive_entries(MutableByteSpan entries) {
    for (const auto& [node, size_bytes] : receive_sizes_) {
      requests_.push_back(communicator_.start({.kind = CollectiveKind::kReceive,
                                               .output = entries.first(size_bytes),
                                               .peer = first_ranks_[node]}));
      entries = entries.subspan(size_bytes);
    }
    std::ranges::copy(local_entries_, entries.begin());
    for (Request& request : requests_) LOCKSTEP_RETURN_IF_ERROR(request.wait());
    return {};
  }

 private:
  struct Send {
    uint64_t size_bytes = 0;
    std::vector<std::byte> entries;
  };

  Communicator& communicator_;
  std::vector<uint32_t> first_ranks_{0};
  std::vector<std::byte> local_entries_;
  std::map<uint32_t, Send> sends_;
  std::map<uint32_t, uint64_t> receive_sizes_;
  std::vector<Request> requests_;
};

}  // namespace

struct FrameExchange::Routes {
  EntryTransfers transfers;
  std::vector<WorkGroup> groups;
};

Result<FrameExchange> FrameExchange::start(Communicator& communicator,
                                           std::span<const OwnedInputRecord> frames, uint64_t record_count,
                                           const ExchangeOptions& options) {
  size_t size_bytes = 0;
  for (const OwnedInputRecord& frame : frames) size_bytes += sizeof(EntryHeader) + frame.bytes.size();
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<size_t> offsets,
                            compute_node_offsets(communicator, size_bytes));
  const size_t node_count = communicator.node_count();
  FrameExchange exchange;
  exchange.communicator_ = &communicator;
  exchange.options_ = options;
  NodeArrayAllocator allocator;
  allocator.add_array(exchange.table_, (kCapacityValueCount + 1) * node_count + record_count);
  allocator.add_value(exchange.share_sizes_);
  allocator.add_array(exchange.read_entries_, offsets.back());
  LOCKSTEP_ASSIGN_OR_RETURN(exchange.buffer_, allocator.allocate_arrays(communicator));

  const std::span<uint32_t> table = exchange.table_;
  if (communicator.local_rank() == 0)
    std::memcpy(&table[kCapacityValueCount * communicator.node_index()], &options.capacity,
                sizeof(NodeCapacity));
  const std::span<uint32_t> read_counts = table.subspan(kCapacityValueCount * node_count, node_count);
  std::atomic_ref(read_counts[communicator.node_index()]) += static_cast<uint32_t>(frames.size());
  for (const OwnedInputRecord& frame : frames) {
    table.last(record_count)[frame.record_index] =
        kFrameFlag + std::bit_cast<uint32_t>(convert_to_cell(frame.view.position, options));
  }
  // One node writes each value, so an integer sum copies its bits.
  exchange.table_request_ = communicator.start_node_allreduce(table);

  std::byte* destination = exchange.read_entries_.data() + offsets[communicator.local_rank()];
  for (const OwnedInputRecord& frame : frames) {
    const EntryHeader header{frame.record_index, frame.bytes.size()};
    destination = std::ranges::copy(encode_value(header), destination).out;
    destination = std::copy(frame.bytes.begin(), frame.bytes.end(), destination);
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  return exchange;
}

FrameExchange::Routes FrameExchange::route_frames() const {
  const TimelineSpan span(*communicator_, "route_frames");
  const uint32_t node_count = communicator_->node_count();
  const uint32_t own_node = communicator_->node_index();
  std::vector<NodeCapacity> capacities(node_count);
  std::ranges::copy(std::as_bytes(table_.first(kCapacityValueCount * node_count)),
                    std::as_writable_bytes(std::span(capacities)).begin());
  const std::span<const uint32_t> read_counts = table_.subspan(kCapacityValueCount * node_count, node_count);
  const std::vector<FrameCell> cells =
      list_frame_cells(table_.subspan((kCapacityValueCount + 1) * node_count));
  const double scale = select_cells_per_pixel(options_.extent);
  const HolderPlan plan =
      plan_holders(cells, read_counts, capacities, options_.holder_count, scale * options_.frame_shape.height,
                   scale * options_.frame_shape.width);

  Routes routes{EntryTransfers(*communicator_), plan.groups};
  ByteSpan entries = read_entries_;
  for (uint32_t reader = 0, index = 0; reader < node_count; ++reader) {
    for (const uint32_t end_index = index + read_counts[reader]; index < end_index; ++index) {
      const std::span<const uint32_t> holders = plan.groups[plan.group_indices[index]].get_holders();
      if (reader == own_node) {
        const auto [header, record] = pop_entry(entries);
        for (const uint32_t holder : holders) {
          routes.transfers.add_entry(
              holder, {header.record_index, record.size(), plan.item_ids[index], holder == holders[0]},
              record);
        }
      } else if (std::ranges::count(holders, own_node) > 0) {
        routes.transfers.add_sender(reader);
      }
    }
  }
  return routes;
}

Result<NodeShare> FrameExchange::receive_share() {
  LOCKSTEP_RETURN_IF_ERROR(table_request_.wait());
  std::optional<Routes> routes;
  if (communicator_->local_rank() == 0) {
    routes.emplace(route_frames());
    LOCKSTEP_ASSIGN_OR_RETURN(share_sizes_->size_bytes, routes->transfers.exchange_sizes());
    share_sizes_->group_count = routes->groups.size();
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator_->node_barrier());

  const TimelineSpan span(*communicator_, "receive_frames");
  NodeShare share;
  NodeArrayAllocator allocator;
  allocator.add_array(share.groups, share_sizes_->group_count);
  LOCKSTEP_ASSIGN_OR_RETURN(share.group_buffer, allocator.allocate_arrays(*communicator_));
  LOCKSTEP_ASSIGN_OR_RETURN(share.buffer, communicator_->allocate_node_buffer(share_sizes_->size_bytes));
  buffer_ = {};
  if (routes) {
    std::ranges::copy(routes->groups, share.groups.begin());
    LOCKSTEP_RETURN_IF_ERROR(routes->transfers.receive_entries(share.buffer.bytes()));
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator_->node_barrier());
  LOCKSTEP_ASSIGN_OR_RETURN(share.frames, parse_entries(share.buffer.bytes(), options_));
  return share;
}

}  // namespace lockstep::ptycho
