#include "ptycho/solver/rounds/checkpoints.h"

namespace lockstep::ptycho {
namespace {

/// The rounds that the sum of the errors overlaps, after those of the object's delay.
constexpr uint32_t kErrorSumDelay = 2;
/// In values of 32 bits. The array of a ReplicatedSnapshot is one tile wide.
constexpr int64_t kSnapshotTileSide = 128;

enum ArrayIndex : uint8_t { kObjectArray, kReplicatedArray, kCorrectionArray };

/// Returns the first round whose sums with `delay` are pending at the start of `round`.
uint32_t get_first_pending_round(uint32_t round, uint32_t delay) { return round - std::min(round, delay); }

/// Runs on each node's first rank. One node reads the snapshot, and the others add zeros to it.
Status restore_replicated_state(Gang& gang, const NodeState& state, Reconstruction& reconstruction) {
  const TimelineSpan span(gang.communicator(), "restore probe");
  LOCKSTEP_ASSIGN_OR_RETURN(const ReplicatedSnapshot snapshot,
                            ReplicatedSnapshot::create(gang.communicator(), state));
  const std::span<const NodeRole> roles = reconstruction.get_roles();
  if (std::ranges::min_element(roles) - roles.begin() == gang.communicator().node_index())
    LOCKSTEP_RETURN_IF_ERROR(
        gang.restore_array(kReplicatedArray, snapshot.describe_array(/*is_stored=*/true).patches));
  LOCKSTEP_RETURN_IF_ERROR(reconstruction.sum_restored_values(snapshot.buffer.as_span<int32_t>()));
  if (reconstruction.is_detached()) return {};

  std::ranges::copy(snapshot.replicated_state, state.replicated_buffer.bytes().begin());
  const uint32_t round = reconstruction.get_round();
  for (uint32_t pending = get_first_pending_round(round, state.rule.probe_delay); pending < round;
       ++pending) {
    if (!state.rule.is_probe_round(pending)) continue;
    snapshot.probe_sums[state.rule.get_probe_slot(pending)].copy_sums(state.get_probe_sums(pending));
  }
  std::ranges::copy(snapshot.errors, state.error_sums.begin());
  return {};
}

/// Runs on one rank of each node.
Status restore_node_state(Gang& gang, const NodeState& state, uint32_t round) {
  const TimelineSpan span(gang.communicator(), "restore object");
  LOCKSTEP_ASSIGN_OR_RETURN(const CheckpointHeader header, read_checkpoint_header(gang));
  LOCKSTEP_ASSIGN_OR_RETURN(const CheckpointArray array,
                            CheckpointArray::create(gang.communicator(), state, header.is_compact));
  LOCKSTEP_RETURN_IF_ERROR(
      gang.restore_array(kObjectArray, array.describe_patches(state.region.patches).patches));
  for (const Rectangle& patch : state.region.patches) {
    array.copy_object(CopyDirection::kRestore, patch, state.object);
    for (uint32_t pending = get_first_pending_round(round, state.rule.object_delay); pending < round;
         ++pending)
      array.copy_sums(CopyDirection::kRestore, patch, pending);
  }
  return header.writers.empty()
             ? Status()
             : CheckpointCorrections::restore_corrections(gang, kCorrectionArray, header.writers, state);
}

}  // namespace

Result<ReplicatedSnapshot> ReplicatedSnapshot::create(Communicator& communicator, const NodeState& state) {
  const ProbeSums::Shape sum_shape{state.probe.size(), state.frames.scan.frame_shape.pixel_count(), 1};
  std::vector<std::span<int32_t>> sum_values(state.rule.get_probe_slot_count());
  std::span<int32_t> padding;  // The array's last row ends in it.
  ReplicatedSnapshot snapshot;
  NodeArrayAllocator allocator;
  allocator.add_array(snapshot.replicated_state, state.replicated_buffer.bytes().size());
  for (std::span<int32_t>& values : sum_values) allocator.add_array(values, sum_shape.get_value_count());
  allocator.add_array(snapshot.errors, state.parameters.round_count);
  allocator.add_array(padding, kSnapshotTileSide);
  LOCKSTEP_ASSIGN_OR_RETURN(snapshot.buffer, allocator.allocate_rank_arrays(communicator));
  for (const std::span<int32_t> values : sum_values) snapshot.probe_sums.emplace_back(values, sum_shape);
  return snapshot;
}

RegionArray ReplicatedSnapshot::describe_array(bool is_stored) const {
  static constexpr std::array<std::byte, sizeof(int32_t)> kFillValue{};
  const int64_t row_count = std::ssize(buffer.as_span<int32_t>()) / kSnapshotTileSide;
  RegionArray array{row_count,
                    kSnapshotTileSide,
                    kSnapshotTileSide,
                    kFillValue,
                    {},
                    (row_count + kSnapshotTileSide - 1) / kSnapshotTileSide};
  if (is_stored)
    array.patches.push_back(
        {{0, 0, row_count, kSnapshotTileSide}, buffer.bytes().data(), kSnapshotTileSide * sizeof(int32_t)});
  return array;
}

CheckpointSaver::CheckpointSaver(Gang& gang, const NodeState& state, Reconstruction& reconstruction,
                                 ReplicatedSnapshot replicated, CheckpointArray array, bool is_compact)
    : gang_(&gang),
      state_(&state),
      reconstruction_(&reconstruction),
      header_{state.model, is_compact},
      replicated_(std::move(replicated)),
      array_(std::move(array)),
      checkpoint_round_(reconstruction.get_round()) {
  if (state.model.placement.position_mode != PositionMode::kRefined) return;
  std::ranges::copy(corrections_.emplace(gang.communicator(), state).get_writers(),
                    std::back_inserter(header_.writers));
}

Result<CheckpointSaver> CheckpointSaver::create(Gang& gang, const NodeState& state,
                                                Reconstruction& reconstruction) {
  const bool is_compact = state.parameters.checkpoint_interval % kRoundingInterval == 0;
  LOCKSTEP_ASSIGN_OR_RETURN(ReplicatedSnapshot replicated,
                            ReplicatedSnapshot::create(gang.communicator(), state));
  LOCKSTEP_ASSIGN_OR_RETURN(CheckpointArray array,
                            CheckpointArray::create(gang.communicator(), state, is_compact));
  return CheckpointSaver(gang, state, reconstruction, std::move(replicated), std::move(array), is_compact);
}

Status CheckpointSaver::save_checkpoint() {
  save_round_.reset();
  header_.speeds.clear();
  const std::vector<std::optional<uint32_t>>& shares = state_->known_layout.node_shares;
  for (uint32_t node = 0; gang_->rank() == 0 && node < gang_->communicator().node_count(); ++node) {
    if (const std::optional<uint32_t> share = shares.empty() ? node : shares[node])
      header_.speeds.push_back({*share, reconstruction_->get_queue().get_expected_speed(node)});
  }
  const std::string shared_state = encode_checkpoint_header(header_);
  CheckpointState checkpoint{.shared_state = to_bytes(shared_state),
                             .arrays = {array_.describe_patches(std::exchange(patches_, {})),
                                        replicated_.describe_array(std::exchange(stores_replicated_, false))},
                             .maximum_pending_count = kMaximumPendingCheckpointCount};
  if (corrections_) checkpoint.arrays.push_back(corrections_->take_array());
  return gang_->save_checkpoint(state_->model.discarded_round_count + checkpoint_round_, checkpoint);
}

Status CheckpointSaver::save_remaining_checkpoints() {
  // A node is detached only after it has copied all that it stores.
  const uint32_t completed_count = reconstruction_->get_round();
  LOCKSTEP_CHECK(!save_round_ || completed_count >= *save_round_ ||
                 (!stores_replicated_ &&
                  (!stores_state_ || completed_count >= checkpoint_round_ + state_->rule.object_delay)));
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
  if (save_round_ == round) {
    const TimePoint start_time = Clock::now();
    LOCKSTEP_RETURN_IF_ERROR(save_checkpoint());
    reconstruction_->get_queue().record_blocked_time(Clock::now() - start_time);
  }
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
  const std::span<const NodeRole> roles = reconstruction_->get_roles();
  const uint32_t node_index = gang_->communicator().node_index();
  stores_state_ = adds_terms(roles[node_index]);
  const auto first_relay = static_cast<uint32_t>(std::ranges::min_element(roles) - roles.begin());
  stores_replicated_ = first_relay == node_index;
  reconstruction_->get_queue().postpone_detachment(first_relay, *save_round_);
  if (stores_replicated_)
    std::ranges::copy(state_->replicated_buffer.bytes(), replicated_.replicated_state.begin());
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
    if (!rule.is_probe_round(pending) || !stores_replicated_) continue;
    LOCKSTEP_RETURN_IF_ERROR(reconstruction_->wait_for_probe_sums(pending));
    state_->get_probe_sums(pending).copy_sums(replicated_.probe_sums[rule.get_probe_slot(pending)]);
  }
  if (!is_last_round) return {};
  LOCKSTEP_RETURN_IF_ERROR(reconstruction_->wait_for_error_sums(checkpoint_round_));
  if (stores_replicated_)
    std::ranges::copy(state_->error_sums.first(checkpoint_round_), replicated_.errors.begin());
  return {};
}

Status restore_checkpoint(Gang& gang, const NodeState& state, Reconstruction& reconstruction) {
  const Communicator& communicator = gang.communicator();
  const uint32_t round = static_cast<uint32_t>(gang.restored_round() - state.model.discarded_round_count);
  reconstruction.resume_from_round(round);
  // The first rank must be free to relay the snapshot while another one waits for the worker.
  if (communicator.local_rank() == 0)
    LOCKSTEP_RETURN_IF_ERROR(restore_replicated_state(gang, state, reconstruction));
  return communicator.local_rank() == std::min(communicator.local_rank_count() - 1, 1u)
             ? restore_node_state(gang, state, round)
             : Status();
}

}  // namespace lockstep::ptycho
