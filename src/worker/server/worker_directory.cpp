#include "worker/server/worker_directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <sstream>

#include "common/checksum.h"
#include "common/file.h"
#include "common/log.h"

namespace lockstep {
namespace {

constexpr char kLockFileName[] = "worker.lock";
constexpr char kPlannedStopFileName[] = "planned-stop";
constexpr char kPositionFileName[] = "write-position";
constexpr size_t kMaximumPositionFileSizeBytes = 4096;

Status create_directory_tree(const std::filesystem::path& directory, bool deletes_content) {
  std::error_code error;
  if (deletes_content) std::filesystem::remove_all(directory, error);
  if (!error) std::filesystem::create_directories(directory, error);
  return error ? make_error(ErrorCode::kInternal, "prepare {}: {}", directory.native(), error.message())
               : Status();
}

/// A worker deletes files in these subdirectories, so it refuses them if no worker has used `data_directory`.
Status check_no_foreign_files(const std::filesystem::path& data_directory) {
  std::error_code error;
  if (std::filesystem::exists(data_directory / kLockFileName, error)) return {};
  for (const char* name : {kProgramDirectoryName, kAttemptDirectoryName, kServiceDirectoryName}) {
    const std::filesystem::path path = data_directory / name;
    if (!std::filesystem::exists(path, error) || std::filesystem::is_empty(path, error)) continue;
    return make_error(
        ErrorCode::kFailedPrecondition,
        "a worker would delete the files in {}, but no worker has created {}; use an empty data_directory",
        path.native(), (data_directory / kLockFileName).native());
  }
  return {};
}

std::string format_position_file(const proto::WritePosition& position, std::string_view cluster_id) {
  const std::string fields = fmt::format("v2 {} {} {} {}\n", position.term_id(), position.job_revision(),
                                         position.generation(), cluster_id);
  return fmt::format("{}{:08x}\n", fields, compute_crc32c(to_bytes(fields)));
}

}  // namespace

Result<FileDescriptor> open_data_directory(const std::filesystem::path& data_directory) {
  LOCKSTEP_RETURN_IF_ERROR(check_no_foreign_files(data_directory));
  LOCKSTEP_RETURN_IF_ERROR(
      create_directory_tree(data_directory / kWorkingDirectoryName, /*deletes_content=*/false));
  const std::filesystem::path lock_path = data_directory / kLockFileName;
  FileDescriptor lock(open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!lock.is_valid()) return make_errno_error(lock_path.native());
  // Unlike flock, this lock is not inherited by a forked child.
  if (lockf(lock.get(), F_TLOCK, 0) != 0) {
    return make_error(ErrorCode::kFailedPrecondition, "another worker uses data_directory {}",
                      data_directory.native());
  }
  for (const char* name : {kProgramDirectoryName, kAttemptDirectoryName}) {
    LOCKSTEP_RETURN_IF_ERROR(create_directory_tree(data_directory / name, /*deletes_content=*/true));
  }
  return lock;
}

Result<proto::WritePosition> load_write_position(const std::filesystem::path& data_directory,
                                                 std::string_view cluster_id) {
  const std::filesystem::path path = data_directory / kPositionFileName;
  const Result<std::string> text = read_file(path, kMaximumPositionFileSizeBytes);
  proto::WritePosition position;
  if (text.status().code() == ErrorCode::kNotFound) return position;
  LOCKSTEP_RETURN_IF_ERROR(text.status());

  std::istringstream fields(*text);
  std::string version;
  uint64_t term_id = 0;
  uint64_t job_revision = 0;
  uint64_t generation = 0;
  std::string stored_cluster_id;
  position.set_is_unverified(fields >> version >> term_id >> job_revision && version == "v1");
  position.set_term_id(term_id);
  position.set_job_revision(job_revision);
  if (position.is_unverified()) return position;
  std::getline(fields >> generation >> std::ws, stored_cluster_id);
  position.set_generation(generation);
  if (*text != format_position_file(position, stored_cluster_id)) {
    log_warning("ignoring a corrupt write position: path={:?}", path.native());
    return proto::WritePosition();
  }
  if (stored_cluster_id == cluster_id) return position;
  return make_error(ErrorCode::kFailedPrecondition, "{} holds the data of cluster '{}', not of cluster '{}'",
                    data_directory.native(), stored_cluster_id, cluster_id);
}

Status store_write_position(const std::filesystem::path& data_directory, std::string_view cluster_id,
                            const proto::WritePosition& position) {
  return write_file_atomically(data_directory / kPositionFileName,
                               format_position_file(position, cluster_id));
}

Status create_planned_stop_marker(const std::filesystem::path& data_directory) {
  // It is not fsynced, so that a hung disk does not prevent the stop. Its loss only costs a gang one retry.
  const std::filesystem::path path = data_directory / kPlannedStopFileName;
  const FileDescriptor marker(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  return marker.is_valid() ? Status() : make_errno_error(path.native());
}

bool remove_planned_stop_marker(const std::filesystem::path& data_directory) {
  return unlink((data_directory / kPlannedStopFileName).c_str()) == 0;
}

}  // namespace lockstep
