#pragma once

#include <functional>

#include "common/active_clock.h"
#include "common/identifiers.h"
#include "worker/core/batch_log.h"
#include "worker/core/gang_host.h"
#include "worker/core/gang_lease.h"
#include "worker/core/gang_peers.h"
#include "worker/core/key_value_exchange.h"
#include "worker/core/rank_progress.h"
#include "worker/core/vote_collector.h"

namespace lockstep {

/// One node of one gang attempt (docs/formats/gang-protocol.md). It performs no I/O. After a failure or the
/// output commit it ignores every event except handle_ranks_stopped.
class GangMachine {
 public:
  enum class State { kLaunching, kRunning, kStopping, kReleased };

  struct Callbacks {
    std::function<std::unique_ptr<GangHost>(GangMachine&)> create_host;
    /// May drop the event; see repeat_reports.
    std::function<void(proto::WorkerEvent)> send_to_coordinator;
    std::function<void(const proto::WritePosition& position)> record_commit;
    /// Called once if the attempt is aborted, by whomever.
    std::function<void(const proto::GangFailed& report)> record_abort = [](const proto::GangFailed&) {};
  };

  GangMachine(proto::LaunchGang launch, std::shared_ptr<const proto::DefineStage> definition,
              Callbacks callbacks, LinkMonitor& monitor, TimePoint now);
  GangMachine(const GangMachine&) = delete;

  /// Creates the host and connects to the parent. The local ranks are launched when all nodes are known.
  void start_launch();
  /// Call every kProbeInterval, after the monitor's tick.
  void handle_tick(TimePoint now);

  // Events from the host.
  /// `phase_seconds` has the durations of the local launch phases.
  void handle_ranks_launched(const std::vector<uint32_t>& pids,
                             const std::map<std::string, double>& phase_seconds);
  void handle_blocks_stored(std::vector<proto::Part> parts);
  void handle_ranks_stopped();
  /// Aborts the attempt, and tells the coordinator and the connected peers.
  void handle_failure(proto::Failure failure);

  // Events from the local ranks.
  void handle_fence(uint32_t local_rank, const KeyValues& entries);
  void handle_checkpoint(uint32_t local_rank, const proto::Checkpoint& checkpoint);
  /// A rank continues the stage output of the restore point.
  void handle_output_restored() { has_restored_output_ = true; }
  /// A rank's output repeats a header of the restore point.
  void handle_header_kept() { has_kept_header_ = true; }
  /// The rank has succeeded. A rank that does not use the runtime has no `collective_hash`.
  void handle_rank_finished(uint32_t local_rank, std::optional<uint64_t> collective_hash);
  /// Rank 0 has completed its first barrier.
  void handle_first_barrier(const std::map<std::string, double>& phase_seconds);
  /// The worker has begun to connect a local rank to a rank of `node_index`.
  void handle_link_requested(uint32_t node_index) { peers_.add_link(node_index, clock_.get_active_time()); }
  /// A local rank has a connection to a rank of `node_index`.
  void handle_link_opened(uint32_t node_index) {
    handle_link_requested(node_index);
    peers_.record_message(node_index);
  }
  /// A local rank needs this batch, whether or not it has arrived. Requires get_batches().check_request.
  void handle_batch_request(uint32_t input_index, uint64_t batch_number);
  /// Valid from GangHost::start_ranks on.
  const BatchLog& get_batches() const { return batches_; }
  std::optional<std::string_view> find_value(std::string_view key) { return exchange_.find_value(key); }

  // Events from other nodes.
  void handle_peer_message(uint32_t node_index, proto::PeerMessage message);
  /// `reason` has the code kAborted if the peer refused the connection because the attempt has ended.
  void handle_peer_disconnected(uint32_t node_index, const Status& reason);

  // Events from the coordinator.
  void handle_commit_result(const proto::CommitResult& result);
  void handle_input(proto::GangInput input);
  void handle_abort_command(const proto::Failure& failure);
  /// Sends again what a coordinator needs after it has accepted a registration.
  void repeat_reports();

  /// The root sets the port before its ranks are launched. The other nodes have it after the start fence.
  void set_master_port(uint32_t port) { master_port_ = port; }
  uint32_t master_port() const { return master_port_; }
  /// Call before the local ranks are launched. All nodes know the IP address after the start fence.
  void add_local_address(const std::string& address) {
    node_indices_by_address_[address] = topology_.node_index();
  }
  std::optional<uint32_t> find_node_with_address(const std::string& address) const;

  Duration get_connection_timeout() const { return monitor_.get_timeouts().link_timeout; }
  State state() const { return state_; }
  Duration get_active_time() const { return clock_.get_active_time(); }
  bool is_active() const { return state_ == State::kLaunching || state_ == State::kRunning; }
  AttemptId attempt_id() const { return {launch_.attempt_id()}; }
  /// The command, without its `data`. Until GangHost::launch_ranks, only the `nodes` of this node and its
  /// tree neighbours have content.
  const proto::LaunchGang& launch() const { return launch_; }
  const proto::DefineStage& definition() const { return *definition_; }
  const GangTopology& topology() const { return topology_; }
  const proto::GangLaunched& get_launch_report() const { return launch_report_; }

 private:
  std::optional<proto::Failure> detect_silence();
  std::optional<proto::Failure> detect_stall(const StallReport& report) const;
  void report_blocked_ranks(const StallReport& report);
  void send_ping(uint32_t node_index, StallReport report);

  // The start fence and key-value fences.
  void handle_child_message(size_t child_index, proto::PeerMessage& message);
  void handle_parent_message(proto::PeerMessage& message);
  void handle_node_list(proto::PeerMessage& message);
  void distribute_data(proto::PeerMessage& message);
  void record_phase(const std::string& name, double seconds);
  void advance_start_fence();
  void pass_start_fence();
  void report_wire_up();
  void advance_fence();
  void complete_fence(proto::PeerMessage& message);

  // Batched inputs: limits travel up the tree, and batches down.
  void send_batch_limits(bool is_repetition = false);
  bool is_awaiting_batch() const;

  // Commits: votes travel up the tree, and acknowledgements down.
  void add_rank_vote(uint32_t local_rank, proto::Vote vote);
  void advance_commit();
  void send_vote();
  void handle_acknowledgement(const proto::CommitAcknowledged& acknowledgement);

  void abort_attempt(const proto::Failure& failure, bool notifies_coordinator);
  void stop_attempt(proto::PeerMessage& last_message);
  void send_to_peer(uint32_t node_index, proto::PeerMessage& message);
  void send_to_children(proto::PeerMessage& message);

  proto::LaunchGang launch_;
  std::shared_ptr<const proto::DefineStage> definition_;
  Callbacks callbacks_;
  LinkMonitor& monitor_;
  GangTopology topology_;
  ActiveClock clock_;
  State state_ = State::kLaunching;

  std::optional<proto::GangData> data_;
  proto::GangLaunched launch_report_;
  std::set<uint32_t> launched_subtrees_;  ///< Children, and this node for its own ranks.
  proto::GangWiredUp wire_up_report_;
  uint32_t master_port_ = 0;
  google::protobuf::Map<std::string, uint32_t> node_indices_by_address_;

  BatchLog batches_;
  std::set<size_t> children_awaiting_batch_;

  KeyValueExchange exchange_;
  VoteCollector votes_;
  bool has_restored_output_ = false;
  bool has_kept_header_ = false;
  Duration commit_request_time_{};
  /// Of the latest tick in which ranks waited for an acknowledgement, a batch or the slots.
  std::optional<Duration> coordinator_wait_time_;
  std::optional<Duration> vote_mismatch_time_;

  GangPeers peers_;
  GangLease lease_;
  RankProgress progress_;
  std::vector<StallReport> child_stall_reports_;
  bool has_blocked_ranks_ = false;

  std::unique_ptr<GangHost> host_;  ///< Last, because it refers to this machine.
};

}  // namespace lockstep
