#include "worker/server/job_isolation.h"

#include "cluster/cluster_directory.h"
#include "common/file.h"
#include "common/log.h"
#include "process/namespaces.h"
#include "worker/server/worker_directory.h"

namespace lockstep {

namespace fs = std::filesystem;

Result<JobIsolation> JobIsolation::create(const WorkerConfiguration& configuration) {
  JobIsolation isolation(configuration);
  if (configuration.job_isolation == IsolationMode::kOff) return isolation;
  if (const Status status = enable_namespaces(); !status.ok()) {
    if (configuration.job_isolation == IsolationMode::kRequired)
      return status.with_context("job_isolation is \"required\"");
    log_warning(
        "jobs can read this worker's keys and blocks, because namespaces are unavailable: reason={:?}",
        status.message());
    return isolation;
  }
  // Only a directory that exists can be hidden.
  for (const char* name : {kStorageDirectoryName, kStateDirectoryName})
    LOCKSTEP_RETURN_IF_ERROR(create_private_directory(configuration.data_directory / name));
  if (std::error_code read_only; !configuration.cluster_directory.empty() &&
                                 fs::exists(configuration.cluster_directory / "authority", read_only))
    fs::create_directory(configuration.cluster_directory / "users",
                         configuration.cluster_directory / "authority", read_only);
  LOCKSTEP_ASSIGN_OR_RETURN(isolation.mount_namespace_,
                            isolation.create_file_view({}, [] { return Status(); }));
  return isolation;
}

Status JobIsolation::isolate_process(const proto::DefineStage& definition, ProcessImage& image) {
  if (!mount_namespace_) return {};
  Namespace& user_namespace = user_namespaces_[JobId{definition.job_id()}];
  if (!user_namespace) {
    LOCKSTEP_ASSIGN_OR_RETURN(FileDescriptor descriptor, create_user_namespace());
    user_namespace = std::make_shared<FileDescriptor>(std::move(descriptor));
  }
  image.user_namespace = user_namespace;
  image.mount_namespace = mount_namespace_;
  return {};
}

Result<fs::path> JobIsolation::isolate_service(const proto::DefineStage& definition,
                                               const fs::path& state_directory, ProcessImage& image) {
  if (!mount_namespace_) return configuration_.client_file;
  LOCKSTEP_RETURN_IF_ERROR(isolate_process(definition, image));
  // These files exist only in the memory of the service's own namespace.
  const fs::path client_file =
      configuration_.data_directory / kStateDirectoryName / ".credentials/client.toml";
  const auto add_credentials = [&] { return delegate_user(configuration_, definition.user(), client_file); };
  LOCKSTEP_ASSIGN_OR_RETURN(image.mount_namespace, create_file_view(state_directory, add_credentials));
  return client_file;
}

Result<JobIsolation::Namespace> JobIsolation::create_file_view(
    const fs::path& state_directory, const std::function<Status()>& add_files) const {
  const fs::path& data_directory = configuration_.data_directory;
  const auto prepare_mounts = [&]() -> Status {
    LOCKSTEP_RETURN_IF_ERROR(hide_path(data_directory / kStorageDirectoryName));
    LOCKSTEP_RETURN_IF_ERROR(hide_path(data_directory / kStateDirectoryName, state_directory.parent_path()));
    LOCKSTEP_RETURN_IF_ERROR(add_files());
    LOCKSTEP_RETURN_IF_ERROR(hide_path(configuration_.credentials.private_key_file));
    LOCKSTEP_RETURN_IF_ERROR(hide_path(configuration_.data_key_file));
    if (configuration_.cluster_directory.empty()) return {};
    for (const char* name : {"authority", "credentials", "nodes", "users"})
      LOCKSTEP_RETURN_IF_ERROR(hide_path(configuration_.cluster_directory / name));
    return hide_path(configuration_.cluster_directory / "data", data_directory);
  };
  LOCKSTEP_ASSIGN_OR_RETURN(FileDescriptor descriptor, create_mount_namespace(prepare_mounts));
  return Namespace(std::make_shared<FileDescriptor>(std::move(descriptor)));
}

}  // namespace lockstep
