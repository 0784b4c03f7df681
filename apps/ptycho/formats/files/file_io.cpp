#include "ptycho/formats/files/file_io.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {
namespace {

namespace fs = std::filesystem;

fs::path get_parent_directory(const fs::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

Status sync_path(const fs::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return make_errno_error("open");
  const Status status = fsync(descriptor) == 0 ? Status() : make_errno_error("fsync");
  close(descriptor);
  return status;
}

Status commit_file(const fs::path& temporary_path, const fs::path& path) {
  LOCKSTEP_RETURN_IF_ERROR(sync_path(temporary_path));
  if (std::rename(temporary_path.c_str(), path.c_str()) != 0) return make_errno_error("rename");
  return sync_path(get_parent_directory(path));
}

}  // namespace

Status check_input_path(const fs::path& path) {
  if (access(path.c_str(), R_OK) != 0) return make_errno_error(fmt::format("cannot read {}", path.string()));
  std::error_code error;
  if (!fs::is_regular_file(path, error)) return make_input_error("{} is not a regular file", path.string());
  return {};
}

Status check_output_path(const fs::path& path) {
  std::error_code error;
  if (!path.has_filename() || (fs::exists(path, error) && !fs::is_regular_file(path, error))) {
    return make_input_error("cannot write \"{}\": it is not a regular file", path.string());
  }
  // The "." makes the call fail if the parent is not a directory.
  if (access((get_parent_directory(path) / ".").c_str(), W_OK | X_OK) != 0) {
    return make_errno_error(fmt::format("cannot write {}", path.string()));
  }
  return {};
}

bool has_content(const fs::path& path) {
  std::error_code error;
  return fs::exists(path, error) && !fs::is_empty(path, error);
}

Result<std::string> read_input_file(const fs::path& path, uint64_t maximum_size_bytes) {
  LOCKSTEP_RETURN_IF_ERROR(check_input_path(path));
  std::ifstream file(path, std::ios::binary | std::ios::ate);
  const uint64_t size_bytes = file ? static_cast<uint64_t>(file.tellg()) : 0;
  if (size_bytes > maximum_size_bytes) {
    return make_input_error("{} has {} bytes; the maximum is {}", path.string(), size_bytes,
                            maximum_size_bytes);
  }
  std::string content(size_bytes, '\0');
  if (!file.seekg(0).read(content.data(), std::ssize(content))) {
    return make_errno_error(fmt::format("cannot read {}", path.string()));
  }
  return content;
}

Status replace_file(const fs::path& path, const std::function<Status(const fs::path&)>& write_file) {
  LOCKSTEP_RETURN_IF_ERROR(check_output_path(path));
  std::random_device random;
  const fs::path temporary_path =
      get_parent_directory(path) / fmt::format(".lockstep-{:08x}{:08x}.tmp", random(), random());
  Status status = write_file(temporary_path);
  if (status.ok()) status = commit_file(temporary_path, path);
  if (!status.ok()) unlink(temporary_path.c_str());
  return status.with_context(fmt::format("cannot write {}", path.string()));
}

Status replace_file_content(const fs::path& path, std::string_view content) {
  return replace_file(path, [&](const fs::path& temporary_path) {
    std::ofstream file(temporary_path, std::ios::binary);
    file << content;
    file.close();
    return file ? Status() : make_errno_error("write");
  });
}

}  // namespace lockstep::ptycho
