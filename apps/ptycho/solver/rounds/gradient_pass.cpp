#include "ptycho/solver/rounds/gradient_pass.h"

#include "utilities/vector_clones.h"

namespace lockstep::ptycho {
namespace {

/// How often the first rank advances the allreduces of earlier rounds between its frames. A thread would
/// instead wake for each message.
constexpr Duration kPollInterval = std::chrono::microseconds(300);
/// The fraction of a pass after which a node offloads frames. Later, it knows more of its lag, but fewer
/// frames remain and its neighbours wait longer. A synchronous round starts without a lag.
constexpr double kPipelinedOffloadFraction = 0.25;
constexpr double kSynchronousOffloadFraction = 0.5;
/// Fewer interior frames hide less time than their second merge costs.
constexpr int64_t kMinimumInteriorFrameCount = 32;

LOCKSTEP_VECTOR_CLONES void move_sums(int32_t* __restrict source, int32_t* __restrict destination,
                                      size_t count) {
  for (size_t index = 0; index < count; ++index) destination[index] += std::exchange(source[index], 0);
}

}  // namespace

GradientPass::GradientPass(Communicator& communicator, const NodeState& state)
    : communicator_(&communicator),
      state_(&state),
      node_tiles_(state.region.tiling.get_touched_tiles(state.region.bounds)) {}

Result<GradientPass> GradientPass::create(Communicator& communicator, const NodeState& state,
                                          const NodeTeam& team) {
  GradientPass pass(communicator, state);
  if (team.is_member()) pass.frame_processor_.emplace(state);
  pass.first_tickets_.resize(team.get_rank_count());
  pass.accumulators_.resize(team.get_rank_count() - 1);
  NodeArrayAllocator allocator;
  allocator.add_array(pass.frame_counters_, team.get_rank_count());
  for (Accumulator& accumulator : pass.accumulators_) {
    allocator.add_array(accumulator.changed_tiles,
                        pass.node_tiles_.row_count * pass.node_tiles_.column_count);
    allocator.add_array(accumulator.object_sums, state.object.size());
    allocator.add_array(accumulator.probe_sums, state.probe.size());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(pass.buffer_, allocator.allocate_arrays(communicator));
  LOCKSTEP_ASSIGN_OR_RETURN(pass.offloader_,
                            FrameOffloader::create(communicator, state.frames, state.balancer));
  if (state.rule.object_delay == 0 && state.parameters.allreduce_mode == AllreduceMode::kRegion &&
      !state.region.shared_patches.empty())
    pass.find_interior_frames();
  return pass;
}

void GradientPass::find_interior_frames() {
  for (const Position& position : state_->frames.get_held_positions()) {
    const Rectangle area = get_reachable_area(position, position, state_->frames.scan);
    is_interior_.push_back(std::ranges::all_of(state_->region.shared_patches, [&](const Rectangle& patch) {
      return patch.intersect(area).is_empty();
    }));
  }
  if (std::ranges::count(is_interior_, true) < kMinimumInteriorFrameCount) is_interior_.clear();
}

std::span<const uint32_t> GradientPass::select_frames(FrameSelection selection) {
  const std::span<const uint32_t> active_frames = state_->balancer.get_active_frames();
  if (selection == FrameSelection::kAll) return active_frames;
  selected_frames_.clear();
  for (const uint32_t index : active_frames) {
    if (is_interior_[index] == (selection == FrameSelection::kInterior)) selected_frames_.push_back(index);
  }
  return selected_frames_;
}

Result<PassWork> GradientPass::accumulate_frames(NodeTeam& team, const PassOptions& options,
                                                 const PassSums& sums, FrameSelection selection) {
  const TimePoint start_time = Clock::now();
  const std::span<const uint32_t> active_frames = select_frames(selection);
  // Only the node that refines a frame's position has its correction.
  const bool offloads = options.computes_object_gradient && selection != FrameSelection::kInterior &&
                        !state_->balancer.get_borders().empty() &&
                        state_->model.placement.position_mode != PositionMode::kRefined;
  const bool is_first_rank = communicator_->local_rank() == 0;
  work_ = {.frame_count = active_frames.size()};
  poll_time_ = start_time;
  if (offloads && is_first_rank) {
    const double fraction =
        state_->rule.object_delay > 0 ? kPipelinedOffloadFraction : kSynchronousOffloadFraction;
    offload_countdown_ =
        1 + static_cast<size_t>(fraction * static_cast<double>(work_.frame_count) / team.get_rank_count());
  }
  frame_processor_->begin_pass(options);
  offloader_.begin_pass();
  process_frames(active_frames, sums);
  if (offloads) {
    if (is_first_rank) LOCKSTEP_RETURN_IF_ERROR(wait_for_offloaded_frames());
    // This wait depends on other nodes. Outside the engine, it would count toward the stall timeout.
    LOCKSTEP_RETURN_IF_ERROR(communicator_->node_barrier());
  } else {
    team.wait_for_ranks();
  }
  if (offloads && !offloader_.get_received_frames().empty()) {
    process_frames(offloader_.get_received_frames(), sums);
    team.wait_for_ranks();
  }
  merge_accumulators(team, options, sums);
  work_.busy_duration = Clock::now() - start_time - work_.wait_duration;
  frame_duration_ = work_.busy_duration / std::max<int64_t>(1, static_cast<int64_t>(work_.frame_count));
  return work_;
}

void GradientPass::advance_communication() {
  const bool is_offload_due = offload_countdown_ > 0 && --offload_countdown_ == 0;
  if (!is_offload_due && Clock::now() < poll_time_) return;
  communicator_->advance_requests();
  offloader_.poll_messages();
  if (is_offload_due) offload_frames();
  poll_time_ = Clock::now() + kPollInterval;
}

void GradientPass::offload_frames() {
  offload_countdown_ = 0;
  work_.frame_count -= offloader_.offload_frames(frame_duration_);
}

Status GradientPass::wait_for_offloaded_frames() {
  if (offload_countdown_ > 0) offload_frames();
  const TimelineSpan span(*communicator_, "wait offloaded frames");
  const TimePoint start_time = Clock::now();
  LOCKSTEP_RETURN_IF_ERROR(offloader_.receive_frames());
  work_.wait_duration = Clock::now() - start_time;
  work_.frame_count += offloader_.get_received_frames().size();
  return {};
}

void GradientPass::merge_accumulators(NodeTeam& team, const PassOptions& options,
                                      const PassSums& sums) const {
  if (accumulators_.empty()) return;
  const TimelineSpan span(*communicator_, "merge");
  team.process_items(options.computes_probe_gradient ? team.get_rank_count() : 0, [&](size_t index) {
    const std::span<int32_t> destination = get_block_values(sums.probe_sums);
    const IndexRange part = get_equal_part(destination.size(), index, team.get_rank_count());
    for (const Accumulator& accumulator : accumulators_) {
      move_sums(&get_block_values(accumulator.probe_sums)[part.begin], &destination[part.begin], part.size());
    }
  });
  const std::vector<Rectangle>& patches = state_->region.patches;
  team.process_items(options.computes_object_gradient ? patches.size() : 0, [&](size_t index) {
    for (const Accumulator& accumulator : accumulators_)
      merge_patch(accumulator, patches[index], sums.object_sums);
  });
}

void GradientPass::process_frames(std::span<const uint32_t> frame_indices, PassSums sums) {
  const size_t local_rank = communicator_->local_rank();
  const Accumulator* accumulator = local_rank > 0 ? &accumulators_[local_rank - 1] : nullptr;
  if (accumulator) sums = {accumulator->object_sums, accumulator->probe_sums, sums.error};
  const NodeFrames& frames = state_->frames;
  const TimelineSpan span(*communicator_, "frames");
  int64_t error_sum = 0;
  for (size_t offset = 0; offset < frame_counters_.size(); ++offset) {
    const size_t part_index = (local_rank + offset) % frame_counters_.size();
    const IndexRange part = get_equal_part(frame_indices.size(), part_index, frame_counters_.size());
    const uint64_t first_ticket = first_tickets_[part_index];
    first_tickets_[part_index] += part.size();
    while (const auto index = frame_counters_[part_index].claim_ticket(first_ticket, part.size())) {
      const uint32_t frame_index = frame_indices[part.begin + *index];
      if (!offloader_.claim_frame(frame_index)) continue;
      if (accumulator) mark_changed(*accumulator, frame_index);
      const float error = frame_processor_->process_frame(frame_index, sums.object_sums, sums.probe_sums);
      error_sum += quantize_error(error / frames.scan.mean_frame_intensity);
      if (local_rank == 0) advance_communication();
    }
  }
  std::atomic_ref(*sums.error) += error_sum;
}

std::span<bool> GradientPass::get_changed_tiles(const Accumulator& accumulator, const Rectangle& tiles,
                                                int64_t row) const {
  return accumulator.changed_tiles.subspan(
      (tiles.row + row - node_tiles_.row) * node_tiles_.column_count + tiles.column - node_tiles_.column,
      tiles.column_count);
}

void GradientPass::mark_changed(const Accumulator& accumulator, size_t frame_index) const {
  const Rectangle tiles = state_->region.tiling.get_touched_tiles(
      get_frame_area(state_->get_position(frame_index), state_->frames.scan.frame_shape));
  for (int64_t row = 0; row < tiles.row_count; ++row) {
    std::ranges::fill(get_changed_tiles(accumulator, tiles, row), true);
  }
}

void GradientPass::merge_patch(const Accumulator& accumulator, const Rectangle& patch,
                               std::span<int32_t> sums) const {
  const ObjectRegion& region = state_->region;
  const Rectangle tiles = region.tiling.get_touched_tiles(patch);
  const std::span<bool> is_changed = get_changed_tiles(accumulator, tiles, 0);
  // Only changed tiles are accessed, because the others may be in an allreduce.
  for (auto begin = std::ranges::find(is_changed, true); begin != is_changed.end();) {
    const auto end = std::find(begin, is_changed.end(), false);
    std::fill(begin, end, false);
    const Rectangle area = patch.intersect(region.tiling.get_tile_pixels(
        {tiles.row, tiles.column + (begin - is_changed.begin()), 1, end - begin}));
    int32_t* source = region.get_view(accumulator.object_sums, area).data;
    int32_t* destination = region.get_view(sums, area).data;
    for (int64_t row = 0; row < 2 * area.row_count; ++row)
      move_sums(source + row * region.stride, destination + row * region.stride, area.column_count);
    begin = std::find(end, is_changed.end(), true);
  }
}

}  // namespace lockstep::ptycho
