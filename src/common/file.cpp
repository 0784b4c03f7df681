#include "common/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "common/file_descriptor.h"
#include "common/random.h"

namespace lockstep {
namespace {

Status write_new_file(const std::string& path, mode_t mode, const std::function<Status(int)>& write_content) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file.is_valid()) return make_errno_error("create");
  LOCKSTEP_RETURN_IF_ERROR(write_content(file.get()));
  return fsync(file.get()) == 0 ? Status() : make_errno_error("fsync");
}

}  // namespace

Result<std::string> read_file(const std::filesystem::path& path, size_t maximum_size_bytes) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat file_status {};
  if (!file.is_valid() || fstat(file.get(), &file_status) != 0) return make_errno_error(path.native());
  // Files in /proc report a size of 0, so only the end of the file ends the loop.
  const auto reported_size_bytes = static_cast<size_t>(file_status.st_size);
  std::string content;
  std::array<char, 16384> buffer;
  while (std::max(reported_size_bytes, content.size()) <= maximum_size_bytes) {
    content.reserve(reported_size_bytes);
    const ssize_t read_bytes = read(file.get(), buffer.data(), buffer.size());
    if (read_bytes == 0) return content;
    if (read_bytes < 0 && errno != EINTR) return make_errno_error(path.native());
    if (read_bytes > 0) content.append(buffer.data(), read_bytes);
  }
  return make_error(ErrorCode::kResourceExhausted, "{} exceeds the limit of {} bytes", path.native(),
                    maximum_size_bytes);
}

Status write_file_atomically(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  return produce_file_atomically(path, mode,
                                 [&](int descriptor) { return write_all(descriptor, to_bytes(content)); });
}

Status produce_file_atomically(const std::filesystem::path& path, mode_t mode,
                               const std::function<Status(int descriptor)>& write_content) {
  const std::string temporary_path = fmt::format("{}.{:x}.tmp", path.native(), generate_random_id());
  Status status = write_new_file(temporary_path, mode, write_content);
  if (status.ok() && rename(temporary_path.c_str(), path.c_str()) != 0) status = make_errno_error("rename");
  if (!status.ok()) {
    unlink(temporary_path.c_str());
    return status.with_context(path.native());
  }
  return sync_directory(path.has_parent_path() ? path.parent_path() : ".");
}

Status create_private_directory(const std::filesystem::path& directory) {
  std::error_code error;
  if (std::filesystem::is_directory(directory, error)) return {};
  const std::filesystem::path parent = directory.has_parent_path() ? directory.parent_path() : ".";
  if (parent != directory) LOCKSTEP_RETURN_IF_ERROR(create_private_directory(parent));
  if (::mkdir(directory.c_str(), 0700) != 0) {
    const Status status = make_errno_error("cannot create the directory " + directory.string());
    if (!std::filesystem::is_directory(directory, error)) return status;
  }
  return sync_directory(parent);
}

Status sync_directory(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file.is_valid() || fsync(file.get()) != 0) return make_errno_error(directory.native());
  return {};
}

}  // namespace lockstep
