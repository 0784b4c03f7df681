#include "worker/server/job_isolation.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "cluster/cluster_directory.h"
#include "common/file.h"
#include "common/log.h"
#include "process/namespaces.h"
#include "worker/server/worker_directory.h"

namespace lockstep {

namespace fs = std::filesystem;

namespace {

/// The keys, and the directories that hold keys or the data of other nodes.
std::vector<fs::path> list_secret_paths(const WorkerConfiguration& configuration) {
  std::vector<fs::path> paths = {configuration.credentials.private_key_file, configuration.data_key_file};
  if (configuration.cluster_directory.empty()) return paths;
  for (const char* name : {"authority", "credentials", "data", "nodes", "users"})
    paths.push_back(configuration.cluster_directory / name);
  return paths;
}

/// Returns zeros for an invalid `descriptor`.
std::pair<dev_t, ino_t> get_file_identity(const FileDescriptor& descriptor) {
  struct stat file_status {};
  if (fstat(descriptor.get(), &file_status) != 0) return {};
  return {file_status.st_dev, file_status.st_ino};
}

}  // namespace

Result<JobIsolation> JobIsolation::create(const WorkerConfiguration& configuration) {
  JobIsolation isolation(configuration);
  if (configuration.job_isolation == IsolationMode::kOff) return isolation;
  if (const Status status = enable_namespaces(); !status.ok()) {
    if (configuration.job_isolation == IsolationMode::kRequired)
      return status.with_context("job_isolation is \"required\"");
    log_warning(
        "this worker runs only the administrator's jobs, because namespaces are unavailable: reason={:?}",
        status.message());
    return isolation;
  }
  // Only a directory that exists can be hidden.
  for (const char* name : {kStorageDirectoryName, kStateDirectoryName})
    LOCKSTEP_RETURN_IF_ERROR(create_private_directory(configuration.data_directory / name));
  LOCKSTEP_ASSIGN_OR_RETURN(isolation.mount_namespace_, isolation.create_file_view({}, nullptr));
  LOCKSTEP_RETURN_IF_ERROR(isolation.hide_replaced_paths());
  return isolation;
}

Status JobIsolation::check_user(const proto::DefineStage& definition) const {
  if (mount_namespace_ || configuration_.job_isolation == IsolationMode::kOff ||
      definition.user() == to_string(PeerRole::kAdministrator))
    return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "worker {} cannot create namespaces, so a job of user {} could read the keys and data of "
                    "all users; set job_isolation = \"off\" in worker.toml to permit that",
                    configuration_.worker_id, definition.user());
}

Status JobIsolation::hide_replaced_paths() {
  if (!mount_namespace_) return {};
  // Creating users/ now hides it before `cluster add-user` writes to it.
  const fs::path& directory = configuration_.cluster_directory;
  if (std::error_code read_only; !directory.empty() && fs::exists(directory / "authority", read_only) &&
                                 !fs::exists(directory / "users", read_only))
    fs::create_directory(directory / "users", directory / "authority", read_only);
  std::vector<FileDescriptor> files;
  for (const fs::path& path : list_secret_paths(configuration_))
    files.emplace_back(open(path.c_str(), O_PATH | O_CLOEXEC));
  std::erase_if(file_views_, [](const auto& view) { return view.expired(); });
  if (std::ranges::equal(files, hidden_files_, {}, get_file_identity, get_file_identity)) return {};
  for (const auto& view : file_views_)
    LOCKSTEP_RETURN_IF_ERROR(update_mount_namespace(*view.lock(), [this] { return hide_secret_paths(); }));
  hidden_files_ = std::move(files);
  return {};
}

Status JobIsolation::isolate_process(const proto::DefineStage& definition, ProcessImage& image) {
  if (!mount_namespace_) return check_user(definition);
  LOCKSTEP_RETURN_IF_ERROR(hide_replaced_paths());
  Namespace& user_namespace = user_namespaces_[JobId{definition.job_id()}];
  if (!user_namespace) {
    LOCKSTEP_ASSIGN_OR_RETURN(FileDescriptor descriptor, create_user_namespace());
    user_namespace = std::make_shared<FileDescriptor>(std::move(descriptor));
  }
  image.user_namespace = user_namespace;
  image.mount_namespace = mount_namespace_;
  return {};
}

Status JobIsolation::isolate_template(const proto::DefineStage& definition, ProcessImage& image) {
  if (!mount_namespace_) return check_user(definition);
  LOCKSTEP_ASSIGN_OR_RETURN(FileDescriptor descriptor, create_user_namespace());
  image.user_namespace = std::make_shared<FileDescriptor>(std::move(descriptor));
  image.mount_namespace = mount_namespace_;
  return {};
}

Result<fs::path> JobIsolation::isolate_service(const proto::DefineStage& definition,
                                               const fs::path& state_directory, ProcessImage& image) {
  LOCKSTEP_RETURN_IF_ERROR(isolate_process(definition, image));
  if (!mount_namespace_) return configuration_.client_file;
  // These files exist only in the memory of the service's own namespace.
  const fs::path client_file =
      configuration_.data_directory / kStateDirectoryName / ".credentials/client.toml";
  const auto add_credentials = [&] { return delegate_user(configuration_, definition.user(), client_file); };
  LOCKSTEP_ASSIGN_OR_RETURN(image.mount_namespace, create_file_view(state_directory, add_credentials));
  return client_file;
}

Status JobIsolation::hide_secret_paths() const {
  for (const fs::path& path : list_secret_paths(configuration_)) {
    // Jobs need the worker's programs and working directory. Its blocks and state are hidden separately.
    std::error_code error;
    const fs::path data_path = fs::relative(configuration_.data_directory, path, error);
    if (data_path == ".") continue;
    const bool has_data_directory = !data_path.empty() && *data_path.begin() != "..";
    LOCKSTEP_RETURN_IF_ERROR(hide_path(path, has_data_directory ? path / data_path : fs::path()));
  }
  return {};
}

Result<JobIsolation::Namespace> JobIsolation::create_file_view(const fs::path& state_directory,
                                                               const std::function<Status()>& add_files) {
  const fs::path& data_directory = configuration_.data_directory;
  const auto prepare_mounts = [&]() -> Status {
    LOCKSTEP_RETURN_IF_ERROR(hide_path(data_directory / kStorageDirectoryName));
    LOCKSTEP_RETURN_IF_ERROR(
        hide_path(data_directory / kStateDirectoryName, state_directory.parent_path(), add_files));
    return hide_secret_paths();
  };
  LOCKSTEP_ASSIGN_OR_RETURN(FileDescriptor descriptor, create_mount_namespace(prepare_mounts));
  Namespace view = std::make_shared<FileDescriptor>(std::move(descriptor));
  file_views_.emplace_back(view);
  return view;
}

}  // namespace lockstep
