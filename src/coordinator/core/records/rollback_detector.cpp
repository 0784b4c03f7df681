#include "coordinator/core/records/rollback_detector.h"

#include <fmt/ranges.h>

#include "coordinator/core/records/record_keys.h"
#include "metadata/recovery_request.h"

namespace lockstep::coordinator {
namespace {

constexpr int kMaximumEndedTermCount = 1000;
constexpr size_t kWitnessCount = 3;

bool is_at_or_before(const proto::WritePosition& position, const proto::WritePosition& end) {
  return position.job_revision() <= end.job_revision();
}

Status make_rollback_error(const proto::RollbackRecord& record) {
  return make_error(ErrorCode::kDataLoss,
                    "{} (recorded in the etcd key {}). Restore etcd's latest disk, or accept the loss with "
                    "`lockstep etcd run --force-new-cluster`",
                    record.description(), kRollbackKey);
}

}  // namespace

Status RollbackDetector::start_term(const RecordSnapshot& snapshot) {
  proto::RollbackRecord rollback;
  if (snapshot.bodies.contains(kRollbackKey)) {
    LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(kRollbackKey, rollback));
    if (!snapshot.recovery_request) return make_rollback_error(rollback);
  }
  if (snapshot.bodies.contains(kTermHistoryKey)) {
    LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(kTermHistoryKey, history_));
    proto::WritePosition& previous_end = *history_.add_term_ends();
    previous_end = get_durable_position();
    previous_end.set_term_id(history_.latest_term_id());
    if (history_.term_ends_size() > kMaximumEndedTermCount)
      history_.mutable_term_ends()->DeleteSubrange(0, 1);
  }
  history_.set_latest_term_id(term_id_);
  LOCKSTEP_RETURN_IF_ERROR(load_witnesses(snapshot));
  if (snapshot.recovery_request) {
    // The time distinguishes two restores of one backup, neither of which knows the other's generation.
    const uint64_t request_time = std::strtoull(snapshot.recovery_request->c_str(), nullptr, 10);
    history_.set_generation(std::max({request_time, history_.generation() + 1, rollback.generation() + 1}));
    history_.clear_restored_worker_ids();
    for (const WorkerId worker_id : candidate_ids_) history_.add_restored_worker_ids(worker_id.value);
    outbox_.add_log_line(fmt::format("metadata recovery accepted: generation={}", get_generation()));
  }
  outbox_.set_generation(get_generation());
  if (get_generation() > 0) catalog_.set_generation(get_generation());
  writer_.put_record(kTermHistoryKey, history_);
  if (snapshot.recovery_request) {
    writer_.delete_record(kRollbackKey);
    writer_.submit_mutation({.deletes = {{std::string(kRecoveryRequestKey)}}});
  }
  writer_.call_when_durable([this] { is_term_durable_ = true; });
  return {};
}

bool RollbackDetector::have_restored_workers_reported() const {
  return std::ranges::all_of(history_.restored_worker_ids(),
                             [this](uint32_t worker_id) { return catalog_.has_inventory({worker_id}); });
}

Status RollbackDetector::load_witnesses(const RecordSnapshot& snapshot) {
  proto::WitnessesRecord witnesses;
  for (const std::string& key : snapshot.list_keys(kWorkerKeyPrefix)) {
    proto::WorkerRecord worker;
    LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(key, worker));
    if (worker.is_lost()) continue;
    candidate_ids_.insert({worker.address().worker_id()});
    if (candidate_ids_.size() <= kWitnessCount) witnesses.add_worker_ids(worker.address().worker_id());
  }
  // Release 0.1.0 wrote no record, and sent the positions to the first workers.
  if (snapshot.bodies.contains(kWitnessesKey)) {
    LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(kWitnessesKey, witnesses));
  } else if (!witnesses.worker_ids().empty() || snapshot.recovery_request) {
    // A successor could not derive the same list once these workers are lost.
    writer_.put_record(kWitnessesKey, witnesses);
  }
  for (const uint32_t worker_id : witnesses.worker_ids()) witness_ids_.insert({worker_id});
  if (witness_ids_.empty() || snapshot.recovery_request) return {};
  awaited_witness_ids_ = witness_ids_;
  required_witness_count_ = (witness_ids_.size() + 1) / 2;
  catalog_.set_deletion_suspended(true);
  outbox_.add_log_line(fmt::format("garbage collection suspended: witness_worker_ids={} required_count={}",
                                   fmt::join(witnesses.worker_ids(), ","), required_witness_count_));
  return {};
}

proto::WritePosition RollbackDetector::get_durable_position() const {
  proto::WritePosition position;
  position.set_generation(get_generation());
  position.set_term_id(term_id_);
  position.set_job_revision(writer_.get_last_write_revision());
  return position;
}

bool RollbackDetector::contains_position(const proto::WritePosition& position) const {
  if (position.job_revision() == 0) return true;
  if (position.generation() != get_generation()) return position.generation() < get_generation();
  if (position.term_id() == term_id_) return is_at_or_before(position, get_durable_position());
  for (const proto::WritePosition& end : history_.term_ends()) {
    if (end.term_id() == position.term_id()) return is_at_or_before(position, end);
  }
  return history_.term_ends_size() == kMaximumEndedTermCount &&
         is_at_or_before(position, history_.term_ends(0));
}

Status RollbackDetector::check_position(WorkerId worker_id, const proto::WritePosition& position) {
  if (!contains_position(position)) {
    contradicting_ids_.insert(worker_id);
    if (!position.is_unverified() || contradicting_ids_.size() > 1)
      return record_rollback(worker_id, position);
    return make_error(ErrorCode::kFailedPrecondition,
                      "etcd does not hold revision {}, which the file write-position of worker {} names. "
                      "Either etcd has lost acknowledged writes, or that file is corrupt and must be deleted",
                      position.job_revision(), worker_id);
  }
  contradicting_ids_.erase(worker_id);
  needs_selection_ |= candidate_ids_.insert(worker_id).second;
  // Every worker records one position, so that it reveals a store that is older than its first block.
  const bool has_position = position.job_revision() > 0 && position.generation() == get_generation();
  if (!has_position || position.is_unverified() || witness_ids_.contains(worker_id))
    recipient_ids_.insert(worker_id);
  if (!has_position && !awaited_witness_ids_.empty()) deferred_recipient_ids_.insert(worker_id);
  if (awaited_witness_ids_.erase(worker_id) > 0) {
    confirming_witness_count_ += has_position ? 1 : 0;
    resume_deletion_if_verified();
  }
  return {};
}

void RollbackDetector::resume_deletion_if_verified() {
  if (has_unknown_position_) return;
  // Once every witness has answered, even with an empty disk, there is no further evidence to wait for.
  if (confirming_witness_count_ < required_witness_count_ && !awaited_witness_ids_.empty()) return;
  awaited_witness_ids_.clear();
  recipient_ids_.merge(std::exchange(deferred_recipient_ids_, {}));
  catalog_.set_deletion_suspended(false);
  outbox_.add_log_line(
      fmt::format("garbage collection resumed: confirming_witness_count={}", confirming_witness_count_));
}

void RollbackDetector::distribute_position(Membership& membership) {
  if (!is_term_durable_) return;
  needs_selection_ |= std::ranges::any_of(witness_ids_, [&](WorkerId id) { return membership.is_lost(id); });
  // Replacing the witnesses of an unverified store would hide their evidence from the next leader.
  if (needs_selection_ && awaited_witness_ids_.empty()) select_witnesses(membership);
  if (std::exchange(distributed_revision_, writer_.get_last_write_revision()) !=
      writer_.get_last_write_revision())
    recipient_ids_.insert(witness_ids_.begin(), witness_ids_.end());
  for (const WorkerId worker_id : std::exchange(recipient_ids_, {})) {
    if (has_unknown_position_ || deferred_recipient_ids_.contains(worker_id)) continue;
    proto::Command command;
    *command.mutable_record_position() = get_durable_position();
    membership.send_command(worker_id, command);
  }
}

void RollbackDetector::select_witnesses(const Membership& membership) {
  needs_selection_ = false;
  std::erase_if(candidate_ids_, [&](WorkerId worker_id) { return membership.is_lost(worker_id); });
  if (candidate_ids_.empty()) return;
  // Workers with consecutive identifiers tend to share a rack.
  const std::set<WorkerId> selected_ids{*candidate_ids_.begin(),
                                        *std::next(candidate_ids_.begin(), std::ssize(candidate_ids_) / 2),
                                        *candidate_ids_.rbegin()};
  if (selected_ids == witness_ids_) return;
  proto::WitnessesRecord record;
  for (const WorkerId worker_id : selected_ids) record.add_worker_ids(worker_id.value);
  writer_.put_record(kWitnessesKey, record);
  // If the store loses this record, the next leader asks the previous witnesses.
  writer_.call_when_durable([this, previous_ids = std::exchange(witness_ids_, selected_ids)] {
    recipient_ids_.insert(previous_ids.begin(), previous_ids.end());
  });
}

Status RollbackDetector::record_rollback(WorkerId worker_id, const proto::WritePosition& position) {
  has_unknown_position_ = true;
  catalog_.set_deletion_suspended(true);
  // Either this leader has a successor, and the write is rejected, or the store has lost the position.
  const Revision revision = position.job_revision();
  proto::RollbackRecord record;
  record.set_description(
      fmt::format("etcd has lost acknowledged writes: worker {} has recorded revision {} of leadership term "
                  "{:016x}, which etcd does not hold",
                  worker_id, revision, position.term_id()));
  record.set_generation(position.generation());
  writer_.put_record(kRollbackKey, record);
  writer_.call_when_durable([this, error = make_rollback_error(record)] { rollback_error_ = error; });
  return make_error(ErrorCode::kUnavailable, "this coordinator does not know the write at revision {}",
                    revision);
}

}  // namespace lockstep::coordinator
