#include "ptycho/gateway/spool_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <charconv>
#include <random>

#include "lockstep/records.h"

namespace lockstep::ptycho {
namespace {

namespace fs = std::filesystem;

constexpr char kStateFileName[] = "state";

/// Writes `header` and then `body` at `offset`.
Status write_bytes(const FileDescriptor& descriptor, uint64_t offset, ByteSpan header, ByteSpan body,
                   const fs::path& directory) {
  while (!header.empty() || !body.empty()) {
    const iovec parts[] = {{const_cast<std::byte*>(header.data()), header.size()},
                           {const_cast<std::byte*>(body.data()), body.size()}};
    const ssize_t size_bytes = ::pwritev(descriptor.get(), parts, 2, static_cast<off_t>(offset));
    if (size_bytes < 0) return make_errno_error("cannot write to the spool " + directory.native());
    const size_t header_size_bytes = std::min<size_t>(size_bytes, header.size());
    header = header.subspan(header_size_bytes);
    body = body.subspan(size_bytes - header_size_bytes);
    offset += size_bytes;
  }
  return {};
}

/// Returns the filled part of `buffer`.
Result<ByteSpan> read_bytes(const fs::path& path, uint64_t offset, MutableByteSpan buffer) {
  const FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_valid() && errno == ENOENT) return ByteSpan();
  const ssize_t size_bytes = descriptor.is_valid() ? ::pread(descriptor.get(), buffer.data(), buffer.size(),
                                                             static_cast<off_t>(offset))
                                                   : -1;
  if (size_bytes < 0) return make_errno_error("cannot read " + path.native());
  return ByteSpan(buffer.first(size_bytes));
}

Status sync_path(const fs::path& path) {
  const FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (descriptor.is_valid() ? ::fsync(descriptor.get()) == 0 : errno == ENOENT) return {};
  return make_errno_error("cannot fsync " + path.native());
}

uint64_t generate_identity() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

}  // namespace

Result<SpoolDirectory> SpoolDirectory::open(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path, error);
  if (error)
    return make_error(ErrorCode::kInternal, "cannot create the spool {}: {}", path.native(), error.message());
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid()) return make_errno_error("cannot open the spool " + path.native());
  if (::flock(directory.get(), LOCK_EX | LOCK_NB) != 0)
    return make_error(ErrorCode::kUnavailable, "another process uses the spool {}", path.native());
  FileDescriptor state(::openat(directory.get(), kStateFileName, O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!state.is_valid()) return make_errno_error("cannot open " + (path / kStateFileName).native());
  return SpoolDirectory(fs::absolute(path), std::move(directory), std::move(state));
}

fs::path SpoolDirectory::get_file_path(const SpoolFile& file) const {
  return path_ / fmt::format("{:016x}.records", file.first_sequence_number);
}

Result<std::deque<SpoolFile>> SpoolDirectory::list_files() const {
  std::deque<SpoolFile> files;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_, error)) {
    const std::string name = entry.path().filename();
    SpoolFile file;
    std::from_chars(name.data(), name.data() + name.size(), file.first_sequence_number, 16);
    if (entry.path() != get_file_path(file)) continue;
    file.size_bytes = entry.file_size(error);
    if (error) break;
    files.push_back(file);
  }
  if (error)
    return make_error(ErrorCode::kInternal, "cannot list the spool {}: {}", path_.native(), error.message());
  std::ranges::sort(files, {}, &SpoolFile::first_sequence_number);
  return files;
}

Result<std::optional<SpoolHeader>> SpoolDirectory::read_latest_header(
    const std::deque<SpoolFile>& files) const {
  for (size_t index = 0; index <= files.size(); ++index) {
    const fs::path path = index == 0 ? path_ / kStateFileName : get_file_path(files[files.size() - index]);
    std::array<std::byte, sizeof(SpoolHeader)> buffer{};
    LOCKSTEP_ASSIGN_OR_RETURN(const ByteSpan bytes, read_bytes(path, 0, buffer));
    const Result<SpoolHeader> header = parse_spool_header(bytes);
    if (header.ok()) return std::optional(*header);
    if (header.status().code() != ErrorCode::kDataLoss) return header.status().with_context(path.native());
  }
  return std::optional<SpoolHeader>();
}

Result<RecoveredSpool> SpoolDirectory::recover_spool() const {
  LOCKSTEP_ASSIGN_OR_RETURN(std::deque<SpoolFile> files, list_files());
  LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<SpoolHeader> latest_header, read_latest_header(files));
  RecoveredSpool spool{latest_header.value_or(SpoolHeader{.identity = generate_identity()})};
  const uint64_t used_number =
      std::max(spool.header.range_start, files.empty() ? 0 : files.back().first_sequence_number);
  if (latest_header) spool.header.range_start = (used_number / kSequenceRangeSize + 1) * kSequenceRangeSize;
  std::vector<std::byte> buffer;
  for (size_t index = 0; index < files.size(); ++index) {
    SpoolFile& file = files[index];
    const uint64_t next_number =
        index + 1 < files.size() ? files[index + 1].first_sequence_number : UINT64_MAX;
    if (next_number / kSequenceRangeSize == file.first_sequence_number / kSequenceRangeSize) {
      file.end_sequence_number = next_number;
    } else {
      LOCKSTEP_ASSIGN_OR_RETURN(ByteSpan bytes, read_file(file, 0, buffer));
      while (const std::optional<SpoolRecord> record = take_spool_record(bytes, spool.header.identity))
        file.end_sequence_number = record->sequence_number + 1;
    }
    if (latest_header && file.size_bytes > sizeof(SpoolHeader) &&
        file.end_sequence_number > spool.header.released_sequence_number) {
      spool.files.push_back(file);
    } else {
      delete_file(file);
    }
  }
  return spool;
}

Status SpoolDirectory::write_state(const SpoolHeader& header) const {
  return write_bytes(state_, 0, encode_value(add_checksum(header)), {}, path_);
}

Status SpoolDirectory::sync_state() const {
  LOCKSTEP_RETURN_IF_ERROR(sync_path(path_ / kStateFileName));
  LOCKSTEP_RETURN_IF_ERROR(sync_path(path_));
  // Only the ancestors that this account can modify may have a new entry.
  for (fs::path ancestor = path_.parent_path();
       ancestor.has_relative_path() && ::access(ancestor.c_str(), R_OK | W_OK) == 0;
       ancestor = ancestor.parent_path()) {
    LOCKSTEP_RETURN_IF_ERROR(sync_path(ancestor));
  }
  return {};
}

Result<FileDescriptor> SpoolDirectory::create_file(const SpoolFile& file, const SpoolHeader& header) const {
  const fs::path path = get_file_path(file);
  FileDescriptor descriptor(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!descriptor.is_valid()) return make_errno_error("cannot create " + path.native());
  LOCKSTEP_RETURN_IF_ERROR(write_bytes(descriptor, 0, encode_value(add_checksum(header)), {}, path_));
  return descriptor;
}

Result<size_t> SpoolDirectory::write_record(const FileDescriptor& descriptor, const SpoolFile& file,
                                            const SpoolRecord& record, uint64_t identity) const {
  const SpoolRecordHeader header = make_record_header(record, identity);
  LOCKSTEP_RETURN_IF_ERROR(
      write_bytes(descriptor, file.size_bytes, encode_value(header), record.payload, path_));
  return sizeof(header) + record.payload.size();
}

Result<ByteSpan> SpoolDirectory::read_file(const SpoolFile& file, uint64_t offset,
                                           std::vector<std::byte>& buffer) const {
  const size_t size_bytes = file.size_bytes - offset;
  buffer.resize(std::max(buffer.size(), size_bytes));
  return read_bytes(get_file_path(file), offset, std::span(buffer).first(size_bytes));
}

Status SpoolDirectory::sync_files(std::span<const SpoolFile> files) const {
  for (const SpoolFile& file : files) LOCKSTEP_RETURN_IF_ERROR(sync_path(get_file_path(file)));
  return sync_path(path_);
}

// The next recover_spool repeats a deletion that fails.
void SpoolDirectory::delete_file(const SpoolFile& file) const { ::unlink(get_file_path(file).c_str()); }

void SpoolDirectory::delete_spool() const {
  ::unlinkat(directory_.get(), kStateFileName, 0);
  ::rmdir(path_.c_str());
}

uint64_t SpoolDirectory::get_free_disk_bytes() const {
  struct statvfs file_system {};
  return ::fstatvfs(directory_.get(), &file_system) == 0 ? file_system.f_bavail * file_system.f_frsize : 0;
}

}  // namespace lockstep::ptycho
