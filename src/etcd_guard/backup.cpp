#include "etcd_guard/backup.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>

#include "common/file.h"
#include "common/file_descriptor.h"
#include "etcd_guard/backup_verification.h"
#include "etcd_guard/guard.h"
#include "etcd_guard/installation_check.h"
#include "etcd_guard/write_ahead_log.h"

namespace lockstep::etcd_guard {
namespace {

namespace fs = std::filesystem;

constexpr Duration kSynchronizationTimeout = std::chrono::minutes(5);

/// Throws fs::filesystem_error.
Status replace_backup(const EtcdConfiguration& configuration, LogPosition position,
                      const fs::path& directory) {
  const fs::path current = directory / "member";
  const fs::path incomplete = directory / "member.incomplete";
  const fs::path previous = directory / "member.previous";
  fs::remove_all(incomplete);
  fs::copy(configuration.data_directory / "member", incomplete, fs::copy_options::recursive);
  const FileDescriptor descriptor(::open(incomplete.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_valid() || ::syncfs(descriptor.get()) != 0) return make_errno_error(incomplete.native());
  LOCKSTEP_ASSIGN_OR_RETURN(const LogPosition final_position,
                            read_log_position(configuration.data_directory));
  if (final_position != position) {
    return make_error(ErrorCode::kAborted, "{} changed during the backup",
                      configuration.data_directory.string());
  }
  if (const Status status = verify_backup(configuration, incomplete, directory / "member.trial");
      !status.ok()) {
    fs::remove_all(incomplete);
    return status.with_context(fmt::format("{} is unchanged, because the copy of {} cannot be restored",
                                           directory.string(), configuration.data_directory.string()));
  }
  if (fs::exists(current)) {
    fs::remove_all(previous);
    fs::rename(current, previous);
  }
  fs::rename(incomplete, current);
  LOCKSTEP_RETURN_IF_ERROR(sync_directory(directory));
  fs::remove_all(previous);
  return {};
}

}  // namespace

Status back_up_member(const EtcdConfiguration& configuration, const fs::path& backup_directory) {
  const fs::path& data_directory = configuration.data_directory;
  LOCKSTEP_RETURN_IF_ERROR(
      wait_for_free_ports(configuration).with_context("stop the member before its backup"));
  clear_inherited_environment();
  std::signal(SIGPIPE, SIG_IGN);
  if (configuration.members.size() > 1) {
    LOCKSTEP_RETURN_IF_ERROR(synchronize_member(configuration, kSynchronizationTimeout)
                                 .with_context("cannot bring the member up to date for its backup"));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const LogPosition position, read_log_position(data_directory));
  if (position.is_empty())
    return make_error(ErrorCode::kNotFound, "{} holds no etcd data", data_directory.string());
  LOCKSTEP_RETURN_IF_ERROR(create_private_directory(backup_directory));
  LOCKSTEP_ASSIGN_OR_RETURN(const LogPosition backup_position, read_log_position(backup_directory));
  try {
    if (fs::exists(backup_directory / "member") &&
        (backup_position.is_empty() || backup_position > position ||
         fs::equivalent(backup_directory, data_directory))) {
      return make_error(ErrorCode::kAlreadyExists, "{} exists, and is not an earlier backup of {}",
                        (backup_directory / "member").string(), data_directory.string());
    }
    return replace_backup(configuration, position, backup_directory);
  } catch (const fs::filesystem_error& error) {
    return {ErrorCode::kInternal, error.what()};
  }
}

Status check_no_nested_backup(const EtcdConfiguration& configuration) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LogPosition position, read_log_position(configuration.data_directory));
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(configuration.data_directory, error)) {
    const Result<LogPosition> nested_position = read_log_position(entry.path());
    if (!nested_position.ok() || *nested_position <= position) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is a newer backup than {}; restore that directory instead, or move it elsewhere",
                      entry.path().string(), configuration.data_directory.string());
  }
  return {};
}

}  // namespace lockstep::etcd_guard
