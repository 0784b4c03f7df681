#pragma once

#include "proto/gang.pb.h"
#include "worker/core/gang_topology.h"
#include "worker/core/tree_gather.h"

namespace lockstep {

/// One node's part of an attempt's commits, one at a time. When all local ranks have requested a commit, the
/// node stores their blocks. When these are durable and all children have voted, it votes for its subtree.
class VoteCollector {
 public:
  enum class Action { kNone, kStoreBlocks, kSendVote, kReportMismatch };

  explicit VoteCollector(const GangTopology& topology);

  /// Adds the rank's request for its next commit, and assigns its sequence number.
  void add_rank_vote(uint32_t local_rank, proto::Vote vote);
  /// Ignores a duplicate.
  void add_child_vote(size_t child_index, proto::Vote vote);
  /// Completes kStoreBlocks.
  void add_stored_parts(std::vector<proto::Part> parts);
  void add_profile(proto::NodeProfile profile) { vote_.mutable_profiles()->Add(std::move(profile)); }
  /// Returns each action once, when it becomes possible. Call it after every other mutation.
  Action take_next_action();
  /// Requires is_awaiting_acknowledgement().
  void complete_commit();

  /// The vote for the current commit, from kStoreBlocks on.
  const proto::Vote& get_vote() const { return vote_; }
  /// The reason for kReportMismatch.
  const proto::Failure& get_mismatch() const { return *mismatch_; }
  bool is_awaiting_acknowledgement() const { return phase_ == Phase::kAwaitingAcknowledgement; }
  uint64_t get_requested_count(uint32_t local_rank) const { return rank_votes_.get_added_count(local_rank); }
  uint64_t get_acknowledged_count() const { return acknowledged_count_; }

 private:
  enum class Phase { kAwaitingRanks, kStoringBlocks, kAwaitingChildren, kAwaitingAcknowledgement };

  void merge_vote(proto::Vote& other);

  TreeGather<proto::Vote> rank_votes_;
  TreeGather<proto::Vote> child_votes_;
  Phase phase_ = Phase::kAwaitingRanks;
  proto::Vote vote_;
  std::optional<proto::Failure> mismatch_;
  uint64_t acknowledged_count_ = 0;
};

}  // namespace lockstep
