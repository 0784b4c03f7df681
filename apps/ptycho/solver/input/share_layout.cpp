#include "ptycho/solver/input/share_layout.h"

#include <cmath>

#include "ptycho/solver/input/cell_grid.h"
#include "ptycho/solver/node_cores.h"
#include "ptycho/solver/node_memory.h"
#include "ptycho/solver/reduce_fields.h"

namespace lockstep::ptycho {
namespace {

/// A node borrows frames only while all that it holds would fit into this fraction of its available memory.
constexpr double kMaximumMemoryFraction = 0.5;

struct PlanHeader {
  FrameShape frame_shape;
  uint64_t frame_count = 0;
  uint32_t is_probe_deferred = 0;
  uint32_t has_late_positions = 0;
};

/// What read_node_input reserves for a frame, whose pixel type and compressed size are not known yet.
size_t get_reserved_size_bytes(FrameShape shape) {
  return shape.pixel_count() * sizeof(float) + get_maximum_record_size_bytes(shape);
}

/// Collective. Node buffers count against the machine's memory even where they are never written.
Result<bool> can_reserve_frames(Communicator& communicator, const ShareLayout& layout) {
  const size_t size_bytes =
      layout.count_held_frames(communicator.node_index()) * get_reserved_size_bytes(layout.frame_shape);
  // The rest is for the arrays of the rounds.
  const Status status = communicator.allocate_node_buffer(size_bytes + size_bytes / 2).status();
  if (status.code() != ErrorCode::kResourceExhausted) LOCKSTEP_RETURN_IF_ERROR(status);
  uint32_t failure_count = status.ok() ? 0 : 1;
  LOCKSTEP_RETURN_IF_ERROR(communicator.allreduce(std::span(&failure_count, 1)));
  return failure_count == 0;
}

/// Collective. Returns the capacity of each node.
Result<std::vector<NodeCapacity>> gather_capacities(Communicator& communicator, FrameShape shape) {
  LOCKSTEP_ASSIGN_OR_RETURN(const NodeCapacity capacity,
                            measure_capacity(communicator, get_reserved_size_bytes(shape)));
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer,
                            communicator.allocate_node_buffer(communicator.node_count() * sizeof(capacity)));
  const std::span<NodeCapacity> capacities = buffer.as_span<NodeCapacity>();
  if (communicator.local_rank() == 0) capacities[communicator.node_index()] = capacity;
  LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(buffer.as_span<uint32_t>()).wait());
  return std::vector(capacities.begin(), capacities.end());
}

/// Fills the arrays of `layout`, and returns the number of its groups.
uint32_t assign_planned_frames(const ScanPlan& plan, std::span<const NodeCapacity> capacities,
                               uint32_t holder_count, const ShareLayout& layout) {
  std::ranges::fill(layout.frames, PlannedFrame{});
  std::vector<Position> positions = plan.positions;
  std::erase_if(positions, [](Position position) { return std::isnan(position.row); });
  if (positions.empty()) return 0;
  const auto [top, bottom] = std::ranges::minmax(positions, {}, &Position::row);
  const auto [left, right] = std::ranges::minmax(positions, {}, &Position::column);
  const CellGrid grid({top.row, left.column}, {bottom.row - top.row, right.column - left.column});
  std::vector<FrameCell> cells(positions.size());
  std::ranges::transform(positions, cells.begin(),
                         [&](Position position) { return grid.get_cell(position); });
  const HolderPlan holders =
      plan_holders(cells, std::vector<uint32_t>(capacities.size()), capacities, holder_count,
                   grid.get_scale() * plan.frame_shape.height, grid.get_scale() * plan.frame_shape.width);
  LOCKSTEP_CHECK(holders.groups.size() <= layout.groups.size());
  std::ranges::copy(holders.groups, layout.groups.begin());
  for (size_t index = 0, cell_index = 0; index < plan.positions.size(); ++index) {
    const Position position = plan.positions[index];
    if (!std::isnan(position.row))
      layout.frames[index] = {holders.group_indices[cell_index++], plan.grid.get_partition_index(position),
                              static_cast<float>(position.row - top.row),
                              static_cast<float>(position.column - left.column)};
  }
  return holders.groups.size();
}

}  // namespace

size_t ShareLayout::count_held_frames(uint32_t node_index) const {
  size_t count = 0;
  for (const WorkGroup& group : groups)
    count += std::ranges::count(group.get_holders(), node_index) * group.item_count;
  return count;
}

uint32_t select_holder_count(const Communicator& communicator, bool shares_frames) {
  // On one host, the nodes' times show only the order of their scheduling.
  return shares_frames && !is_single_host(communicator) ? kMaximumHolderCount : 1;
}

Result<NodeCapacity> measure_capacity(Communicator& communicator, size_t frame_size_bytes) {
  NodeCapacity capacity;
  LOCKSTEP_ASSIGN_OR_RETURN(capacity.core_share, compute_core_share(communicator));
  if (is_single_host(communicator) || communicator.local_rank() != 0) return capacity;
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t available_bytes, read_available_memory_size());
  const double frame_count = kMaximumMemoryFraction * static_cast<double>(available_bytes) *
                             communicator.local_rank_count() / communicator.host_rank_count() /
                             static_cast<double>(frame_size_bytes);
  capacity.maximum_frame_count = static_cast<uint32_t>(std::min<double>(frame_count, UINT32_MAX));
  return capacity;
}

Result<ShareLayout> plan_share_layout(Communicator& communicator, const ScanPlan& plan, bool shares_frames) {
  const TimelineSpan span(communicator, "plan_layout");
  PlanHeader header;
  if (communicator.rank() == 0)
    header = {plan.frame_shape, plan.positions.size(), plan.is_probe_deferred, plan.has_late_positions};
  using HeaderSum = PendingSum<uint64_t, PlanHeader>;
  LOCKSTEP_ASSIGN_OR_RETURN(HeaderSum sum, HeaderSum::start(communicator, header));
  LOCKSTEP_ASSIGN_OR_RETURN(header, sum.wait());
  ShareLayout layout{header.frame_shape, header.is_probe_deferred != 0, header.has_late_positions != 0};
  if (header.frame_count == 0) return layout;

  LOCKSTEP_ASSIGN_OR_RETURN(const auto capacities, gather_capacities(communicator, header.frame_shape));
  uint32_t* group_count = nullptr;
  NodeArrayAllocator allocator;
  allocator.add_value(group_count);
  allocator.add_array(layout.groups, kMaximumGroupsPerNode * communicator.node_count());
  allocator.add_array(layout.frames, header.frame_count);
  LOCKSTEP_ASSIGN_OR_RETURN(layout.buffer, allocator.allocate_arrays(communicator));
  if (communicator.rank() == 0) {
    *group_count =
        assign_planned_frames(plan, capacities, select_holder_count(communicator, shares_frames), layout);
  }
  // The other nodes' values are zero, so this sum is a broadcast.
  LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(layout.buffer.as_span<uint32_t>()).wait());
  layout.groups = layout.groups.first(*group_count);
  LOCKSTEP_ASSIGN_OR_RETURN(const bool can_reserve, can_reserve_frames(communicator, layout));
  return can_reserve ? layout : ShareLayout{layout.frame_shape, layout.is_probe_deferred};
}

}  // namespace lockstep::ptycho
