// The data that a job reads but does not produce: programs, uploads, saved datasets and streams.
#pragma once

#include <list>

#include "coordinator/core/jobs/job_dataset.h"

namespace lockstep::coordinator {

class JobSources {
 public:
  /// Retains the programs. `record` outlives this object.
  JobSources(CoreContext& context, const proto::JobRecord& record);

  JobDataset& get_program(uint32_t program_index) { return *programs_.at(program_index); }
  JobDataset& get_stream(const std::string& name) { return *streams_.at(name); }
  JobDataset& add_manifest(std::string description, const proto::Manifest& manifest);

  /// Adds the segments that were sealed since the last call. Returns whether the change needs a new plan,
  /// or an error if a stream was deleted or has lost records.
  Result<bool> update_streams();
  /// Describes requested data that has no reachable replica. Empty if there is none.
  std::string describe_lost_data() const;
  void clear_requests();

 private:
  CoreContext& context_;
  const proto::JobRecord& record_;
  std::list<JobDataset> datasets_;
  std::vector<JobDataset*> programs_;
  std::map<std::string, JobDataset*> streams_;
  std::string stream_wait_reason_;
};

/// Returns a manifest with one part for each file of `program`.
proto::Manifest make_program_manifest(const proto::Program& program);
proto::JobRecord copy_without_locations(proto::JobRecord record);

}  // namespace lockstep::coordinator
