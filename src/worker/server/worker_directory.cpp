#include "worker/server/worker_directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <sstream>

#include "common/file.h"

namespace lockstep {
namespace {

constexpr char kLockFileName[] = "worker.lock";
constexpr char kPositionFileName[] = "write-position";
constexpr std::string_view kPositionFormatVersion = "v1";
constexpr size_t kMaximumPositionFileSizeBytes = 128;

Status create_directory_tree(const std::filesystem::path& directory, bool deletes_content) {
  std::error_code error;
  if (deletes_content) std::filesystem::remove_all(directory, error);
  if (!error) std::filesystem::create_directories(directory, error);
  return error ? make_error(ErrorCode::kInternal, "prepare {}: {}", directory.native(), error.message())
               : Status();
}

}  // namespace

Result<FileDescriptor> open_data_directory(const std::filesystem::path& data_directory) {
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

Result<proto::WritePosition> load_write_position(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kPositionFileName;
  const Result<std::string> text = read_file(path, kMaximumPositionFileSizeBytes);
  proto::WritePosition position;
  if (text.status().code() == ErrorCode::kNotFound) return position;
  LOCKSTEP_RETURN_IF_ERROR(text.status());
  std::string version;
  uint64_t term_id = 0;
  uint64_t job_revision = 0;
  if (!(std::istringstream(*text) >> version >> term_id >> job_revision) ||
      version != kPositionFormatVersion) {
    return make_error(ErrorCode::kDataLoss, "{} is corrupt; delete it to start the worker", path.native());
  }
  position.set_term_id(term_id);
  position.set_job_revision(job_revision);
  return position;
}

Status store_write_position(const std::filesystem::path& data_directory,
                            const proto::WritePosition& position) {
  return write_file_atomically(
      data_directory / kPositionFileName,
      fmt::format("{} {} {}\n", kPositionFormatVersion, position.term_id(), position.job_revision()));
}

}  // namespace lockstep
