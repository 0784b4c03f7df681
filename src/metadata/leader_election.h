// Leader election over metadata transactions. Performs no I/O. docs/formats/election.md has the keys.
#pragma once

#include "lockstep/types.h"
#include "metadata/transaction.h"

namespace lockstep {

/// The election owns the keys with this prefix.
inline constexpr std::string_view kElectionKeyPrefix = "election/";

/// Holds while the leader of `epoch` has no successor. Every write of a leader must include it.
Comparison compare_leader_epoch(Revision epoch);

/// Returns a transaction that lets a standby take over at once from the leader of `epoch`. With a
/// `successor_name`, the other candidates wait for that one as for a leader.
Transaction make_resignation(Revision epoch, const std::string& successor_name = {});

struct ElectionOptions {
  /// Nonempty, unique among the candidates and stable across restarts, such as the listening address. A
  /// candidate that finds the leadership held by its own earlier process takes over at once.
  std::string candidate_name;
  Duration heartbeat_interval = std::chrono::milliseconds(250);
  /// A standby takes over after this many of its own heartbeats have committed without one of the leader.
  /// A slow store or a pause of the standby therefore causes no election.
  uint32_t missed_heartbeat_limit = 8;
};

/// The driver calls poll_transaction at least every 50 ms, executes what it returns, passes the result to
/// handle_result, and then compares get_epoch with its previous value.
class LeaderElection {
 public:
  explicit LeaderElection(ElectionOptions options) : options_(std::move(options)) {}

  /// Returns the next transaction if one is due. At most one is in flight.
  std::optional<Transaction> poll_transaction(TimePoint now);
  void handle_result(const TransactionResult& result);

  /// Returns this candidate's epoch while it knows of no successor. Epochs increase from leader to leader.
  /// State that was loaded under one epoch is invalid under any other.
  std::optional<Revision> get_epoch() const { return epoch_; }
  /// Returns the candidate_name of the last leader observed, or an empty string.
  const std::string& get_leader_name() const { return leader_name_; }
  /// Returns the latest time at which the current epoch is known to have had no successor.
  TimePoint get_confirmation_time() const { return confirmation_time_; }

 private:
  enum class Request { kNone, kHeartbeat, kTakeover };

  bool should_take_over() const;
  Transaction make_heartbeat() const;
  Transaction make_takeover() const;

  ElectionOptions options_;
  Request request_in_flight_ = Request::kNone;
  TimePoint next_request_time_ = TimePoint::min();
  std::optional<Revision> epoch_;
  TimePoint confirmation_time_;
  TimePoint request_time_;  ///< Of the request in flight.
  bool has_observation_ = false;
  std::string leader_name_;
  Revision heartbeat_revision_ = 0;
  uint32_t missed_heartbeat_count_ = 0;
};

}  // namespace lockstep
