// The part of a StorageService that runs on its network thread.
#pragma once

#include "storage/node/range_server.h"
#include "storage/node/replica_copier.h"
#include "storage/node/storage_service.h"
#include "storage/node/transfer_server.h"

namespace lockstep::storage {

/// Serves the storage port and executes the catalog's commands. It is destroyed after `loop` has stopped.
class StorageNode {
 public:
  /// Gets a report and the number of the coordinator connection for which it was made.
  using ReportSender = std::function<void(uint64_t connection_number, proto::StorageReport)>;

  StorageNode(EventLoop& loop, const StorageServiceOptions& options, std::unique_ptr<Disk> disk,
              BlockStore store, ReportSender send_report);

  TransferContext& get_context() { return context_; }
  DiskThread& get_disk_thread() { return disk_thread_; }
  RangeServer& get_range_server() { return range_server_; }
  TransferServer& get_transfer_server() { return transfer_server_; }

  /// Reports the inventory and repeats the unanswered lookups.
  void handle_coordinator_connected(uint64_t connection_number);
  void handle_command(const proto::StorageCommand& envelope);

 private:
  void handle_transfer(const wire::TransferRequest& request, Payload payload, TransferCallback on_result);
  /// Continues until none needs a verification.
  void verify_omitted_replicas();
  void send_index_content(const proto::BlockRef& block);
  void start_merge(const wire::MergeParts& command);
  void finish_merge(uint64_t writer_id, const Result<proto::Part>& part);
  void verify_replica(BlockKey key);
  void add_lookup(wire::Lookup lookup, LookupCallback on_result);
  void send_lookup(const wire::Lookup& lookup);
  void send_report(const wire::WorkerStorageReport& report);

  EventLoop& loop_;
  ReportSender send_report_;
  uint64_t connection_number_ = 0;
  uint64_t lookup_connection_number_ = 0;  ///< Lookups do not wait for the inventory, which needs the disk.
  std::map<uint64_t, std::pair<wire::Lookup, LookupCallback>> lookups_;
  uint64_t last_lookup_id_ = 0;
  std::set<BlockKey> queued_verifications_;
  std::unique_ptr<Disk> disk_;
  TransferContext context_;
  RangeServer range_server_;
  DiskThread disk_thread_;
  ReplicaCopier copier_;
  TransferServer transfer_server_;
  std::map<uint64_t, PendingOperation> merges_;  ///< By writer_id.
  Timer scrub_timer_;
  Timer verification_timer_{loop_};
  bool is_verifying_omitted_replicas_ = false;
  Timer spare_timer_{loop_};
};

}  // namespace lockstep::storage
