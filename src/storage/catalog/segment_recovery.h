// Determines the final content of an open segment whose writer cannot seal it.
#pragma once

#include "storage/catalog/block_table.h"

namespace lockstep::storage {

/// An append is acknowledged only when every replica has fsynced it. One fenced replica that has not
/// restarted therefore holds all acknowledged records and prevents further acknowledgements. A restarted
/// replica may have an old disk, so without such a replica the recovery takes the longest prefix of all.
class SegmentRecovery {
 public:
  SegmentRecovery(CatalogContext& context, BlockTable& blocks, wire::OpenSegment segment,
                  uint64_t stream_writer_id, ReplicationPolicy policy);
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
  /// Whether no replica has kept its disk intact, so that acknowledged records may be missing.
  bool is_lost() const { return is_lost_; }

 private:
  bool is_complete() const;
  void send_fences();
  void select_prefix();
  void select_shorter_prefix();
  void retain_prefix(const wire::SegmentPrefix& prefix);

  CatalogContext& context_;
  BlockTable& blocks_;
  wire::OpenSegment segment_;
  uint64_t stream_writer_id_;
  ReplicationPolicy policy_;
  std::map<WorkerId, wire::FencedSegment> answers_;
  const Duration start_time_ = context_.uptime;
  Duration next_fence_time_{};
  Duration copy_deadline_{};
  std::optional<wire::SegmentPrefix> prefix_;
  std::optional<RetentionId> retention_id_;
  bool is_lost_ = false;
};

/// Returns the reference, without locations, to `prefix` of `segment`.
proto::BlockRef make_segment_reference(const wire::OpenSegment& segment, const wire::SegmentPrefix& prefix);

}  // namespace lockstep::storage
