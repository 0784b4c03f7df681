#include "ptycho/solver/recovery/scan_recovery.h"

#include <bit>
#include <map>
#include <set>

#include "ptycho/records/tile_grid.h"
#include "ptycho/solver/node_memory.h"
#include "ptycho/solver/recovery/share_assignment.h"
#include "ptycho/solver/rounds/checkpoint_header.h"

namespace lockstep::ptycho {
namespace {

/// The shares of the latest layout that the nodes have. Equal on all ranks.
struct ShareTable {
  uint32_t attempt_number = 0;  ///< As in ShareId.
  /// Of several nodes with one share, as after the return of a node that was replaced, the first keeps it.
  std::vector<std::optional<uint32_t>> retained_shares;
};

/// Collective.
Result<ShareTable> gather_share_table(Communicator& communicator, ShareId own_id) {
  const TimelineSpan span(communicator, "gather_shares");
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer,
                            communicator.allocate_node_buffer(communicator.node_count() * sizeof(ShareId)));
  const std::span<ShareId> ids = buffer.as_span<ShareId>();
  if (communicator.local_rank() == 0) ids[communicator.node_index()] = own_id;
  LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(buffer.as_span<uint32_t>()).wait());
  ShareTable table{std::ranges::max(ids, {}, &ShareId::attempt_number).attempt_number};
  std::set<uint32_t> shares;
  for (const ShareId id : ids) {
    const bool keeps_share =
        id.attempt_number == table.attempt_number && shares.insert(id.share_index).second;
    table.retained_shares.push_back(keeps_share ? std::optional(id.share_index) : std::nullopt);
  }
  return table;
}

/// The messages of a node's first rank. A node without a share gets the layout, and then any frames.
class ShareTransfers {
 public:
  ShareTransfers(NodeTransport& transport, uint32_t node_index)
      : transport_(transport), node_index_(node_index) {}

  /// Sends `own_layout` to some of the nodes without a share, or returns the layout if this node is one.
  Result<std::vector<std::byte>> exchange_layout(const ShareTable& table, ByteSpan own_layout) {
    std::vector<uint32_t> sources;
    std::vector<uint32_t> destinations;
    for (uint32_t node = 0; node < table.retained_shares.size(); ++node)
      (table.retained_shares[node] ? sources : destinations).push_back(node);
    for (size_t index = 0; index < destinations.size(); ++index) {
      // Node 0 has the most other work.
      const uint32_t source = sources[sources.size() - 1 - index % sources.size()];
      if (destinations[index] == node_index_) return receive_message(source);
      if (source == node_index_)
        transport_.send_message(destinations[index], own_layout, /*is_discardable=*/false);
    }
    return std::vector<std::byte>();
  }

  void send_frames(std::span<const WorkGroup> layout_groups, const ShareAssignment& assignment,
                   std::span<const RetainedFrame> frames) {
    std::vector<uint32_t> first_ids{0};
    for (const WorkGroup& group : layout_groups) first_ids.push_back(first_ids.back() + group.item_count);
    std::map<uint32_t, std::vector<RetainedFrame>> selections;
    for (const auto& [group_index, source, destination] : assignment.transfers) {
      if (source != node_index_) continue;
      const IndexRange ids{first_ids[group_index], first_ids[group_index + 1]};
      std::ranges::copy_if(
          frames, std::back_inserter(selections[destination]),
          [&](const RetainedFrame& frame) { return frame.item_id >= ids.begin && frame.item_id < ids.end; });
    }
    for (const auto& [destination, selection] : selections) {
      std::vector<std::byte> entries(get_entries_size_bytes(selection));
      write_entries(selection, entries);
      transport_.send_message(destination, entries, /*is_discardable=*/false);
    }
  }

  /// Returns the entries of each source.
  Result<std::map<uint32_t, std::vector<std::byte>>> receive_frames(const ShareAssignment& assignment) {
    std::map<uint32_t, std::vector<std::byte>> entries;
    for (const auto& [group_index, source, destination] : assignment.transfers) {
      if (destination != node_index_ || entries.contains(source)) continue;
      LOCKSTEP_ASSIGN_OR_RETURN(entries[source], receive_message(source));
    }
    return entries;
  }

 private:
  Result<std::vector<std::byte>> receive_message(uint32_t source) {
    for (;;) {
      LOCKSTEP_RETURN_IF_ERROR(transport_.receive_messages(inbox_));
      const auto message = std::ranges::find(inbox_, source, &NodeMessage::node_index);
      if (message != inbox_.end()) {
        std::vector<std::byte> bytes = std::move(message->bytes);
        inbox_.erase(message);
        return bytes;
      }
      LOCKSTEP_RETURN_IF_ERROR(transport_.wait_for_message({source, "the wait for a lost node's share"}));
    }
  }

  NodeTransport& transport_;
  uint32_t node_index_;
  std::vector<NodeMessage> inbox_;
};

/// Collective over the node. Returns a copy of the first rank's `bytes`.
Result<SharedBuffer> copy_to_node_buffer(Communicator& communicator, ByteSpan bytes) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<size_t> offsets,
                            compute_node_offsets(communicator, bytes.size()));
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_node_buffer(offsets.back()));
  std::ranges::copy(bytes, buffer.bytes().begin());
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  return buffer;
}

/// Collective over the node, whose first rank has `transfers`. Retains the share for the next fault.
Result<RetainedShare> receive_share(Gang& gang, std::optional<ShareTransfers>& transfers,
                                    const ShareAssignment& assignment, ShareId id, ByteSpan layout) {
  const TimelineSpan span(gang.communicator(), "receive_share");
  std::map<uint32_t, std::vector<std::byte>> messages;
  if (transfers) {
    LOCKSTEP_ASSIGN_OR_RETURN(messages, transfers->receive_frames(assignment));
  }
  std::vector<RetainedFrame> frames;
  for (const auto& [source, entries] : messages)
    std::ranges::copy(parse_entries(entries), std::back_inserter(frames));
  return retain_share(gang, id, layout, frames);
}

/// Collective over the node. `share` is empty for a node without one.
Result<NodeFrames> open_share(Communicator& communicator, const ScanLayout& layout,
                              const ShareAssignment& assignment, const RetainedShare& share) {
  NodeShare node_share{.excluded_pixels = layout.excluded_pixels, .defers_decoding = true};
  NodeArrayAllocator allocator;
  allocator.add_array(node_share.groups, assignment.groups.size());
  LOCKSTEP_ASSIGN_OR_RETURN(node_share.group_buffer, allocator.allocate_arrays(communicator));
  if (communicator.local_rank() == 0) std::ranges::copy(assignment.groups, node_share.groups.begin());
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  // It only keeps the records' memory mapped.
  node_share.buffer = SharedBuffer({std::make_shared<RetainedBuffer>(share.buffer), nullptr}, 0);

  const Position extent = layout.scan.position_extent;
  const uint32_t side = std::bit_ceil(static_cast<uint32_t>(std::max(extent.row, extent.column)) + 1);
  std::multimap<std::pair<bool, uint64_t>, ReceivedFrame> ordered_frames;
  for (const auto& [layout_id, record] : parse_entries(share.entries)) {
    const ShareAssignment::ItemRange& range = assignment.find_range(layout_id);
    const bool is_own = range.home == communicator.node_index();
    const uint64_t curve_index =
        get_hilbert_index(side, static_cast<uint32_t>(record.position.row - layout.scan.origin.row),
                          static_cast<uint32_t>(record.position.column - layout.scan.origin.column));
    ordered_frames.insert(
        {{!is_own, curve_index},
         {.item_id = layout_id - range.first_layout_id + range.first_id, .is_own = is_own, .view = record}});
  }
  for (const auto& [key, frame] : ordered_frames) node_share.frames.push_back(frame);
  return make_node_frames(communicator, layout.scan, node_share);
}

KnownLayout map_layout_to_nodes(const ScanLayout& layout, const ShareAssignment& assignment,
                                const CheckpointHeader& header) {
  SharedRegion region = layout.region;
  region.node_areas.clear();
  for (const std::optional<uint32_t> share : assignment.node_shares)
    region.node_areas.push_back(share ? layout.region.node_areas[*share] : Rectangle{});
  // If the checkpoint's attempt had another layout, the speeds are wrong, which costs only time.
  std::map<std::optional<uint32_t>, SpeedReport> share_speeds;
  for (const auto& [share_index, speed] : header.speeds) share_speeds[share_index] = speed;
  std::vector<SpeedReport> speeds;
  speeds.reserve(assignment.node_shares.size());
  for (const std::optional<uint32_t> share : assignment.node_shares) speeds.push_back(share_speeds[share]);
  for (const uint32_t node : assignment.joining_nodes) speeds[node] = {};
  return {layout.placement, std::make_shared<SharedRegion>(std::move(region)), assignment.node_shares,
          assignment.joining_nodes, std::move(speeds)};
}

}  // namespace

Status retain_scan(Gang& gang, const LoadedScan& loaded, const FrameStatistics& statistics,
                   const NodeState& state) {
  const Communicator& communicator = gang.communicator();
  const NodeFrames& frames = loaded.frames;
  std::string layout;
  if (communicator.local_rank() == 0) {
    layout = encode_layout({frames.scan,
                            {frames.groups.begin(), frames.groups.end()},
                            frames.excluded_pixels,
                            loaded.given,
                            statistics,
                            state.model.placement,
                            *state.region.gang_region});
  }
  std::vector<RetainedFrame> rank_frames;
  const IndexRange part =
      get_equal_part(frames.item_ids.size(), communicator.local_rank(), communicator.local_rank_count());
  for (size_t index = part.begin; index < part.end; ++index)
    rank_frames.push_back({frames.item_ids[index], frames.get_record(index)});
  return retain_share(gang, {gang.attempt_number(), communicator.node_index()}, to_bytes(layout), rank_frames)
      .status();
}

Result<std::optional<ResumedScan>> resume_scan(Gang& gang) {
  if (gang.attempt_number() == 1) return std::nullopt;
  Communicator& communicator = gang.communicator();
  const uint32_t node_index = communicator.node_index();
  LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<RetainedShare> found, find_retained_share(gang));
  LOCKSTEP_ASSIGN_OR_RETURN(const ShareTable table,
                            gather_share_table(communicator, found ? found->id : ShareId{}));
  if (table.attempt_number == 0) return std::nullopt;
  RetainedShare share = table.retained_shares[node_index] ? *found : RetainedShare{};

  ResumedScan resumed;
  std::optional<ShareTransfers> transfers;
  std::vector<std::byte> received_layout;
  if (communicator.local_rank() == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(resumed.transport, communicator.open_node_transport(Granularity::kNode));
    LOCKSTEP_ASSIGN_OR_RETURN(
        received_layout,
        transfers.emplace(*resumed.transport, node_index).exchange_layout(table, share.layout));
  }
  SharedBuffer layout_buffer;
  if (!table.retained_shares[node_index]) {
    LOCKSTEP_ASSIGN_OR_RETURN(layout_buffer, copy_to_node_buffer(communicator, received_layout));
    share.layout = layout_buffer.bytes();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(ScanLayout layout, decode_layout(share.layout));
  const std::optional<ShareAssignment> assignment = assign_shares(
      layout.groups, static_cast<uint32_t>(layout.region.node_areas.size()), table.retained_shares);
  // Only a checkpoint has the records that load_scan writes. With one, restored_round comes last: it restores
  // the output, to which load_scan would then add those records again.
  if (!assignment || gang.restored_round() == 0) return std::nullopt;

  LOCKSTEP_RETURN_IF_ERROR(gang.wait_for_slots());
  if (std::ranges::count(assignment->joining_nodes, node_index) > 0) {
    const ShareId id{table.attempt_number, *assignment->node_shares[node_index]};
    LOCKSTEP_ASSIGN_OR_RETURN(share, receive_share(gang, transfers, *assignment, id, share.layout));
  } else if (transfers && !assignment->transfers.empty()) {
    transfers->send_frames(layout.groups, *assignment, parse_entries(share.entries));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(resumed.loaded.frames, open_share(communicator, layout, *assignment, share));
  LOCKSTEP_ASSIGN_OR_RETURN(const CheckpointHeader header, read_checkpoint_header(gang));
  resumed.layout = map_layout_to_nodes(layout, *assignment, header);
  resumed.loaded.given = std::move(layout.given);
  resumed.statistics = std::move(layout.statistics);
  return std::optional(std::move(resumed));
}

}  // namespace lockstep::ptycho
