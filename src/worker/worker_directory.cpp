#include "worker/worker_directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>

#include "common/file.h"

namespace lockstep {
namespace {

constexpr char kLockFileName[] = "worker.lock";
constexpr char kRevisionFileName[] = "commit-revision";
constexpr std::string_view kRevisionPrefix = "v1 ";
constexpr size_t kMaximumRevisionFileSizeBytes = 64;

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

Result<uint64_t> read_commit_revision(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kRevisionFileName;
  const Result<std::string> text = read_file(path, kMaximumRevisionFileSizeBytes);
  uint64_t revision = 0;
  if (text.status().code() == ErrorCode::kNotFound) return revision;
  LOCKSTEP_RETURN_IF_ERROR(text.status());
  if (!text->starts_with(kRevisionPrefix) ||
      std::from_chars(text->data() + kRevisionPrefix.size(), text->data() + text->size(), revision).ec !=
          std::errc()) {
    return make_error(ErrorCode::kDataLoss, "{} is corrupt; delete it to start the worker", path.native());
  }
  return revision;
}

Status write_commit_revision(const std::filesystem::path& data_directory, uint64_t revision) {
  return write_file_atomically(data_directory / kRevisionFileName,
                               fmt::format("{}{}\n", kRevisionPrefix, revision));
}

}  // namespace lockstep
