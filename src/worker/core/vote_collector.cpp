#include "worker/core/vote_collector.h"

#include <fmt/format.h>

#include "worker/core/failure.h"

namespace lockstep {
namespace {

std::string describe_request(const proto::Vote& vote) {
  return vote.is_output() ? "finished" : fmt::format("saved a checkpoint of round {}", vote.round());
}

Status compare_votes(const proto::Vote& left, const proto::Vote& right) {
  if (left.is_output() != right.is_output() || left.round() != right.round()) {
    return make_error(ErrorCode::kInvalidArgument, "checkpoint mismatch: rank {} {}, but rank {} {}",
                      left.first_rank(), describe_request(left), right.first_rank(), describe_request(right));
  }
  if (!left.consumed_batch_counts().empty() && !right.consumed_batch_counts().empty() &&
      !std::ranges::equal(left.consumed_batch_counts(), right.consumed_batch_counts())) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "checkpoint mismatch in round {}: consumed_batch_counts is [{}] on rank {}, but [{}] on rank {}",
        left.round(), fmt::join(left.consumed_batch_counts(), ", "), left.first_rank(),
        fmt::join(right.consumed_batch_counts(), ", "), right.first_rank());
  }
  if (left.has_collective_hash() && right.has_collective_hash() &&
      left.collective_hash() != right.collective_hash()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "collective mismatch: rank {} and rank {} called different collectives before they {} "
                      "(argument hashes {:016x} and {:016x})",
                      left.first_rank(), right.first_rank(), describe_request(left), left.collective_hash(),
                      right.collective_hash());
  }
  return {};
}

}  // namespace

VoteCollector::VoteCollector(const GangTopology& topology)
    : rank_votes_(topology.local_rank_count()), child_votes_(topology.children().size()) {}

void VoteCollector::add_rank_vote(uint32_t local_rank, proto::Vote vote) {
  vote.set_sequence_number(get_requested_count(local_rank) + 1);
  rank_votes_.add_value(local_rank, std::move(vote));
}

void VoteCollector::add_child_vote(size_t child_index, proto::Vote vote) {
  if (vote.sequence_number() != child_votes_.get_added_count(child_index) + 1) return;
  child_votes_.add_value(child_index, std::move(vote));
}

void VoteCollector::add_stored_parts(std::vector<proto::Part> parts) {
  LOCKSTEP_CHECK(phase_ == Phase::kStoringBlocks);
  for (proto::Part& part : parts) vote_.mutable_parts()->Add(std::move(part));
  phase_ = Phase::kAwaitingChildren;
}

VoteCollector::Action VoteCollector::take_next_action() {
  if (mismatch_) return Action::kNone;
  if (phase_ == Phase::kAwaitingRanks && rank_votes_.is_round_complete()) {
    std::vector<proto::Vote> votes = rank_votes_.pop_round();
    vote_ = std::move(votes.front());
    for (size_t index = 1; index < votes.size(); ++index) merge_vote(votes[index]);
    if (mismatch_) return Action::kReportMismatch;
    phase_ = Phase::kStoringBlocks;
    return Action::kStoreBlocks;
  }
  if (phase_ == Phase::kAwaitingChildren && child_votes_.is_round_complete()) {
    for (proto::Vote& vote : child_votes_.pop_round()) merge_vote(vote);
    if (mismatch_) return Action::kReportMismatch;
    phase_ = Phase::kAwaitingAcknowledgement;
    return Action::kSendVote;
  }
  return Action::kNone;
}

void VoteCollector::complete_commit() {
  LOCKSTEP_CHECK(is_awaiting_acknowledgement());
  ++acknowledged_count_;
  vote_ = {};
  phase_ = Phase::kAwaitingRanks;
}

void VoteCollector::merge_vote(proto::Vote& other) {
  if (mismatch_) return;
  if (const Status status = compare_votes(vote_, other); !status.ok()) {
    mismatch_ = make_user_failure(status, other.first_rank());
    return;
  }
  if (other.has_collective_hash()) vote_.set_collective_hash(other.collective_hash());
  if (vote_.consumed_batch_counts().empty())
    *vote_.mutable_consumed_batch_counts() = other.consumed_batch_counts();
  if (other.has_restored_output()) vote_.set_has_restored_output(true);
  if (other.has_kept_header()) vote_.set_has_kept_header(true);
  vote_.set_expected_key_count(vote_.expected_key_count() + other.expected_key_count());
  for (proto::Part& part : *other.mutable_parts()) vote_.mutable_parts()->Add(std::move(part));
  for (proto::NodeProfile& profile : *other.mutable_profiles()) add_profile(std::move(profile));
}

}  // namespace lockstep
