#pragma once

#include <vector>

#include "collectives/context.h"

namespace lockstep::collectives {

/// Numbers and hashes the operations of a rank's communicator. The worker sees those of the gang, and only
/// the waits of a sub-communicator. Only the caller's thread uses it.
class OperationLog {
 public:
  OperationLog(Endpoint& endpoint, const Context& context)
      : topology_(context.topology),
        memory_(*context.memory),
        page_(endpoint.status_page),
        page_index_(endpoint.topology.local_rank),
        is_gang_(topology_.gang_ranks.empty()) {}

  uint64_t hash() const { return latest_.hash; }
  const OperationRecord& latest_record() const { return latest_; }

  void begin_idle_period() { page_.write_idle(page_index_, true); }

  /// Continues after `latest`, the last operation that the active ranks entered.
  void end_idle_period(const OperationRecord& latest) {
    latest_ = latest;
    page_.write_entered(page_index_, latest_);
    end_wait(0);
    page_.write_idle(page_index_, false);
  }

  OperationRecord enter_operation(const OperationArguments& arguments) {
    latest_ = {latest_.sequence_number + 1, extend_hash(latest_.hash, arguments), arguments};
    if (is_gang_) {
      incomplete_sequence_numbers_.push_back(latest_.sequence_number);
      page_.write_entered(page_index_, latest_);
    } else {
      memory_.get_rank_control(topology_.local_rank)
          .entered_sequence_number.store(latest_.sequence_number, std::memory_order_release);
    }
    return latest_;
  }

  void set_node_call(NodeCallRecord record) {
    if (is_gang_) page_.write_node_call(page_index_, record);
  }

  /// `awaited_peer` is a rank of the gang.
  void begin_wait(std::optional<uint32_t> awaited_peer = {}) {
    page_.write_waiting(page_index_, true, awaited_peer);
  }

  /// `sequence_number` is 0 for an operation that has none.
  void end_wait(uint64_t sequence_number) {
    if (is_gang_) {
      std::erase(incomplete_sequence_numbers_, sequence_number);
      page_.write_completed(page_index_, incomplete_sequence_numbers_.empty()
                                             ? latest_.sequence_number
                                             : incomplete_sequence_numbers_.front() - 1);
    } else {
      page_.count_completed_call(page_index_);
    }
    page_.write_waiting(page_index_, false);
  }

  /// Returns the ranks of this node that have not entered the operation, as ranks of the gang.
  std::vector<uint32_t> list_missing_ranks(uint64_t sequence_number) const {
    std::vector<uint32_t> ranks;
    for (uint32_t local_rank = 0; local_rank < topology_.local_rank_count; ++local_rank) {
      const uint64_t entered_number =
          is_gang_ ? page_.read_status(local_rank).entered.sequence_number
                   : memory_.get_rank_control(local_rank).entered_sequence_number.load();
      if (entered_number < sequence_number)
        ranks.push_back(topology_.get_gang_rank(topology_.get_first_local_rank() + local_rank));
    }
    return ranks;
  }

 private:
  const Topology& topology_;
  NodeMemory& memory_;
  StatusPage& page_;
  uint32_t page_index_;
  bool is_gang_;
  OperationRecord latest_;
  std::vector<uint64_t> incomplete_sequence_numbers_;  ///< Ascending.
};

}  // namespace lockstep::collectives
