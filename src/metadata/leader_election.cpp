#include "metadata/leader_election.h"

#include <utility>

namespace lockstep {
namespace {

// Written by a takeover, whose revision is the epoch, and by a resignation.
constexpr char kLeaderKey[] = "election/leader";
constexpr char kLeaderHeartbeatKey[] = "election/heartbeat";
// Never read. Writing it shows that the store would also have accepted the leader's heartbeat.
constexpr char kStandbyHeartbeatKey[] = "election/standby";

Revision get_revision(const std::optional<MetadataEntry>& entry) { return entry ? entry->revision : 0; }

}  // namespace

Comparison compare_leader_epoch(Revision epoch) { return compare_revision(kLeaderKey, epoch); }

Transaction make_resignation(Revision epoch, const std::string& successor_name) {
  return {.comparisons = {compare_leader_epoch(epoch)},
          .puts = {{kLeaderKey, successor_name}},
          .is_urgent = true};
}

std::optional<Transaction> LeaderElection::poll_transaction(TimePoint now) {
  if (request_in_flight_ != Request::kNone) return std::nullopt;
  request_time_ = now;
  if (should_take_over()) {
    request_in_flight_ = Request::kTakeover;
    return make_takeover();
  }
  if (now < next_request_time_) return std::nullopt;
  next_request_time_ = now + options_.heartbeat_interval;
  request_in_flight_ = Request::kHeartbeat;
  return make_heartbeat();
}

void LeaderElection::handle_result(const TransactionResult& result) {
  const Request request = std::exchange(request_in_flight_, Request::kNone);
  LOCKSTEP_CHECK(request != Request::kNone && result.outcome != TransactionOutcome::kInvalid);
  has_observation_ = result.outcome != TransactionOutcome::kUnknown;
  if (!has_observation_) return;

  const Revision leader_revision = get_revision(result.reads.at(0));
  const Revision heartbeat_revision = get_revision(result.reads.at(1));
  missed_heartbeat_count_ = heartbeat_revision == heartbeat_revision_ ? missed_heartbeat_count_ + 1 : 0;
  leader_name_ = result.reads[0] ? result.reads[0]->value : "";
  heartbeat_revision_ = heartbeat_revision;

  if (request == Request::kTakeover && result.outcome == TransactionOutcome::kApplied) {
    epoch_ = leader_revision;
  } else if (epoch_ != leader_revision) {
    epoch_.reset();
  }
  if (epoch_) confirmation_time_ = request_time_;
}

bool LeaderElection::should_take_over() const {
  if (epoch_ || !has_observation_) return false;
  return leader_name_.empty() || leader_name_ == options_.candidate_name ||
         missed_heartbeat_count_ >= options_.missed_heartbeat_limit;
}

Transaction LeaderElection::make_heartbeat() const {
  Transaction transaction{.reads = {kLeaderKey, kLeaderHeartbeatKey}, .is_urgent = true};
  if (epoch_) transaction.comparisons.push_back(compare_leader_epoch(*epoch_));
  transaction.puts.push_back({epoch_ ? kLeaderHeartbeatKey : kStandbyHeartbeatKey, options_.candidate_name});
  return transaction;
}

Transaction LeaderElection::make_takeover() const {
  // Every takeover also writes the heartbeat key, so one comparison excludes both a rival and a live leader.
  return {.comparisons = {compare_revision(kLeaderHeartbeatKey, heartbeat_revision_)},
          .puts = {{kLeaderKey, options_.candidate_name}, {kLeaderHeartbeatKey, options_.candidate_name}},
          .reads = {kLeaderKey, kLeaderHeartbeatKey}};
}

}  // namespace lockstep
