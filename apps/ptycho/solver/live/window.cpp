#include "ptycho/solver/live/window.h"

#include <cmath>

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

/// Collective over the node. Returns `frames` with the scan's placement applied, and with positions relative
/// to a whole pixel of the scan's object, which becomes the corner of `area`. Placing them again adds only
/// the margin.
Result<NodeFrames> move_to_window(Communicator& communicator, const NodeFrames& frames,
                                  const ScanSummary& planned_scan, const FramePlacement& placement,
                                  Rectangle& area) {
  const PositionMapping mapping(planned_scan, placement);
  const ScanSummary& scan = frames.scan;
  const Position offset{scan.origin.row - planned_scan.origin.row,
                        scan.origin.column - planned_scan.origin.column};
  const double margin = mapping.get_placed_scan().margin;
  const auto map_position = [&](Position position) {
    const Position mapped =
        mapping.map_position({position.row + offset.row, position.column + offset.column});
    return Position{std::max(mapped.row - margin, 0.0), std::max(mapped.column - margin, 0.0)};
  };
  const Position first = map_position({});
  const Position last = map_position(scan.position_extent);
  const Position corner{std::floor(std::min(first.row, last.row)),
                        std::floor(std::min(first.column, last.column))};
  area = {static_cast<int64_t>(corner.row), static_cast<int64_t>(corner.column)};

  NodeFrames moved = frames;
  moved.scan.position_extent = {std::max(first.row, last.row) - corner.row,
                                std::max(first.column, last.column) - corner.column};
  NodeArrayAllocator allocator;
  allocator.add_array(moved.positions, frames.get_held_positions().size());
  LOCKSTEP_ASSIGN_OR_RETURN(moved.position_buffer, allocator.allocate_arrays(communicator));
  if (communicator.local_rank() == 0) {
    std::ranges::transform(frames.get_held_positions(), moved.positions.begin(), [&](Position position) {
      const Position mapped = map_position(position);
      return Position{mapped.row - corner.row, mapped.column - corner.column};
    });
  }
  moved.positions = moved.positions.first(frames.positions.size());
  return moved;
}

}  // namespace

Result<std::unique_ptr<Window>> Window::create(Communicator& communicator, const SolverParameters& parameters,
                                               const ScanSummary& planned_scan, const ScanModel& model,
                                               const NodeFrames& frames, WindowRun run) {
  auto window = std::make_unique<Window>();
  LOCKSTEP_ASSIGN_OR_RETURN(const NodeFrames moved, move_to_window(communicator, frames, planned_scan,
                                                                   model.placement, window->area_));
  SolverParameters window_parameters = parameters;
  window_parameters.schedule = complete_schedule(parameters, model);
  window_parameters.round_count = run.round_count;
  // A checkpoint follows the last round of each window.
  window_parameters.checkpoint_interval = 0;
  ScanModel window_model = model;
  window_model.placement = {.position_mode = model.placement.position_mode};
  NodeState& state = window->state_;
  LOCKSTEP_ASSIGN_OR_RETURN(state, allocate_node_state(communicator, window_parameters, moved, window_model));
  state.model = model;
  state.rule.rounds_state = false;
  if (run.freezes_probe) state.rule.probe_gains.step_size = 0;
  window->area_.row_count = state.frames.scan.object_shape.height;
  window->area_.column_count = state.frames.scan.object_shape.width;

  NodeArrayAllocator allocator;
  allocator.add_array(state.object_prior.offsets, state.object.size());
  allocator.add_array(state.object_prior.weights, state.object_step_sizes.size());
  allocator.add_array(state.probe_prior.offsets, state.probe.size());
  allocator.add_array(state.probe_prior.weights, state.probe_step_sizes.size());
  LOCKSTEP_ASSIGN_OR_RETURN(window->prior_buffer_, allocator.allocate_arrays(communicator));
  LOCKSTEP_ASSIGN_OR_RETURN(window->reconstruction_, Reconstruction::create(communicator, state));
  return window;
}

}  // namespace lockstep::ptycho
