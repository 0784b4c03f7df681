#pragma once

#include "proto/worker.pb.h"
#include "storage/node/storage_service.h"
#include "worker/server/retained_memory.h"

namespace lockstep {

/// Decides which sections one node of an attempt retains, and serves its reads from them.
class AttemptMemory {
 public:
  /// The sections that remain of a Read, from its cursor on.
  struct Selection {
    /// It is empty if `manifest` is invalid, which the block store then reports.
    Selection(const proto::Manifest& manifest, const proto::Read& read);

    RetainedFile::Kind kind;
    uint64_t cursor;
    std::vector<std::pair<uint64_t, SectionIdentity>> sections;  ///< With their keys.
  };

  struct Traffic {
    uint64_t fetched_bytes = 0;
    uint64_t reused_bytes = 0;
  };

  AttemptMemory(RetainedMemory& memory, const proto::LaunchGang& launch, uint32_t local_rank_count,
                uint64_t requested_bytes)
      : lease_(memory, {launch.job_id()}, launch.stage_index(), requested_bytes),
        local_rank_count_(local_rank_count) {}

  /// Drops the sections that `data` does not name.
  void start_attempt(const proto::GangData& data);

  /// Returns the leading sections of `selection` that one retained file holds, if there are any.
  std::optional<SectionPage> find_page(const Selection& selection);
  /// `page` has the leading sections of `selection`, from the block store.
  void add_page(const Selection& selection, const SectionPage& page);

  /// Notes a rank's Write for the oldest unacknowledged checkpoint.
  void add_checkpoint_write(const proto::Write& write, FileDescriptor file);
  /// That checkpoint is stored in `parts`. A retry may restore it even if no acknowledgement arrives here.
  void handle_checkpoint_stored(const std::vector<proto::Part>& parts);
  /// Drops the earlier checkpoints.
  void handle_checkpoint_acknowledged();

  RetainedMemory::Lease& get_lease() { return lease_; }
  Traffic& get_traffic(RetainedFile::Kind kind) { return traffic_[kind]; }

 private:
  struct CheckpointWrite {
    proto::Write write;
    RetainedFile file;
  };

  RetainedMemory::Lease lease_;
  uint32_t local_rank_count_;
  std::vector<CheckpointWrite> checkpoint_writes_;
  std::set<BlockIdentity> checkpoint_blocks_;  ///< Of the latest stored checkpoint.
  std::map<RetainedFile::Kind, Traffic> traffic_;
};

}  // namespace lockstep
