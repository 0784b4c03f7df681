// A worker for bench-leader-steps, whose tasks and ranks only report blocks.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "proto/storage_control.pb.h"
#include "proto/worker.pb.h"

namespace lockstep {

class InstantWorker {
 public:
  InstantWorker(uint32_t worker_id, uint32_t slot_count) : worker_id_(worker_id), slot_count_(slot_count) {}

  void send_registration();
  void send_heartbeat() { add_event().mutable_heartbeat(); }
  void handle_command(const proto::Command& command);
  /// Finishes the running tasks. `workers` receive their replicas. Returns their count.
  size_t finish_tasks(std::vector<InstantWorker>& workers);
  /// On node 0 of a gang, stores one block for each node and commits them, unless a commit is unanswered.
  void commit_checkpoint(std::vector<InstantWorker>& workers);
  /// Returns 0 unless this is node 0 of a gang.
  uint64_t get_acknowledged_round() const { return gang_ ? acknowledged_round_ : 0; }
  /// Each message has one event, like those of a real worker.
  std::vector<proto::WorkerMessage> take_messages() { return std::exchange(messages_, {}); }
  size_t get_replica_count() const { return replicas_.size(); }

 private:
  proto::WorkerEvent& add_event();
  void send_report(const storage::wire::WorkerStorageReport& report);
  void send_inventory();
  void store_replica(const proto::BlockRef& block);
  void store_block(proto::BlockRef& block, size_t replica_count, std::vector<InstantWorker>& workers) const;
  void handle_gang_command(const proto::Command& command);
  void handle_storage_command(const proto::StorageCommand& envelope);
  storage::wire::Replica describe_replica(const proto::BlockId& id) const;
  /// Returns whether further tasks remain.
  bool add_finished_tasks(google::protobuf::RepeatedPtrField<proto::TaskFinished>& page);

  uint32_t worker_id_;
  uint32_t slot_count_;
  std::vector<proto::WorkerMessage> messages_;
  std::map<std::pair<uint64_t, uint32_t>, uint32_t> partition_counts_;  ///< By job and stage.
  std::vector<proto::LaunchTask> running_tasks_;
  std::vector<proto::TaskFinished> finished_tasks_;
  size_t reported_task_count_ = 0;
  std::unordered_map<uint64_t, uint64_t> replicas_;  ///< The writer_id by unique_id.
  std::optional<proto::LaunchGang> gang_;
  uint64_t commit_count_ = 0;  ///< Of the attempt, including an unanswered one.
  uint64_t acknowledged_round_ = 0;
};

}  // namespace lockstep
