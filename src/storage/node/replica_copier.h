// Executes the catalog's CopyBlock commands on a worker, with a rate limit for those that are not urgent.
#pragma once

#include "storage/node/disk_thread.h"
#include "storage/transfer/transfer_context.h"

namespace lockstep::storage {

/// Used on the network thread.
class ReplicaCopier {
 public:
  ReplicaCopier(TransferContext& context, DiskThread& disk_thread, DiskThread::ReportCallback on_report)
      : context_(context), disk_thread_(disk_thread), on_report_(std::move(on_report)) {}

  void add_copy(const wire::CopyBlock& command);
  /// Drops the copies that have not started, because the next leader orders its own.
  void clear_queues();

 private:
  struct ActiveCopy {
    wire::CopyBlock command;
    BlockKey temporary_key;
    uint32_t crc32c = 0;  ///< Of the windows stored so far.
    PendingOperation download;
  };

  void start_queued_copies();
  void start_copy(wire::CopyBlock command);
  void download_copy(ActiveCopy& copy);
  void store_window(ActiveCopy& copy, uint64_t offset, Payload window, StatusCallback on_stored);
  void finish_copy(ActiveCopy& copy, const Status& status);

  TransferContext& context_;
  DiskThread& disk_thread_;
  DiskThread::ReportCallback on_report_;
  std::deque<wire::CopyBlock> urgent_commands_;
  std::deque<wire::CopyBlock> background_commands_;
  std::map<BlockKey, ActiveCopy> active_copies_;
  Timer rate_limit_timer_{context_.peers.get_loop()};  ///< While it is pending, no background copy starts.
};

}  // namespace lockstep::storage
