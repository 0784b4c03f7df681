// Determines the final content of an open segment whose writer cannot seal it.
#pragma once

#include "proto/storage_records.pb.h"
#include "storage/catalog/block_table.h"

namespace lockstep::storage {

/// An append is acknowledged only when every replica has fsynced it. One fenced replica that has not
/// restarted therefore holds all acknowledged records and prevents further acknowledgements. A restarted
/// replica may have an old disk, so without such a replica the recovery takes the longest prefix of all.
class SegmentRecovery {
 public:
  SegmentRecovery(CatalogContext& context, BlockTable& blocks, wire::OpenSegment segment,
                  const wire::WriterRecord& writer, ReplicationPolicy policy);
  SegmentRecovery(const SegmentRecovery&) = delete;
  /// Releases the recovery's own retention of the prefix.
  ~SegmentRecovery();

  /// Ignores the answers for other segments.
  void handle_answer(WorkerId worker_id, const wire::FencedSegment& answer);
  /// Sends the fences that are due. Returns whether the prefix is selected and durably replicated.
  bool advance_recovery();
  /// Returns kUnavailable, with what the recovery waits for, once that has lasted longer than a restart.
  Status check_progress() const;

  const wire::SegmentPrefix& get_prefix() const { return prefix_.value(); }

 private:
  bool is_complete() const;
  /// Returns the assigned workers, and the others that report a replica, because disks and copies move.
  std::vector<uint32_t> list_awaited_workers() const;
  void send_fences();
  void select_prefix();
  void select_shorter_prefix();
  void retain_prefix(const wire::SegmentPrefix& prefix);

  CatalogContext& context_;
  BlockTable& blocks_;
  wire::OpenSegment segment_;
  uint64_t stream_writer_id_;
  bool needs_all_answers_;  ///< Of the connected workers, because an earlier recovery has missed records.
  bool starts_at_zero_;     ///< The first record of the segment is known to have the sequence number 0.
  ReplicationPolicy policy_;
  std::map<WorkerId, wire::FencedSegment> answers_;
  const Duration start_time_ = context_.uptime;
  Duration next_fence_time_{};
  Duration copy_deadline_{};
  std::optional<wire::SegmentPrefix> prefix_;
  std::optional<RetentionId> retention_id_;
};

/// Returns the reference, without locations, to `prefix` of `segment`.
proto::BlockRef make_segment_reference(const wire::OpenSegment& segment, const wire::SegmentPrefix& prefix);

}  // namespace lockstep::storage
