// Read-only snapshots of the leader's state, for clients and the dashboard.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "common/principal.h"
#include "lockstep/status.h"
#include "lockstep/types.h"
#include "proto/client.pb.h"

namespace lockstep {

class StorageCatalog;

/// What a stage's processes have reported to this leader.
struct StageTelemetry {
  struct VersionedPreview {
    uint64_t version = 0;  ///< Increases with each image of this name.
    std::shared_ptr<const proto::Preview> image;
  };

  std::vector<proto::Progress> history;  ///< Of a gang, in ascending order of completed_count.
  std::map<std::string, VersionedPreview> previews;
};

/// Attempts, commits and the end of a job become visible when they are durable.
class ClusterView {
 public:
  virtual ~ClusterView() = default;

  virtual proto::ClusterInfo describe_cluster() const = 0;
  /// Returns all active jobs and the `maximum_ended_job_count` that ended last, in the order of submission.
  virtual proto::JobList list_jobs(const Principal& principal, size_t maximum_ended_job_count) const = 0;
  /// Returns kNotFound for an unknown or expired job, and kPermissionDenied for another user's.
  virtual Status check_access(const Principal& principal, JobId job_id) const = 0;
  /// This and list_jobs omit the log tails and the texts of failures unless `principal` has access to the
  /// job.
  virtual Result<proto::JobInfo> describe_job(const Principal& principal, JobId job_id,
                                              bool includes_processes) const = 0;
  virtual proto::Logs read_log_tail(JobId job_id, size_t size_bytes) const = 0;
  /// Returns the telemetry by stage index.
  virtual std::map<uint32_t, StageTelemetry> get_telemetry(JobId job_id) const = 0;
  virtual const StorageCatalog& get_catalog() const = 0;
};

}  // namespace lockstep
