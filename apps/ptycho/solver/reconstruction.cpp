#include "ptycho/solver/reconstruction.h"

#include "ptycho/solver/initial_probe.h"
#include "ptycho/solver/preconditioners.h"
#include "ptycho/solver/updates.h"

namespace lockstep::ptycho {
namespace {

/// The probe gradients of earlier rounds are discarded, because the object is still nearly uniform.
constexpr uint32_t kFirstProbeGradientRound = 2;
/// Earlier objects are too blurred to locate a frame in.
constexpr uint32_t kFirstPositionRefinementRound = 20;

}  // namespace

Reconstruction::Reconstruction(Gang& gang, const NodeState& state, GradientPass gradient_pass)
    : gang_(&gang),
      communicator_(&gang.communicator()),
      state_(&state),
      gradient_pass_(std::move(gradient_pass)) {}

Result<Reconstruction> Reconstruction::create(Gang& gang, const NodeState& state) {
  LOCKSTEP_ASSIGN_OR_RETURN(GradientPass gradient_pass, GradientPass::create(gang.communicator(), state));
  Reconstruction reconstruction(gang, state, std::move(gradient_pass));
  NodeArrayAllocator allocator;
  allocator.add_value(reconstruction.counters_);
  allocator.add_array(reconstruction.node_frame_times_, gang.communicator().node_count());
  LOCKSTEP_ASSIGN_OR_RETURN(reconstruction.buffer_, allocator.allocate_arrays(gang.communicator()));
  return reconstruction;
}

Status Reconstruction::start_from_probe(Probe probe) {
  round_ = 0;
  if (communicator_->local_rank() == 0) {
    std::ranges::fill(state_->replicated_buffer.as_span<int32_t>(), 0);
    std::ranges::fill(state_->object_sums, 0);
    std::ranges::fill(node_frame_times_, Duration());
    counters_->statistics = {};
    for (const ProbeSums& sums : state_->probe_sums) std::ranges::fill(sums.get_values(), 0);
    for (const Rectangle& patch : state_->region.patches) reset_object_patch(*state_, patch);
  }
  if (communicator_->rank() == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(probe, prepare_probe(std::move(probe), state_->model.mode_count,
                                                   state_->frames.scan.mean_frame_intensity));
    std::ranges::copy(convert_to_blocks(probe), state_->probe.begin());
    analyze_probe(*state_, 0);
  }
  // The other nodes' copies are zero, so this sum is a broadcast.
  return communicator_->start_node_allreduce(state_->replicated_buffer.as_span<int32_t>()).wait();
}

Status Reconstruction::restore_checkpoint(std::string_view shared_state) {
  round_ = static_cast<uint32_t>(gang_->restored_round() - state_->model.discarded_round_count);
  if (communicator_->local_rank() == 0) {
    const MutableByteSpan destination = state_->replicated_buffer.bytes();
    if (shared_state.size() != destination.size()) {
      return make_error(ErrorCode::kDataLoss, "the checkpoint's shared state has {} bytes, expected {}",
                        shared_state.size(), destination.size());
    }
    std::ranges::copy(to_bytes(shared_state), destination.begin());
    std::ranges::copy(state_->saved_probe_sums, state_->get_probe_sums(round_ - 1).get_values().begin());
    restore_position_corrections(*state_);
  }
  if (communicator_->local_rank() == communicator_->local_rank_count() - 1) {
    size_t array_index = 0;
    for (const std::span<float> array : state_->get_checkpoint_arrays()) {
      LOCKSTEP_RETURN_IF_ERROR(gang_->restore_array(
          array_index++, state_->region.make_array_patches(array, state_->region.patches)));
    }
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator_->node_barrier());
  return compute_object_step_sizes(*communicator_, *state_);
}

Status Reconstruction::prepare_checkpoint() {
  LOCKSTEP_RETURN_IF_ERROR(save_position_corrections(*communicator_, *state_));
  if (communicator_->rank() != 0) return {};
  LOCKSTEP_RETURN_IF_ERROR(wait_for_sums());
  *state_->saved_model = state_->model;
  std::ranges::copy(state_->get_probe_sums(round_ - 1).get_values().first(state_->saved_probe_sums.size()),
                    state_->saved_probe_sums.begin());
  return {};
}

Status Reconstruction::save_checkpoint() {
  // No frame touches a tile without an owner, so no restore reads the fill value.
  static constexpr float kFillValue = 0;
  const FrameShape shape = state_->frames.scan.object_shape;
  CheckpointState checkpoint{.shared_state = state_->replicated_buffer.bytes()};
  for (const std::span<float> array : state_->get_checkpoint_arrays()) {
    checkpoint.arrays.push_back(
        {2 * int64_t{shape.height}, shape.width, state_->region.tiling.tile_width, encode_value(kFillValue)});
    if (communicator_->local_rank() == 0) {
      checkpoint.arrays.back().patches =
          state_->region.make_array_patches(array, state_->region.owned_patches);
    }
  }
  LOCKSTEP_RETURN_IF_ERROR(gang_->save_checkpoint(state_->model.discarded_round_count + round_, checkpoint));
  if (communicator_->local_rank() == 0) counters_->checkpoint_copy.finish_and_wait(checkpoint_count_, 1, 1);
  ++checkpoint_count_;
  return {};
}

Status Reconstruction::compute_gradients() {
  const ProbeSums& probe_sums = state_->get_probe_sums(round_);
  if (state_->scalars->weight_round == round_) {
    LOCKSTEP_RETURN_IF_ERROR(compute_step_sizes(*communicator_, *state_, probe_sums));
  }
  // A rank needs its background thread only if it processes frames during an allreduce that it executes.
  communicator_->set_background_progress(
      gradient_pass_.is_computing_rank() &&
      (communicator_->local_rank() == 0 || gradient_pass_.has_interior_frames()));
  const TimePoint start = Clock::now();
  object_scale_ = state_->get_object_quantization().scale;
  gradient_pass_.accumulate_boundary_frames(
      probe_sums, !state_->corrections.empty() && round_ >= kFirstPositionRefinementRound);
  object_request_ = state_->start_object_allreduce(*communicator_);
  gradient_pass_.accumulate_interior_frames(probe_sums);
  if (gradient_pass_.is_computing_rank()) {
    const TimePoint arrival = Clock::now();
    probe_sums.record_compute_time(*communicator_, arrival - start);
    gang_->report_work(static_cast<double>(state_->frames.positions.size()), arrival - start);
    counters_->last_arrival_times[round_ % 2] = arrival;
  }
  previous_probe_request_ =
      std::exchange(probe_request_, communicator_->start_node_allreduce(probe_sums.get_values()));
  return {};
}

Status Reconstruction::wait_for_sums() {
  if (!object_request_) return {};
  LOCKSTEP_RETURN_IF_ERROR(std::exchange(object_request_, std::nullopt)->wait());
  const TimePoint object_end = Clock::now();
  LOCKSTEP_RETURN_IF_ERROR(previous_probe_request_.wait());
  if (communicator_->local_rank() != communicator_->local_rank_count() - 1) return {};
  counters_->statistics.object_wait += object_end - counters_->last_arrival_times[round_ % 2].load();
  counters_->statistics.probe_wait += Clock::now() - object_end;
  return {};
}

size_t Reconstruction::apply_update_items(size_t item_count) const {
  size_t finished_count = 0;
  for (; const auto item = counters_->update_items.claim_item(update_index_, item_count); ++finished_count) {
    if (*item == 0) {
      apply_probe_gradient();
      std::ranges::copy(state_->next_corrections, state_->corrections.begin());
    } else {
      update_object_patch(*state_, state_->region.patches[*item - 1], object_scale_);
    }
  }
  return finished_count;
}

Status Reconstruction::apply_gradients() {
  const size_t item_count = 1 + state_->region.patches.size();
  // A rank that neither computes nor executes the probe's allreduce sleeps once a round, on the latch.
  const bool is_computing = gradient_pass_.is_computing_rank();
  if (is_computing || communicator_->local_rank() == 0) LOCKSTEP_RETURN_IF_ERROR(wait_for_sums());
  // The state must not change until local rank 0 has copied it to the latest checkpoint.
  if (is_computing && checkpoint_count_ > 0)
    counters_->checkpoint_copy.finish_and_wait(checkpoint_count_ - 1, 1, 0);
  const size_t finished_count = is_computing ? apply_update_items(item_count) : 0;
  counters_->update_completion.finish_and_wait(update_index_++, item_count, finished_count);
  LOCKSTEP_RETURN_IF_ERROR(wait_for_sums());
  ++round_;
  if (!std::isnormal(state_->scalars->peak_intensity)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the solver diverged: the probe's peak intensity is {} in round {}",
                      state_->scalars->peak_intensity, round_);
  }
  if (state_->parameters.allreduce_mode == AllreduceMode::kRegion) return {};
  // A dense allreduce also leaves sums outside the node's patches.
  const IndexRange part = get_equal_part(state_->object_sums.size(), communicator_->local_rank(),
                                         communicator_->local_rank_count());
  std::ranges::fill(state_->object_sums.subspan(part.begin, part.size()), 0);
  return communicator_->node_barrier();
}

Result<double> Reconstruction::compute_final_error() {
  const ProbeSums& probe_sums = state_->get_probe_sums(round_);
  communicator_->set_background_progress(true);
  gradient_pass_.accumulate_boundary_frames(probe_sums, /*refines_positions=*/false);
  gradient_pass_.accumulate_interior_frames(probe_sums);
  Request final_request = communicator_->start_node_allreduce(probe_sums.get_values());
  LOCKSTEP_RETURN_IF_ERROR(probe_request_.wait());
  LOCKSTEP_RETURN_IF_ERROR(final_request.wait());
  if (communicator_->local_rank() == 0) record_previous_error();
  const double error = get_error(round_);
  LOCKSTEP_RETURN_IF_ERROR(communicator_->node_barrier());
  return error;
}

double Reconstruction::get_error(uint32_t round) const {
  return state_->get_probe_sums(round).get_error_sum() / static_cast<double>(state_->frames.scan.frame_count);
}

void Reconstruction::record_previous_error() const {
  if (round_ > 0) state_->error_history[round_ - 1] = get_error(round_ - 1);
}

void Reconstruction::apply_probe_gradient() const {
  ReplicatedScalars& scalars = *state_->scalars;
  const ProbeSums& sums = state_->get_probe_sums(round_ - 1);
  const float scale = std::exchange(scalars.pending_probe_scale, state_->get_probe_quantization().scale);
  record_previous_error();
  const ScanSummary& scan = state_->frames.scan;
  scalars.residual_amplitude = static_cast<float>(
      std::sqrt(get_error(round_ - 1) * scan.mean_frame_intensity / scan.frame_shape.pixel_count()));
  if (communicator_->node_index() == 0) {
    counters_->statistics.add_frame_times(*communicator_, sums, node_frame_times_);
  }
  if (round_ > kFirstProbeGradientRound) update_probe(*state_, sums.get_gradient(), scale);
  std::ranges::fill(sums.get_values(), 0);
  analyze_probe(*state_, round_ + 1);
}

}  // namespace lockstep::ptycho
