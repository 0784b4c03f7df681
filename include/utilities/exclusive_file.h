// Creates a file without replacing another, even one that appears meanwhile.
#pragma once

#include <sys/file.h>
#include <sys/stat.h>

#include <cstdio>
#include <filesystem>
#include <functional>
#include <random>

#include "utilities/file_descriptor.h"

namespace lockstep {

/// Like rename, but fails with EEXIST unless `target` is absent or an empty regular file.
inline int rename_exclusively(const char* source, const char* target) {
  if (::renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_NOREPLACE) == 0) return 0;
  // NFS does not support RENAME_NOREPLACE.
  if (errno == EINVAL && ::link(source, target) == 0) return ::unlink(source);
  if (errno != EEXIST) return -1;
  const auto is_empty_file = [&] {
    struct stat status {};
    return ::lstat(target, &status) == 0 && S_ISREG(status.st_mode) && status.st_size == 0;
  };
  if (is_empty_file()) {
    // Of two processes that find the empty file, the second gets the lock after the first has replaced it.
    const FileDescriptor file(::open(target, O_WRONLY | O_CLOEXEC));
    if (!file.is_valid() || ::flock(file.get(), LOCK_EX) != 0) return -1;
    if (is_empty_file()) return std::rename(source, target);
  }
  errno = EEXIST;
  return -1;
}

inline Status sync_parent_directory(const std::filesystem::path& path) {
  const std::filesystem::path directory = path.parent_path() / ".";
  const FileDescriptor file(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return file.is_valid() && ::fsync(file.get()) == 0 ? Status() : make_errno_error(directory.native());
}

/// Calls `write_file`, which must write and sync a file at the temporary path that it receives, and moves
/// that file to `path`. Returns kAlreadyExists unless `path` is then absent or an empty regular file.
inline Status create_file_exclusively(const std::filesystem::path& path,
                                      const std::function<Status(const std::filesystem::path&)>& write_file) {
  const std::filesystem::path directory = path.has_parent_path() ? path.parent_path() : ".";
  std::random_device random;
  const std::filesystem::path temporary_path =
      directory / fmt::format(".lockstep-{:08x}{:08x}.tmp", random(), random());
  Status status = write_file(temporary_path);
  if (status.ok() && rename_exclusively(temporary_path.c_str(), path.c_str()) != 0) {
    status = errno == EEXIST
                 ? Status(ErrorCode::kAlreadyExists, "the file already exists; choose another path")
                 : make_errno_error("rename");
  }
  if (!status.ok()) {
    ::unlink(temporary_path.c_str());
    return status.with_context(path.native());
  }
  return sync_parent_directory(path);
}

}  // namespace lockstep
