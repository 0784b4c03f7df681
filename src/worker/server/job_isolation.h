#pragma once

#include <map>
#include <memory>

#include "cluster/configuration.h"
#include "process/forked_process.h"
#include "proto/worker.pb.h"

namespace lockstep {

/// Hides the cluster's keys and blocks, and other jobs' processes, from jobs (docs/operations.md).
class JobIsolation {
 public:
  /// Call it while the process has one thread.
  static Result<JobIsolation> create(const WorkerConfiguration& configuration);

  /// Without namespaces a job can act as any user, so the default mode admits only the administrator's.
  Status check_user(const proto::DefineStage& definition) const;

  /// Deleting a hidden path detaches its mount. This hides the path's successor, also from running jobs.
  Status hide_replaced_paths();

  /// Selects the namespaces of a task or rank.
  Status isolate_process(const proto::DefineStage& definition, ProcessImage& image);
  /// A warm template gets a user namespace of its own, in which it creates one for each process of a job.
  Status isolate_template(const proto::DefineStage& definition, ProcessImage& image);
  /// A service also sees its user's state directories, if it has one. Returns the client file with which it
  /// acts as that user.
  Result<std::filesystem::path> isolate_service(const proto::DefineStage& definition,
                                                const std::filesystem::path& state_directory,
                                                ProcessImage& image);
  bool has_jobs() const { return !user_namespaces_.empty(); }
  void release_job(JobId job_id) { user_namespaces_.erase(job_id); }

 private:
  using Namespace = std::shared_ptr<const FileDescriptor>;

  explicit JobIsolation(const WorkerConfiguration& configuration) : configuration_(configuration) {}

  /// Calls `add_files` in the new namespace, before the keys are hidden.
  Result<Namespace> create_file_view(const std::filesystem::path& state_directory,
                                     const std::function<Status()>& add_files);
  Status hide_secret_paths() const;

  const WorkerConfiguration& configuration_;
  Namespace mount_namespace_;  ///< Null without isolation.
  std::map<JobId, Namespace> user_namespaces_;
  std::vector<Namespace::weak_type> file_views_;
  std::vector<FileDescriptor> hidden_files_;  ///< Open, so that no successor gets the same inode number.
};

}  // namespace lockstep
