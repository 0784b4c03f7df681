#pragma once

#include <deque>

#include "worker/core/gang_machine.h"
#include "worker/server/batch_server.h"
#include "worker/server/buffer_server.h"
#include "worker/server/commit_writer.h"
#include "worker/server/node_profiler.h"
#include "worker/server/read_server.h"
#include "worker/server/slot_table.h"

namespace lockstep {

/// What serves a node's ranks from the start fence until the attempt ends.
struct NodeServers {
  /// `data` must outlive this object.
  NodeServers(RetainedMemory& retained_memory, GangMachine& machine, const proto::GangData& data);

  AttemptMemory memory;
  InputVersions versions;
  BatchServer batches;
  BufferServer buffers;
};

/// What the ranks of one attempt on one node share.
struct NodeData {
  proto::GangData manifests;
  std::optional<NodeServers> servers;
  std::optional<CommitWriter> commits;
  std::optional<NodeProfiler> profiler;
  Callback on_first_barrier;
  std::function<bool(uint32_t local_rank)> has_closed_link;
};

/// Returns an assignment of the attempt for a process that runs on behalf of `rank`. Its on_failure aborts
/// the attempt, and its other callbacks are unset.
ProcessAssignment make_gang_assignment(GangMachine& machine, uint32_t rank, std::string name);

/// A worker's end of runtime.proto for one rank.
class RankSession {
 public:
  /// `on_exit` must pass the exit to handle_exit, unless it has aborted the attempt.
  RankSession(WorkerContext& context, GangMachine& machine, NodeData& data, uint32_t local_rank,
              std::function<void(ProcessExit)> on_exit);

  UserProcess& process() { return process_; }
  bool has_requested_gpus() const { return slot_->has_requested_gpus(); }
  /// Returns the variables that differ between the ranks of a node.
  Environment make_rank_environment() const;

  /// Enters the next fence for this rank, and calls `on_completed` when all ranks have.
  void enter_fence(const KeyValues& entries, Callback on_completed);
  void complete_fence() { std::exchange(on_fence_completed_, nullptr)(); }
  void acknowledge_checkpoint();
  /// Answers the request that waits for a batch or the slots, if that is possible now.
  void handle_input_changed();
  /// Inspects the process, unless one of its requests is unanswered. Leaves `stall_timeout` unset.
  RankActivity get_activity() const;
  uint64_t get_request_count() const { return request_count_; }
  /// Aborts the attempt with a failure of user code in this rank.
  void fail_rank(const Status& status);
  void handle_exit(ProcessExit exit);
  /// Cancels the rank's reads, and releases its slot.
  void release_resources();

 private:
  struct CheckpointWrite {
    MappedWrite content;
    FileDescriptor file;
  };

  struct PendingCheckpoint {
    uint64_t request_id = 0;
    proto::Checkpoint request;
    std::optional<CheckpointWrite> write;
  };

  ProcessAssignment make_assignment(std::function<void(ProcessExit)> on_exit);
  void handle_message(proto::ProcessMessage& message, std::vector<FileDescriptor> descriptors);
  /// Returns false if the answer depends on a batch or the slots that the node does not have yet.
  bool try_answer(const proto::ProcessMessage& message);
  bool try_read(uint64_t request_id, const proto::Read& read);
  bool try_find_buffer(uint64_t request_id, const proto::BufferKey& key);
  void send_file(uint64_t request_id, Result<FileDescriptor> file);
  void handle_write(uint64_t request_id, proto::Write write, std::vector<FileDescriptor> descriptors);
  void restore_output();
  void handle_checkpoint(uint64_t request_id, const proto::Checkpoint& request);
  void submit_oldest_checkpoint();
  void handle_get(uint64_t request_id, const proto::Get& get);
  void handle_finish(const proto::Finish& finish);
  void report_defective_node(uint32_t node_index, const Status& reason);
  void report_success();

  WarmTemplates& warm_templates_;
  GangMachine& machine_;
  NodeData& data_;
  uint32_t local_rank_;
  uint32_t rank_;
  std::optional<SlotTable::Lease> slot_;
  UserProcess process_;
  ReadServer reads_;
  Callback on_fence_completed_;
  std::optional<proto::ProcessMessage> waiting_request_;  ///< The process waits for its answer.
  std::optional<CheckpointWrite> checkpoint_write_;       ///< For the next Checkpoint.
  std::deque<PendingCheckpoint> pending_checkpoints_;     ///< `machine_` knows only the first.
  uint64_t acknowledged_checkpoint_count_ = 0;
  proto::RankProfile profile_;
  uint32_t pending_write_count_ = 0;
  uint64_t request_count_ = 0;
  bool needs_finish_;                    ///< The process uses the runtime, which may buffer output.
  std::optional<uint64_t> finish_hash_;  ///< Set by a successful Finish.
};

/// A node's ranks, by local rank.
using RankSessions = std::deque<RankSession>;

}  // namespace lockstep
