#include "ptycho/solver/input/frame_exchange.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <numeric>

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

/// Precedes the record in an entry.
struct EntryHeader {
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

Result<std::vector<ReceivedFrame>> parse_entries(ByteSpan entries) {
  std::vector<ReceivedFrame> frames;
  while (!entries.empty()) {
    const auto [header, record] = pop_entry(entries);
    LOCKSTEP_ASSIGN_OR_RETURN(const InputRecord view, parse_input_record(record));
    frames.push_back({header.item_id, header.is_own != 0, view});
  }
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

/// What all nodes have read. Equal on all ranks.
struct FrameTable {
  std::span<NodeCapacity> capacities;
  std::span<uint32_t> read_counts;  ///< Of each node.
  std::span<FrameCell> cells;       ///< By rank, and then in the order of its frames.
  SharedBuffer node_buffer;
  SharedBuffer cell_buffer;
};

/// Collective. One node writes each value, so an integer sum copies its bits.
Result<FrameTable> gather_table(Communicator& communicator, std::span<const OwnedInputRecord> frames,
                                const ExchangeOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto offsets, compute_node_offsets(communicator, frames.size()));
  const uint32_t node_index = communicator.node_index();
  FrameTable table;
  NodeArrayAllocator allocator;
  allocator.add_array(table.capacities, communicator.node_count());
  allocator.add_array(table.read_counts, communicator.node_count());
  LOCKSTEP_ASSIGN_OR_RETURN(table.node_buffer, allocator.allocate_arrays(communicator));
  if (communicator.local_rank() == 0) {
    table.capacities[node_index] = options.capacity;
    table.read_counts[node_index] = offsets.back();
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(table.node_buffer.as_span<uint32_t>()).wait());

  const auto count_frames = [&](size_t end_node) {
    return std::reduce(table.read_counts.data(), table.read_counts.data() + end_node, size_t{0});
  };
  LOCKSTEP_ASSIGN_OR_RETURN(
      table.cell_buffer,
      communicator.allocate_node_buffer(count_frames(communicator.node_count()) * sizeof(FrameCell)));
  table.cells = table.cell_buffer.as_span<FrameCell>();
  std::ranges::transform(
      frames, table.cells.data() + count_frames(node_index) + offsets[communicator.local_rank()],
      [&](const OwnedInputRecord& frame) { return options.grid.get_cell(frame.view.position); });
  LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(table.cell_buffer.as_span<uint32_t>()).wait());
  return table;
}

/// Collective over the node. Returns the entries of its ranks' `frames`.
Result<SharedBuffer> gather_entries(Communicator& communicator, std::span<const OwnedInputRecord> frames) {
  size_t size_bytes = 0;
  for (const OwnedInputRecord& frame : frames) size_bytes += sizeof(EntryHeader) + frame.bytes.size();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto offsets, compute_node_offsets(communicator, size_bytes));
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_node_buffer(offsets.back()));
  std::byte* destination = buffer.bytes().data() + offsets[communicator.local_rank()];
  for (const OwnedInputRecord& frame : frames) {
    const EntryHeader header{frame.bytes.size()};
    destination = std::ranges::copy(encode_value(header), destination).out;
    destination = std::copy(frame.bytes.begin(), frame.bytes.end(), destination);
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  return buffer;
}

struct Routes {
  EntryTransfers transfers;
  std::vector<WorkGroup> groups;
};

/// Runs on each node's first rank.
Routes route_frames(Communicator& communicator, const FrameTable& table, ByteSpan entries,
                    const ExchangeOptions& options) {
  const TimelineSpan span(communicator, "route_frames");
  const uint32_t own_node = communicator.node_index();
  const double scale = options.grid.get_scale();
  const HolderPlan plan = plan_holders(table.cells, table.read_counts, table.capacities, options.holder_count,
                                       scale * options.frame_shape.height, scale * options.frame_shape.width);
  Routes routes{EntryTransfers(communicator), plan.groups};
  for (uint32_t reader = 0, index = 0; reader < communicator.node_count(); ++reader) {
    for (const uint32_t end_index = index + table.read_counts[reader]; index < end_index; ++index) {
      const std::span<const uint32_t> holders = plan.groups[plan.group_indices[index]].get_holders();
      if (reader == own_node) {
        const ByteSpan record = pop_entry(entries).second;
        for (const uint32_t holder : holders)
          routes.transfers.add_entry(holder, {record.size(), plan.item_ids[index], holder == holders[0]},
                                     record);
      } else if (std::ranges::count(holders, own_node) > 0) {
        routes.transfers.add_sender(reader);
      }
    }
  }
  return routes;
}

struct ShareSizes {
  uint64_t size_bytes;
  uint64_t group_count;
};

}  // namespace

Result<NodeShare> exchange_frames(Communicator& communicator, std::vector<OwnedInputRecord> frames,
                                  const ExchangeOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const FrameTable table, gather_table(communicator, frames, options));
  LOCKSTEP_ASSIGN_OR_RETURN(SharedBuffer entries, gather_entries(communicator, std::exchange(frames, {})));
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer size_buffer,
                            communicator.allocate_node_buffer(sizeof(ShareSizes)));
  ShareSizes& sizes = size_buffer.as_span<ShareSizes>().front();
  std::optional<Routes> routes;
  if (communicator.local_rank() == 0) {
    routes.emplace(route_frames(communicator, table, entries.bytes(), options));
    LOCKSTEP_ASSIGN_OR_RETURN(sizes.size_bytes, routes->transfers.exchange_sizes());
    sizes.group_count = routes->groups.size();
  }
  entries = {};
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());

  const TimelineSpan span(communicator, "receive_frames");
  NodeShare share;
  NodeArrayAllocator allocator;
  allocator.add_array(share.groups, sizes.group_count);
  LOCKSTEP_ASSIGN_OR_RETURN(share.group_buffer, allocator.allocate_arrays(communicator));
  LOCKSTEP_ASSIGN_OR_RETURN(share.buffer, communicator.allocate_node_buffer(sizes.size_bytes));
  if (routes) {
    std::ranges::copy(routes->groups, share.groups.begin());
    LOCKSTEP_RETURN_IF_ERROR(routes->transfers.receive_entries(share.buffer.bytes()));
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  LOCKSTEP_ASSIGN_OR_RETURN(share.frames, parse_entries(share.buffer.bytes()));
  options.grid.sort_frames(share.frames);
  return share;
}

}  // namespace lockstep::ptycho
