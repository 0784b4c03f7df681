#include "storage/format/disk.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "common/file.h"
#include "common/file_descriptor.h"

namespace lockstep::storage {
namespace {

class LocalFile final : public DiskFile {
 public:
  LocalFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  Status write_range(uint64_t offset, ByteSpan bytes) override {
    return write_file_range(descriptor_.get(), offset, bytes, path_);
  }

  Status read_range(uint64_t offset, MutableByteSpan destination) override {
    while (!destination.empty()) {
      const ssize_t size_bytes =
          pread(descriptor_.get(), destination.data(), destination.size(), static_cast<off_t>(offset));
      if (size_bytes < 0) return make_errno_error("read " + path_);
      if (size_bytes == 0) return make_error(ErrorCode::kDataLoss, "{} ends before offset {}", path_, offset);
      destination = destination.subspan(size_bytes);
      offset += size_bytes;
    }
    return {};
  }

  Result<uint64_t> get_size_bytes() override {
    struct stat file_status {};
    if (fstat(descriptor_.get(), &file_status) != 0) return make_errno_error("stat " + path_);
    return file_status.st_size;
  }

  void start_writeback() override { sync_file_range(descriptor_.get(), 0, 0, SYNC_FILE_RANGE_WRITE); }

  Status sync_data() override {
    return fdatasync(descriptor_.get()) == 0 ? Status() : make_errno_error("fsync " + path_);
  }

 private:
  FileDescriptor descriptor_;
  std::string path_;
};

class LocalDisk final : public Disk {
 public:
  explicit LocalDisk(std::filesystem::path directory) : directory_(std::move(directory)) {}

  Result<std::unique_ptr<DiskFile>> open_file(const std::string& name, OpenMode mode) override {
    return open_local_file(directory_ / name, mode);
  }

  Status remove_file(const std::string& name) override {
    const std::filesystem::path path = directory_ / name;
    return unlink(path.c_str()) == 0 || errno == ENOENT ? Status()
                                                        : make_errno_error("remove " + path.native());
  }

  Status rename_file(const std::string& name, const std::string& new_name) override {
    const std::filesystem::path path = directory_ / name;
    if (rename(path.c_str(), (directory_ / new_name).c_str()) == 0) return {};
    return make_errno_error("rename " + path.native());
  }

  Result<std::vector<std::string>> list_files() override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(directory_, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return make_error(ErrorCode::kInternal, "list {}: {}", directory_.native(), error.message());
    return names;
  }

  Status sync_names() override { return sync_directory(directory_); }

  Result<uint64_t> get_available_bytes() override {
    struct statvfs file_system {};
    if (statvfs(directory_.c_str(), &file_system) != 0) return make_errno_error(directory_.native());
    return file_system.f_bavail * file_system.f_frsize;
  }

 private:
  std::filesystem::path directory_;
};

}  // namespace

Status write_file_range(int descriptor, uint64_t offset, ByteSpan bytes, std::string_view file_name) {
  while (!bytes.empty()) {
    const ssize_t size_bytes = pwrite(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (size_bytes < 0) return make_errno_error(fmt::format("write {}", file_name));
    bytes = bytes.subspan(size_bytes);
    offset += size_bytes;
  }
  return {};
}

Result<std::unique_ptr<DiskFile>> open_local_file(const std::filesystem::path& path, OpenMode mode) {
  int flags = O_CLOEXEC | (mode == OpenMode::kRead ? O_RDONLY : O_RDWR);
  if (mode == OpenMode::kCreate) flags |= O_CREAT | O_TRUNC;
  FileDescriptor descriptor(open(path.c_str(), flags, 0600));
  if (!descriptor.is_valid()) return make_errno_error("open " + path.native());
  return std::make_unique<LocalFile>(std::move(descriptor), path);
}

std::unique_ptr<Disk> open_local_disk(std::filesystem::path directory) {
  return std::make_unique<LocalDisk>(std::move(directory));
}

}  // namespace lockstep::storage
