// The sums over all nodes that the rounds need, and the messages that move frames between the nodes.
#pragma once

#include <deque>
#include <set>

#include "lockstep/work_queue.h"
#include "ptycho/solver/rounds/node_state.h"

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
  std::vector<Rectangle> list_stored_patches() const;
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

  /// Sends the queue's messages with the next poll, wait or terms.
  void post_messages();
  /// Never blocks. After an error, it returns that error again.
  Status poll();
  /// Blocks until a sum completes or a message arrives.
  Status wait_for_event();
  /// Follows the last sum.
  Status finish() { return exchange_.finish(); }

 private:
  RoundSums(const NodeState& state, uint32_t node_index, SumExchange exchange, WorkQueue queue)
      : state_(&state), node_index_(node_index), exchange_(std::move(exchange)), queue_(std::move(queue)) {}

  Status handle_events();

  const NodeState* state_;
  uint32_t node_index_;
  SumExchange exchange_;
  WorkQueue queue_;
  Status status_;
  std::set<SumExchange::SumId> started_ids_;
  std::map<SumExchange::SumId, NodeRoles> dense_array_roles_;  ///< Of the sums that lack their terms.
  std::deque<std::pair<SumKey, std::function<void()>>> deferred_calls_;
};

}  // namespace lockstep::ptycho
