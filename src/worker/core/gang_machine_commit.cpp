// GangMachine's commits: votes travel up the tree, and acknowledgements down.
#include "worker/core/failure.h"
#include "worker/core/gang_machine.h"

namespace lockstep {

void GangMachine::handle_checkpoint(uint32_t local_rank, const proto::Checkpoint& checkpoint) {
  RankActivity& activity = rank_activities_[local_rank];
  if (state_ != State::kRunning || activity.has_finished) return;
  if (activity.checkpoint_count > votes_.get_acknowledged_count()) {
    const Status status = make_error(
        ErrorCode::kFailedPrecondition,
        "the checkpoint of round {} began before the previous one was acknowledged", checkpoint.round());
    return handle_failure(make_user_failure(status, topology_.first_local_rank() + local_rank));
  }
  ++activity.checkpoint_count;
  proto::Vote vote;
  vote.set_round(checkpoint.round());
  vote.set_collective_hash(checkpoint.collective_hash());
  vote.set_expected_key_count(checkpoint.expected_key_count());
  add_rank_vote(local_rank, std::move(vote));
}

void GangMachine::handle_rank_finished(uint32_t local_rank, std::optional<uint64_t> collective_hash) {
  if (state_ != State::kRunning || std::exchange(rank_activities_[local_rank].has_finished, true)) return;
  proto::Vote vote;
  vote.set_is_output(true);
  if (collective_hash) vote.set_collective_hash(*collective_hash);
  add_rank_vote(local_rank, std::move(vote));
}

void GangMachine::add_rank_vote(uint32_t local_rank, proto::Vote vote) {
  vote.set_first_rank(topology_.first_local_rank() + local_rank);
  votes_.add_rank_vote(local_rank, std::move(vote));
  advance_commit();
}

void GangMachine::handle_blocks_stored(std::vector<proto::Part> parts) {
  if (state_ != State::kRunning) return;
  votes_.add_stored_parts(std::move(parts));
  advance_commit();
}

void GangMachine::advance_commit() {
  switch (votes_.take_next_action()) {
    case VoteCollector::Action::kNone:
      break;
    case VoteCollector::Action::kStoreBlocks:
      host_->store_blocks(votes_.get_vote().is_output());
      break;
    case VoteCollector::Action::kSendVote:
      send_vote();
      break;
    case VoteCollector::Action::kReportMismatch:
      vote_mismatch_time_ = clock_.get_active_time();
      break;
  }
}

void GangMachine::send_vote() {
  const proto::Vote& vote = votes_.get_vote();
  if (!topology_.is_root()) {
    proto::PeerMessage message;
    *message.mutable_vote() = vote;
    return send_to_peer(topology_.parent(), message);
  }
  proto::WorkerEvent event;
  proto::CommitGang& request = *event.mutable_commit_gang();
  request.set_attempt_id(launch_.attempt_id());
  request.set_sequence_number(vote.sequence_number());
  request.set_is_output(vote.is_output());
  request.set_round(vote.round());
  request.set_expected_key_count(vote.expected_key_count());
  *request.mutable_manifest()->mutable_parts() = vote.parts();
  if (vote.is_output()) {
    const uint32_t partition_count = definition_->stage().output_partition_count();
    request.mutable_manifest()->set_partition_count(partition_count > 0 ? partition_count
                                                                        : topology_.rank_count());
  }
  commit_request_time_ = clock_.get_active_time();
  callbacks_.send_to_coordinator(std::move(event));
}

void GangMachine::handle_commit_result(const proto::CommitResult& result) {
  if (state_ != State::kRunning || result.sequence_number() != votes_.get_vote().sequence_number()) return;
  const Status status = to_status(result.error());
  // The outcome is unknown, and handle_tick repeats the request.
  if (status.code() == ErrorCode::kUnavailable || status.code() == ErrorCode::kDeadlineExceeded) return;
  if (!status.ok()) {
    proto::Failure failure = make_infrastructure_failure(status);
    failure.set_is_user_failure(status.code() == ErrorCode::kInvalidArgument);
    return handle_failure(std::move(failure));
  }
  proto::CommitAcknowledged acknowledgement;
  acknowledgement.set_sequence_number(result.sequence_number());
  *acknowledgement.mutable_position() = result.position();
  handle_acknowledgement(acknowledgement);
}

void GangMachine::handle_acknowledgement(const proto::CommitAcknowledged& acknowledgement) {
  if (!votes_.is_awaiting_acknowledgement() ||
      acknowledgement.sequence_number() != votes_.get_vote().sequence_number()) {
    return;
  }
  const bool is_output = votes_.get_vote().is_output();
  votes_.complete_commit();
  callbacks_.record_commit(acknowledgement.position());
  proto::PeerMessage message;
  *message.mutable_commit_acknowledged() = acknowledgement;
  if (is_output) return stop_attempt(message);
  send_to_children(message);
  host_->acknowledge_checkpoint();
  advance_commit();
}

}  // namespace lockstep
