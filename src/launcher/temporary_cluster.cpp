#include "launcher/temporary_cluster.h"

#include <unistd.h>

#include <csignal>
#include <fstream>

#include "common/log.h"
#include "launcher/local_nodes.h"
#include "launcher/node_processes.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDirectoryPrefix = "lockstep-temporary-";
/// A file, because the watchdog must also know that the directory stays.
constexpr std::string_view kKeepFileName = "keep";

Status delete_cluster(const fs::path& directory) {
  std::error_code error;
  if (fs::exists(directory / kKeepFileName, error)) return stop_nodes(directory);
  // Without the definition, a launch that is still in progress cannot start nodes after the stop.
  fs::remove(get_definition_file(directory), error);
  LOCKSTEP_RETURN_IF_ERROR(stop_nodes(directory));
  fs::remove_all(directory, error);
  if (error)
    return make_error(ErrorCode::kInternal, "cannot delete {}: {}", directory.string(), error.message());
  return {};
}

class OwnedCluster final : public TemporaryCluster {
 public:
  explicit OwnedCluster(fs::path directory) : directory_(std::move(directory)) {}

  ~OwnedCluster() override {
    if (::getpid() != owner_pid_) return;  // A forked child has a copy of this object.
    if (const Status status = delete_cluster(directory_); !status.ok())
      log_warning("cluster deletion failed: reason={:?}", status.message());
    if (watchdog_) {
      watchdog_->send_signal(SIGKILL);
      watchdog_->reap();
    }
  }

  Status start_processes(const LocalClusterOptions& options) {
    const SubprocessOptions watchdog_options{
        .arguments = {options.executable, "cluster", "watch-owner", "--directory", directory_, "--owner-pid",
                      std::to_string(owner_pid_)},
        .log_file = directory_ / "watchdog.log",
        .starts_session = true};
    LOCKSTEP_ASSIGN_OR_RETURN(watchdog_, ProcessHandle::spawn(watchdog_options));
    return start_local_cluster(directory_, options).status();
  }

  const fs::path& get_directory() const override { return directory_; }

  Status set_keeps_directory(bool keeps_directory) override {
    const fs::path path = directory_ / kKeepFileName;
    std::error_code error;
    if (!keeps_directory) fs::remove(path, error);
    if (error || (keeps_directory && !std::ofstream(path)))
      return make_errno_error("cannot update " + path.string());
    return {};
  }

 private:
  fs::path directory_;
  pid_t owner_pid_ = ::getpid();
  std::optional<ProcessHandle> watchdog_;
};

}  // namespace

Result<std::unique_ptr<TemporaryCluster>> TemporaryCluster::start(const LocalClusterOptions& options,
                                                                  const fs::path& parent_directory) {
  LocalClusterOptions resolved_options = options;
  if (options.executable.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(resolved_options.executable, find_program("lockstep"));
  }
  std::error_code error;
  const fs::path parent = parent_directory.empty() ? fs::temp_directory_path(error) : parent_directory;
  if (error) return make_error(ErrorCode::kNotFound, "TMPDIR: {}", error.message());
  std::string directory = fs::absolute(parent) / fmt::format("{}XXXXXX", kDirectoryPrefix);
  if (::mkdtemp(directory.data()) == nullptr)
    return make_errno_error("cannot create a directory in " + parent.string());
  auto cluster = std::make_unique<OwnedCluster>(directory);
  LOCKSTEP_RETURN_IF_ERROR(cluster->start_processes(resolved_options));
  return cluster;
}

Status delete_cluster_after_owner_exit(const fs::path& directory, pid_t owner_pid) {
  if (!directory.filename().native().starts_with(kDirectoryPrefix)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a temporary cluster", directory.string());
  }
  const Result<ProcessHandle> owner = ProcessHandle::open(owner_pid);
  // Another parent means that the owner exited before its pidfd was opened.
  if (::getppid() == owner_pid) {
    LOCKSTEP_RETURN_IF_ERROR(owner.status());
    owner->wait_for_exit(Duration::max());
  }
  return delete_cluster(directory);
}

}  // namespace lockstep
