// A CoordinatorCore with an in-memory store, and workers that act only when a test tells them to.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "coordinator/core/coordinator_core.h"
#include "metadata/memory_store.h"

namespace lockstep {

/// Automatically sends heartbeats, keeps block replicas, and obeys kills, aborts and releases.
struct ScriptedWorker {
  bool is_silent = false;
  uint64_t incarnation = 1;
  int confirmed_link_count = 0;  ///< Of the silent links that it has reported.
  proto::WritePosition write_position;
  std::optional<ConnectionId> connection_id;
  std::map<uint64_t, proto::LaunchTask> tasks;  ///< By attempt_id, like `gangs`.
  std::map<uint64_t, proto::LaunchGang> gangs;
  std::vector<proto::TaskFinished> finished_tasks;
  bool has_more_finished_tasks = false;
  std::set<uint64_t> job_ids;
  std::map<uint64_t, proto::BlockRef> blocks;  ///< By unique_id.
  std::vector<proto::Command> commands;        ///< All that it has received, except heartbeats.
};

struct RunningTask {
  uint32_t worker_id = 0;
  proto::LaunchTask launch;
};

/// The content of one block, by section key.
using Sections = std::map<uint64_t, std::string>;

class ScriptedCluster {
 public:
  explicit ScriptedCluster(uint32_t worker_count = 4, uint32_t slot_count = 2,
                           CoordinatorOptions options = {});

  /// Replaces the leader, as after its crash. Transactions that are held are lost.
  Status fail_over();
  void advance_time(Duration duration);
  /// Advances the time without running the leader.
  void pause_leader(Duration duration) { now_ += duration; }
  /// Shifts the wall clock of the following leaders.
  void set_clock_offset(Duration offset) { clock_offset_ = offset; }
  /// While held, transactions do not reach the store.
  void hold_transactions(bool is_held);
  /// Lets one transaction through, and holds the next.
  void execute_held_transaction();
  /// The next transactions apply, but their outcome is reported as unknown.
  void hide_transaction_outcomes(int count) { hidden_outcome_count_ = count; }
  /// Elects another leader in the store, without telling the current one.
  Revision elect_successor();

  ScriptedWorker& get_worker(uint32_t worker_id) { return workers_.at(worker_id); }
  static proto::WorkerAddress get_address(uint32_t worker_id);
  void connect_worker(uint32_t worker_id);
  void disconnect_worker(uint32_t worker_id);
  /// Ends the worker's process. Its blocks remain, and connect_worker restarts it.
  void crash_worker(uint32_t worker_id);
  void send_event(uint32_t worker_id, const proto::WorkerEvent& event);

  /// Returns the identifier for find_response.
  uint64_t send_request(proto::ClientRequest request, const PeerIdentity& identity = {"alice"});
  const proto::ClientResponse* find_response(uint64_t request_id) const;
  /// Returns the immediate response.
  Result<proto::ClientResponse> execute_request(proto::ClientRequest request,
                                                const PeerIdentity& identity = {"alice"});
  Result<uint64_t> submit_job(const proto::JobSpec& spec, const std::string& submission_key = "");
  proto::JobInfo get_job(uint64_t job_id);
  Result<proto::Manifest> get_output(uint64_t job_id, uint32_t stage_index);

  /// Returns the running tasks of the stage, ordered by task index.
  std::vector<RunningTask> list_tasks(uint32_t stage_index) const;
  void finish_task(const RunningTask& task, const Sections& output = {});
  void fail_task(const RunningTask& task, const Status& error, bool is_user_failure);

  /// Returns what node 0 of the only running gang has received.
  std::optional<proto::LaunchGang> find_gang() const;
  void pass_start_fence(const proto::LaunchGang& gang);
  void fail_gang(const proto::LaunchGang& gang, bool is_user_failure);
  /// Stores the blocks of a checkpoint, or of the output if there is no `round`.
  proto::CommitGang prepare_commit(const proto::LaunchGang& gang, uint64_t sequence_number,
                                   std::optional<uint64_t> round);
  /// Returns kUnavailable if there is no immediate answer.
  Status send_commit(const proto::LaunchGang& gang, const proto::CommitGang& commit);

  proto::Part store_block(uint64_t writer_id, const Sections& sections, uint32_t first_worker_id,
                          uint32_t replica_count);
  size_t count_replicas() const;
  MemoryDatabase& get_database() { return database_; }
  const Status& get_stop_reason() const { return stop_reason_; }

 private:
  /// Exchanges messages until none is pending.
  void deliver_messages();
  void queue_event(uint32_t worker_id, const proto::WorkerEvent& event);
  void deliver_frame(const CoordinatorEffects::OutgoingFrame& frame);
  void execute_command(uint32_t worker_id, const proto::Command& command);
  void execute_storage_command(uint32_t worker_id, const proto::StorageCommand& command);
  void report_task(const RunningTask& task, proto::TaskFinished finished);

  CoordinatorOptions options_;
  const uint32_t slot_count_;
  TimePoint now_;
  Duration clock_offset_{};
  MemoryDatabase database_;
  std::unique_ptr<CoordinatorCore> core_;
  Status stop_reason_;
  std::map<uint32_t, ScriptedWorker> workers_;
  std::map<ConnectionId, uint32_t> worker_ids_by_connection_;
  std::deque<std::pair<ConnectionId, proto::WorkerMessage>> worker_messages_;
  std::map<uint64_t, proto::ClientResponse> responses_;
  std::optional<Transaction> transaction_;
  bool are_transactions_held_ = false;
  int hidden_outcome_count_ = 0;
  uint64_t last_identifier_ = 0;
};

struct StageOptions {
  proto::StageKind kind = proto::STAGE_KIND_TASK;
  uint32_t process_count = 0;
  std::vector<uint32_t> input_stages;
  uint32_t output_partition_count = 0;
  bool is_output = false;
};

/// The stages are named stage0, stage1 and so on.
proto::JobSpec make_job(const std::vector<StageOptions>& stages);

}  // namespace lockstep
