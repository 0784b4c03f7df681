// The sums over all nodes that the rounds need, and the messages that move frames between the nodes.
#pragma once

#include <deque>
#include <set>

#include "lockstep/work_queue.h"
#include "ptycho/solver/rounds/array_checksums.h"

namespace lockstep::ptycho {

enum class SumKind : uint8_t {
  kObject,
  kWeights,
  kProbe,
  kInitialWeights,
  kSetup,
  kRestoredValues,
  kErrors,
  kPreview,
  kFinalTimes,
  kFittedError,
};

struct SumKey {
  SumKind kind = SumKind::kObject;
  uint32_t round = 0;

  SumExchange::SumId get_id() const { return uint64_t{round} << 8 | static_cast<uint8_t>(kind); }
};

using NodeRoles = std::vector<NodeRole>;

/// Evidence of wrong arithmetic, for Gang::report_defective_node.
struct Defect {
  std::optional<uint32_t> node_index;
  std::string reason;
};

/// Only a node's first rank has one. It serves one run of the rounds.
class RoundSums {
 public:
  /// All nodes call it in the same order. `state` must outlive the result.
  static Result<RoundSums> create(Communicator& communicator, const NodeState& state);

  WorkQueue& get_queue() { return queue_; }
  NodeRoles get_roles() const { return {queue_.get_roles().begin(), queue_.get_roles().end()}; }

  uint32_t get_node_index() const { return node_index_; }
  /// Whether the other nodes continue without this one. poll and wait_for_event then return kCancelled.
  bool is_detached() const { return exchange_.is_detached(); }
  /// Returns this node's part of the object in a checkpoint or a result. Only relays and leaves have one.
  const std::vector<Rectangle>& list_stored_patches();
  /// Writes this node's part of the `reports` of a probe sum with `roles`.
  void write_reports(const NodeRoles& roles, std::span<SpeedReport> reports);

  /// Starts a sum over the object with the current roles. The node adds its terms to the zeroed `sums`, and a
  /// tile's result replaces them once the terms of all its frames are sent.
  void start_array_sum(SumKey key, std::span<int32_t> sums);
  /// Sends the terms of these frames. With NodeState::has_dense_sums, a sum needs exactly one call.
  void add_array_terms(SumKey key, std::span<int32_t> sums, std::span<const uint32_t> frame_indices);
  void start_dense_sum(SumKey key, std::span<const NodeRole> roles, std::span<int32_t> values);
  /// False before the sum is started, and once this node is detached.
  bool is_complete(SumKey key) const;
  /// Calls `function` in a later poll or wait, once that sum is complete and the earlier functions have run.
  void call_after_sum(SumKey key, std::function<void()> function);

  /// Returns ArrayChecksums::take_checksum. The array sums before `end_round` must be complete.
  uint32_t take_array_checksum(uint32_t end_round);
  /// Unless an error has occurred, no later sum completes, and the polls and waits return kDefectiveNode.
  void record_defect(Defect defect);
  const std::optional<Defect>& get_defect() const { return defect_; }
  const Status& get_status() const { return status_; }

  /// Sends the queue's messages with the next poll, wait or terms.
  void post_messages();
  /// Never blocks. After an error, it returns that error again.
  Status poll();
  /// Blocks until a sum completes or a message arrives.
  Status wait_for_event();
  /// Follows the last sum.
  Status finish() { return exchange_.finish(); }

 private:
  /// An array sum whose result is not yet in `checksums_`.
  struct UncheckedSum {
    SumKey key;
    std::span<const int32_t> sums;
    std::vector<Rectangle> stored_patches;
  };

  RoundSums(const NodeState& state, uint32_t node_index, SumExchange exchange, WorkQueue queue)
      : state_(&state),
        node_index_(node_index),
        exchange_(std::move(exchange)),
        queue_(std::move(queue)),
        checksums_(state) {}

  Status handle_events();
  /// Follows each call that can complete a sum, before the caller can use its result.
  void subtract_array_results();

  const NodeState* state_;
  uint32_t node_index_;
  SumExchange exchange_;
  WorkQueue queue_;
  ArrayChecksums checksums_;
  std::vector<UncheckedSum> unchecked_sums_;
  NodeRoles stored_patch_roles_;
  std::vector<Rectangle> stored_patches_;  ///< With those roles.
  Status status_;
  std::optional<Defect> defect_;
  std::set<SumExchange::SumId> started_ids_;
  std::map<SumExchange::SumId, NodeRoles> dense_array_roles_;  ///< Of the sums that lack their terms.
  std::deque<std::pair<SumKey, std::function<void()>>> deferred_calls_;
};

}  // namespace lockstep::ptycho
