#include "ptycho/solver/rounds/checkpoints.h"

namespace lockstep::ptycho {
namespace {

/// A slow commit stops the rounds only after this many checkpoint intervals.
constexpr uint32_t kPendingCheckpointCount = 3;

/// Returns the first round whose sums with `delay` are pending at the start of `round`.
uint32_t get_first_pending_round(uint32_t round, uint32_t delay) { return round - std::min(round, delay); }

void restore_shared_state(const Communicator& communicator, const NodeState& state,
                          const SharedSnapshot& shared, uint32_t round) {
  std::ranges::copy(shared.replicated_state, state.replicated_buffer.bytes().begin());
  for (uint32_t pending = get_first_pending_round(round, state.rule.probe_delay); pending < round;
       ++pending) {
    if (!state.rule.is_probe_round(pending)) continue;
    shared.probe_sums[state.rule.get_probe_slot(pending)].copy_sums(state.get_probe_sums(pending));
  }
  if (communicator.node_index() == 0) std::ranges::copy(shared.errors, state.node_errors.begin());
  for (size_t index = 0; index < state.corrections.size(); ++index) {
    state.corrections[index] = shared.corrections[2 * state.frames.record_indices[index]];
    state.next_corrections[index] = shared.corrections[2 * state.frames.record_indices[index] + 1];
  }
}

}  // namespace

Result<SharedSnapshot> SharedSnapshot::create(Communicator& communicator, const NodeState& state) {
  const ScanSummary& scan = state.frames.scan;
  const size_t error_count = state.parameters.round_count;
  const size_t correction_count = state.model.placement.position_mode == PositionMode::kRefined
                                      ? 2 * (scan.frame_count + scan.rejection_count + scan.duplicate_count)
                                      : 0;
  const ProbeSums::Shape sum_shape{state.probe.size(), scan.frame_shape.pixel_count(), 1};
  std::vector<std::span<int32_t>> sum_values(state.rule.get_probe_slot_count());
  SharedSnapshot snapshot;
  NodeArrayAllocator allocator;
  allocator.add_value(snapshot.header);
  allocator.add_array(snapshot.replicated_state, state.replicated_buffer.bytes().size());
  for (std::span<int32_t>& values : sum_values) allocator.add_array(values, sum_shape.get_value_count());
  allocator.add_array(snapshot.distributed_values,
                      error_count + correction_count * sizeof(Position) / sizeof(int64_t));
  LOCKSTEP_ASSIGN_OR_RETURN(snapshot.buffer, allocator.allocate_arrays(communicator));
  for (const std::span<int32_t> values : sum_values) snapshot.probe_sums.emplace_back(values, sum_shape);
  snapshot.errors = snapshot.distributed_values.first(error_count);
  snapshot.corrections = {reinterpret_cast<Position*>(snapshot.errors.data() + error_count),
                          correction_count};
  return snapshot;
}

CheckpointSaver::CheckpointSaver(Gang& gang, const NodeState& state, Reconstruction& reconstruction,
                                 SharedSnapshot shared, CheckpointArray array)
    : gang_(&gang),
      state_(&state),
      reconstruction_(&reconstruction),
      first_round_(reconstruction.get_round()),
      shared_(std::move(shared)),
      array_(std::move(array)) {}

Result<CheckpointSaver> CheckpointSaver::create(Gang& gang, const NodeState& state,
                                                Reconstruction& reconstruction) {
  const bool is_compact = state.parameters.checkpoint_interval % kRoundingInterval == 0;
  LOCKSTEP_ASSIGN_OR_RETURN(SharedSnapshot shared, SharedSnapshot::create(gang.communicator(), state));
  LOCKSTEP_ASSIGN_OR_RETURN(CheckpointArray array,
                            CheckpointArray::create(gang.communicator(), state, is_compact));
  if (gang.rank() == 0) *shared.header = {state.model, is_compact};
  CheckpointSaver saver(gang, state, reconstruction, std::move(shared), std::move(array));
  if (state.parameters.checkpoint_interval > 0)
    LOCKSTEP_RETURN_IF_ERROR(gang.plan_checkpoint(saver.describe_checkpoint()));
  return saver;
}

CheckpointState CheckpointSaver::describe_checkpoint() const {
  const bool is_first_rank = gang_->communicator().local_rank() == 0;
  return {.shared_state = shared_.buffer.bytes(),
          .arrays = {array_.describe_patches(is_first_rank ? state_->region.owned_patches
                                                           : std::span<const Rectangle>())},
          .layout_version = state_->model.discarded_round_count + first_round_,
          .maximum_pending_count = kPendingCheckpointCount};
}

Status CheckpointSaver::advance_checkpoints() {
  Communicator& communicator = gang_->communicator();
  const uint32_t round = reconstruction_->get_round();
  if (save_round_ == round) {
    save_round_.reset();
    LOCKSTEP_RETURN_IF_ERROR(gang_->save_checkpoint(state_->model.discarded_round_count + checkpoint_round_,
                                                    describe_checkpoint()));
  }
  const uint32_t interval = state_->parameters.checkpoint_interval;
  const UpdateRule& rule = state_->rule;
  if (interval == 0 || round % interval != 0 || round == first_round_ || round == rule.round_count) return {};
  checkpoint_round_ = round;
  // `request_` gets as many rounds as the probe's allreduce.
  save_round_ = round + std::min({std::max({rule.object_delay, rule.probe_delay, 1u}), interval,
                                  rule.round_count - round});
  if (communicator.local_rank() == 0) copy_state(round);
  request_ = communicator.start_node_allreduce(shared_.distributed_values);
  return {};
}

void CheckpointSaver::copy_state(uint32_t round) const {
  for (const Rectangle& patch : state_->region.owned_patches) array_.copy_object(CopyDirection::kSave, patch);
  if (gang_->rank() == 0)
    std::ranges::copy(state_->replicated_buffer.bytes(), shared_.replicated_state.begin());
  std::ranges::fill(shared_.distributed_values, 0);
  std::ranges::copy(state_->node_errors.first(round), shared_.errors.begin());
  if (state_->corrections.empty()) return;
  for (const uint32_t index : state_->balancer.get_active_frames()) {
    shared_.corrections[2 * state_->frames.record_indices[index]] = state_->corrections[index];
    // Without a pending step, other ranks may already be computing the next one.
    shared_.corrections[2 * state_->frames.record_indices[index] + 1] =
        (state_->scalars->next_weight_round.value_or(round) < round ? state_->next_corrections
                                                                    : state_->corrections)[index];
  }
}

Status CheckpointSaver::copy_pending_sums() {
  if (!save_round_) return {};
  const UpdateRule& rule = state_->rule;
  NodeTeam& team = reconstruction_->get_team();
  const uint32_t round = reconstruction_->get_round();
  const bool is_last_round = round + 1 == save_round_;
  const auto is_due = [&](uint32_t pending, uint32_t delay) {
    return pending < checkpoint_round_ && (is_last_round || pending + delay == round);
  };
  const std::vector<Rectangle>& patches = state_->region.owned_patches;
  for (uint32_t pending = get_first_pending_round(round, rule.object_delay);
       is_due(pending, rule.object_delay); ++pending) {
    LOCKSTEP_RETURN_IF_ERROR(reconstruction_->wait_for_object_sums(pending));
    team.process_items(patches.size(), [&](size_t index) {
      array_.copy_sums(CopyDirection::kSave, patches[index], pending);
    });
    team.wait_for_items();
  }
  for (uint32_t pending = get_first_pending_round(round, rule.probe_delay); is_due(pending, rule.probe_delay);
       ++pending) {
    if (!rule.is_probe_round(pending) || gang_->communicator().node_index() != 0) continue;
    LOCKSTEP_RETURN_IF_ERROR(reconstruction_->wait_for_probe_sums(pending));
    team.process_items(1, [&](size_t) {
      state_->get_probe_sums(pending).copy_sums(shared_.probe_sums[rule.get_probe_slot(pending)]);
    });
    team.wait_for_items();
  }
  return is_last_round ? request_.wait() : Status();
}

Status restore_checkpoint(Gang& gang, const NodeState& state, std::string_view shared_state,
                          Reconstruction& reconstruction) {
  Communicator& communicator = gang.communicator();
  const uint32_t round = static_cast<uint32_t>(gang.restored_round() - state.model.discarded_round_count);
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedSnapshot shared, SharedSnapshot::create(communicator, state));
  if (communicator.local_rank() == 0) {
    if (shared_state.size() != shared.buffer.bytes().size()) {
      return make_error(ErrorCode::kDataLoss, "the checkpoint's shared state has {} bytes, expected {}",
                        shared_state.size(), shared.buffer.bytes().size());
    }
    std::ranges::copy(to_bytes(shared_state), shared.buffer.bytes().begin());
    restore_shared_state(communicator, state, shared, round);
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  LOCKSTEP_ASSIGN_OR_RETURN(const CheckpointArray array,
                            CheckpointArray::create(communicator, state, shared.header->is_compact));
  if (communicator.local_rank() == 0) {
    LOCKSTEP_RETURN_IF_ERROR(gang.restore_array(0, array.describe_patches(state.region.patches).patches));
    for (const Rectangle& patch : state.region.patches) {
      array.copy_object(CopyDirection::kRestore, patch);
      for (uint32_t pending = get_first_pending_round(round, state.rule.object_delay); pending < round;
           ++pending) {
        array.copy_sums(CopyDirection::kRestore, patch, pending);
      }
    }
  }
  reconstruction.resume_from_round(round);
  return communicator.node_barrier();
}

}  // namespace lockstep::ptycho
