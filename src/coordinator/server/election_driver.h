// Runs the leader election, and loads the metadata when this coordinator wins.
#pragma once

#include "metadata/leader_election.h"
#include "metadata/metadata_store.h"
#include "net/event_loop.h"

namespace lockstep::coordinator {

struct ElectionCallbacks {
  /// `snapshot` holds the keys that CoordinatorCore::load needs.
  std::function<void(Revision epoch, MetadataSnapshot snapshot)> on_elected;
  /// May also be called without a preceding on_elected.
  std::function<void(std::string_view reason)> on_deposed;
};

class ElectionDriver {
 public:
  ElectionDriver(EventLoop& loop, MetadataStore& store, std::string candidate_name,
                 ElectionCallbacks callbacks);

  /// Gives up the current epoch, calls on_deposed and runs for a new one. Unless the store is unreachable,
  /// it first leaves a standby the time to take over.
  void resign(std::string_view reason, const std::string& successor_name = {});
  /// Returns the candidate_name of the last leader observed, or an empty string.
  const std::string& get_leader_name() const { return election_.get_leader_name(); }
  TimePoint get_confirmation_time() const { return election_.get_confirmation_time(); }

 private:
  void poll_election();
  void handle_result(const TransactionResult& result);
  void read_snapshot(Revision epoch, size_t prefix_index, MetadataSnapshot snapshot);
  /// A snapshot comes from one etcd member, whereas two confirm the reads of a transaction.
  void confirm_snapshot(Revision epoch, MetadataSnapshot snapshot);
  void repeat_read(Revision epoch, const Status& error);

  MetadataStore& store_;
  const ElectionOptions options_;
  const ElectionCallbacks callbacks_;
  LeaderElection election_;
  uint64_t resignation_count_ = 0;
  uint32_t poll_count_without_answer_ = 0;
  size_t failed_read_count_ = 0;  ///< In the current epoch, like the next member.
  size_t corrupt_read_count_ = 0;
  TimePoint abstention_end_time_;
  Timer poll_timer_;
  Timer read_retry_timer_;
};

}  // namespace lockstep::coordinator
