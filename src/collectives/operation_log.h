#pragma once

#include <vector>

#include "collectives/shared_memory/status_page.h"
#include "collectives/topology.h"

namespace lockstep::collectives {

/// Numbers and hashes a rank's operations, and shows them to its worker. Only the caller's thread uses it.
class OperationLog {
 public:
  OperationLog(const Topology& topology, StatusPage page) : topology_(topology), page_(std::move(page)) {}

  uint64_t hash() const { return latest_.hash; }
  const OperationRecord& latest_record() const { return latest_; }

  void begin_idle_period() { page_.write_idle(topology_.local_rank, true); }

  /// Continues after `latest`, the last operation that the active ranks entered.
  void end_idle_period(const OperationRecord& latest) {
    latest_ = latest;
    page_.write_entered(topology_.local_rank, latest_);
    end_wait(0);
    page_.write_idle(topology_.local_rank, false);
  }

  OperationRecord enter_operation(const OperationArguments& arguments) {
    latest_ = {latest_.sequence_number + 1, extend_hash(latest_.hash, arguments), arguments};
    incomplete_sequence_numbers_.push_back(latest_.sequence_number);
    page_.write_entered(topology_.local_rank, latest_);
    return latest_;
  }

  void set_stall_timeout(Duration timeout) { page_.write_stall_timeout(topology_.local_rank, timeout); }

  void set_node_call(NodeCallRecord record) { page_.write_node_call(topology_.local_rank, record); }

  void begin_wait(std::optional<uint32_t> awaited_peer = {}) {
    page_.write_waiting(topology_.local_rank, true, awaited_peer);
  }

  /// `sequence_number` is 0 for an operation that has none.
  void end_wait(uint64_t sequence_number) {
    std::erase(incomplete_sequence_numbers_, sequence_number);
    page_.write_completed(topology_.local_rank, incomplete_sequence_numbers_.empty()
                                                    ? latest_.sequence_number
                                                    : incomplete_sequence_numbers_.front() - 1);
    page_.write_waiting(topology_.local_rank, false);
  }

  /// Returns the ranks of this node that have not entered the operation, separated by commas.
  std::string list_missing_ranks(uint64_t sequence_number) const {
    std::string ranks;
    for (uint32_t local_rank = 0; local_rank < topology_.local_rank_count; ++local_rank) {
      if (page_.read_status(local_rank).entered.sequence_number >= sequence_number) continue;
      ranks += fmt::format("{}{}", ranks.empty() ? "" : ", ", topology_.get_first_local_rank() + local_rank);
    }
    return ranks;
  }

 private:
  const Topology& topology_;
  StatusPage page_;
  OperationRecord latest_;
  std::vector<uint64_t> incomplete_sequence_numbers_;  ///< Ascending.
};

}  // namespace lockstep::collectives
