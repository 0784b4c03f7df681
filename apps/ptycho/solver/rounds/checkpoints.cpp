#include "ptycho/solver/rounds/checkpoints.h"

#include <cstring>

namespace lockstep::ptycho {
namespace {

/// A slow commit stops the rounds only after this many checkpoint intervals.
constexpr uint32_t kPendingCheckpointCount = 4;
/// The rounds that the sum of the errors overlaps, after those of the object's delay.
constexpr uint32_t kErrorSumDelay = 2;

/// Returns the first round whose sums with `delay` are pending at the start of `round`.
uint32_t get_first_pending_round(uint32_t round, uint32_t delay) { return round - std::min(round, delay); }

void restore_shared_state(const NodeState& state, const SharedSnapshot& shared, uint32_t round) {
  std::ranges::copy(shared.replicated_state, state.replicated_buffer.bytes().begin());
  for (uint32_t pending = get_first_pending_round(round, state.rule.probe_delay); pending < round;
       ++pending) {
    if (!state.rule.is_probe_round(pending)) continue;
    shared.probe_sums[state.rule.get_probe_slot(pending)].copy_sums(state.get_probe_sums(pending));
  }
  std::ranges::copy(shared.errors, state.error_sums.begin());
}

}  // namespace

Result<SharedSnapshot> SharedSnapshot::create(Communicator& communicator, const NodeState& state,
                                              uint32_t writer_count) {
  const ScanSummary& scan = state.frames.scan;
  const ProbeSums::Shape sum_shape{state.probe.size(), scan.frame_shape.pixel_count(), 1};
  std::vector<std::span<int32_t>> sum_values(state.rule.get_probe_slot_count());
  SharedSnapshot snapshot;
  NodeArrayAllocator allocator;
  allocator.add_value(snapshot.header);
  allocator.add_array(snapshot.replicated_state, state.replicated_buffer.bytes().size());
  for (std::span<int32_t>& values : sum_values) allocator.add_array(values, sum_shape.get_value_count());
  allocator.add_array(snapshot.errors, state.parameters.round_count);
  allocator.add_array(snapshot.writers, writer_count);
  LOCKSTEP_ASSIGN_OR_RETURN(snapshot.buffer, allocator.allocate_rank_arrays(communicator));
  for (const std::span<int32_t> values : sum_values) snapshot.probe_sums.emplace_back(values, sum_shape);
  return snapshot;
}

CheckpointSaver::CheckpointSaver(Gang& gang, const NodeState& state, Reconstruction& reconstruction,
                                 SharedSnapshot shared, CheckpointArray array)
    : gang_(&gang),
      state_(&state),
      reconstruction_(&reconstruction),
      shared_(std::move(shared)),
      array_(std::move(array)),
      checkpoint_round_(reconstruction.get_round()) {
  if (!shared_.writers.empty()) corrections_.emplace(gang.communicator(), state);
}

Result<CheckpointSaver> CheckpointSaver::create(Gang& gang, const NodeState& state,
                                                Reconstruction& reconstruction) {
  const bool is_compact = state.parameters.checkpoint_interval % kRoundingInterval == 0;
  const uint32_t writer_count =
      state.model.placement.position_mode == PositionMode::kRefined ? gang.communicator().node_count() : 0;
  LOCKSTEP_ASSIGN_OR_RETURN(SharedSnapshot shared,
                            SharedSnapshot::create(gang.communicator(), state, writer_count));
  LOCKSTEP_ASSIGN_OR_RETURN(CheckpointArray array,
                            CheckpointArray::create(gang.communicator(), state, is_compact));
  if (gang.rank() == 0) *shared.header = {state.model, is_compact, writer_count};
  return CheckpointSaver(gang, state, reconstruction, std::move(shared), std::move(array));
}

Status CheckpointSaver::save_checkpoint() {
  save_round_.reset();
  CheckpointState checkpoint{.shared_state = shared_.buffer.bytes(),
                             .arrays = {array_.describe_patches(std::exchange(patches_, {}))},
                             .maximum_pending_count = kPendingCheckpointCount};
  if (corrections_) checkpoint.arrays.push_back(corrections_->take_array());
  return gang_->save_checkpoint(state_->model.discarded_round_count + checkpoint_round_, checkpoint);
}

Status CheckpointSaver::save_remaining_checkpoints() {
  // A node that stores patches has copied their pending sums before it can be detached.
  LOCKSTEP_CHECK(!save_round_ || patches_.empty() ||
                 reconstruction_->get_round() >=
                     std::min(checkpoint_round_ + state_->rule.object_delay, *save_round_));
  if (save_round_) LOCKSTEP_RETURN_IF_ERROR(save_checkpoint());
  const uint64_t interval = state_->parameters.checkpoint_interval;
  if (interval == 0) return {};
  for (uint64_t round = (checkpoint_round_ / interval + 1) * interval; round < state_->rule.round_count;
       round += interval) {
    checkpoint_round_ = static_cast<uint32_t>(round);
    LOCKSTEP_RETURN_IF_ERROR(save_checkpoint());
  }
  return {};
}

Status CheckpointSaver::advance_checkpoints() {
  const uint32_t round = reconstruction_->get_round();
  if (save_round_ == round) LOCKSTEP_RETURN_IF_ERROR(save_checkpoint());
  const uint32_t interval = state_->parameters.checkpoint_interval;
  const UpdateRule& rule = state_->rule;
  if (interval == 0 || round % interval != 0 || round == checkpoint_round_ || round == rule.round_count)
    return {};
  checkpoint_round_ = round;
  save_round_ = round + std::min({std::max(rule.object_delay + kErrorSumDelay, rule.probe_delay), interval,
                                  rule.round_count - round});
  reconstruction_->start_error_sum();
  copy_state();
  return {};
}

void CheckpointSaver::copy_state() {
  patches_ = reconstruction_->list_stored_patches();
  for (const Rectangle& patch : patches_)
    array_.copy_object(CopyDirection::kSave, patch, reconstruction_->get_object());
  if (corrections_) corrections_->copy_corrections(reconstruction_->get_roles());
  if (gang_->rank() != 0) return;
  std::ranges::copy(state_->replicated_buffer.bytes(), shared_.replicated_state.begin());
  if (corrections_) std::ranges::copy(corrections_->get_writers(), shared_.writers.begin());
}

Status CheckpointSaver::copy_pending_sums() {
  if (!save_round_) return {};
  const UpdateRule& rule = state_->rule;
  const uint32_t round = reconstruction_->get_round();
  const bool is_last_round = round + 1 == save_round_;
  const auto is_due = [&](uint32_t pending, uint32_t delay) {
    return pending < checkpoint_round_ && (is_last_round || pending + delay == round);
  };
  for (uint32_t pending = get_first_pending_round(round, rule.object_delay);
       is_due(pending, rule.object_delay); ++pending) {
    LOCKSTEP_RETURN_IF_ERROR(reconstruction_->wait_for_object_sums(pending));
    for (const Rectangle& patch : patches_) array_.copy_sums(CopyDirection::kSave, patch, pending);
    if (corrections_ && state_->scalars->next_weight_round == pending) corrections_->copy_next_corrections();
  }
  for (uint32_t pending = get_first_pending_round(round, rule.probe_delay); is_due(pending, rule.probe_delay);
       ++pending) {
    if (!rule.is_probe_round(pending) || gang_->rank() != 0) continue;
    LOCKSTEP_RETURN_IF_ERROR(reconstruction_->wait_for_probe_sums(pending));
    state_->get_probe_sums(pending).copy_sums(shared_.probe_sums[rule.get_probe_slot(pending)]);
  }
  if (!is_last_round) return {};
  LOCKSTEP_RETURN_IF_ERROR(reconstruction_->wait_for_error_sums(checkpoint_round_));
  if (gang_->rank() == 0)
    std::ranges::copy(state_->error_sums.first(checkpoint_round_), shared_.errors.begin());
  return {};
}

Status restore_checkpoint(Gang& gang, const NodeState& state, std::string_view shared_state,
                          Reconstruction& reconstruction) {
  Communicator& communicator = gang.communicator();
  const uint32_t round = static_cast<uint32_t>(gang.restored_round() - state.model.discarded_round_count);
  reconstruction.resume_from_round(round);
  if (communicator.local_rank() != 0) return {};
  SharedSnapshot::Header header;
  std::memcpy(&header, shared_state.data(), std::min(sizeof(header), shared_state.size()));
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedSnapshot shared,
                            SharedSnapshot::create(communicator, state, header.writer_count));
  if (shared_state.size() != shared.buffer.bytes().size()) {
    return make_error(ErrorCode::kDataLoss, "the checkpoint's shared state has {} bytes, expected {}",
                      shared_state.size(), shared.buffer.bytes().size());
  }
  std::memcpy(shared.buffer.bytes().data(), shared_state.data(), shared_state.size());
  restore_shared_state(state, shared, round);
  LOCKSTEP_ASSIGN_OR_RETURN(const CheckpointArray array,
                            CheckpointArray::create(communicator, state, header.is_compact));
  LOCKSTEP_RETURN_IF_ERROR(gang.restore_array(0, array.describe_patches(state.region.patches).patches));
  for (const Rectangle& patch : state.region.patches) {
    array.copy_object(CopyDirection::kRestore, patch, state.object);
    for (uint32_t pending = get_first_pending_round(round, state.rule.object_delay); pending < round;
         ++pending)
      array.copy_sums(CopyDirection::kRestore, patch, pending);
  }
  return shared.writers.empty() ? Status()
                                : CheckpointCorrections::restore_corrections(gang, 1, shared.writers, state);
}

}  // namespace lockstep::ptycho
