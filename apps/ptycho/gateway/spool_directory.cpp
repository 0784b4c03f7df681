#include "ptycho/gateway/spool_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <charconv>
#include <random>
#include <thread>

#include "lockstep/records.h"

namespace lockstep::ptycho {
namespace {

namespace fs = std::filesystem;

constexpr char kStateFileName[] = "state";
constexpr size_t kPageSizeBytes = 4096;
/// More unreadable pages in one file show a failure of the whole disk, which may be temporary.
constexpr size_t kMaximumUnreadablePageCount = 256;
/// The first unreadable page of a read is retried for this time.
constexpr Duration kReadRetryTimeout = std::chrono::seconds(2);
constexpr Duration kReadRetryInterval = std::chrono::milliseconds(100);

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

/// Returns the filled part of `buffer`, which ends before an unreadable page. Returns kDataLoss if the first
/// page is unreadable.
Result<ByteSpan> read_bytes(const fs::path& path, uint64_t offset, MutableByteSpan buffer) {
  const FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_valid()) {
    if (errno == ENOENT && ::access(path.parent_path().c_str(), F_OK) == 0) return ByteSpan();
    return make_errno_error("cannot open " + path.native());
  }
  const ssize_t size_bytes =
      ::pread(descriptor.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset));
  if (size_bytes >= 0) return ByteSpan(buffer.first(size_bytes));
  if (errno != EIO) return make_errno_error("cannot read " + path.native());
  return make_error(ErrorCode::kDataLoss, "I/O error at offset {} of {}", offset, path.native());
}

/// No spool appends a record each nanosecond, so the result exceeds the numbers of every earlier opening,
/// even of one that an older copy of the disk does not show.
uint64_t select_range_start(uint64_t used_number) {
  const std::chrono::nanoseconds unix_time = std::chrono::system_clock::now().time_since_epoch();
  return std::max<uint64_t>(used_number + kMinimumSequenceGap, unix_time.count());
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
  Status read_status;
  for (size_t index = 0; index <= files.size(); ++index) {
    const fs::path path = index == 0 ? path_ / kStateFileName : get_file_path(files[files.size() - index]);
    std::array<std::byte, sizeof(SpoolHeader)> buffer{};
    const Result<ByteSpan> bytes = read_bytes(path, 0, buffer);
    if (!bytes.ok()) {
      read_status = bytes.status();
      continue;
    }
    const Result<SpoolHeader> header = parse_spool_header(*bytes);
    if (header.ok()) return std::optional(*header);
    if (header.status().code() != ErrorCode::kDataLoss) return header.status().with_context(path.native());
  }
  LOCKSTEP_RETURN_IF_ERROR(read_status);
  return std::optional<SpoolHeader>();
}

Result<RecoveredSpool> SpoolDirectory::recover_spool() const {
  LOCKSTEP_ASSIGN_OR_RETURN(std::deque<SpoolFile> files, list_files());
  LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<SpoolHeader> latest_header, read_latest_header(files));
  RecoveredSpool spool{latest_header.value_or(SpoolHeader{.identity = generate_identity()})};
  const uint64_t used_number = std::max({spool.header.range_start, spool.header.released_sequence_number,
                                         files.empty() ? 0 : files.back().first_sequence_number});
  if (latest_header) spool.header.range_start = select_range_start(used_number);
  std::vector<std::byte> buffer;
  for (size_t index = 0; index < files.size(); ++index) {
    SpoolFile& file = files[index];
    const uint64_t next_number =
        index + 1 < files.size() ? files[index + 1].first_sequence_number : UINT64_MAX;
    if (next_number - file.first_sequence_number < kMinimumSequenceGap) {
      file.end_sequence_number = next_number;
    } else {
      LOCKSTEP_ASSIGN_OR_RETURN(ByteSpan bytes, read_file(file, 0, buffer));
      while (const std::optional<SpoolRecord> record = take_spool_record(bytes, spool.header.identity))
        file.end_sequence_number = record->sequence_number + 1;
    }
    if (latest_header && file.end_sequence_number > spool.header.released_sequence_number) {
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
  const size_t size_bytes = file.size_bytes - std::min(offset, file.size_bytes);
  buffer.resize(std::max(buffer.size(), size_bytes));
  const MutableByteSpan content = std::span(buffer).first(size_bytes);
  const TimePoint retry_deadline = Clock::now() + kReadRetryTimeout;
  size_t unreadable_page_count = 0;
  for (MutableByteSpan remainder = content; !remainder.empty();) {
    const size_t filled_bytes = content.size() - remainder.size();
    const Result<ByteSpan> bytes = read_bytes(get_file_path(file), offset + filled_bytes, remainder);
    if (bytes.ok()) {
      if (bytes->empty()) return ByteSpan(content.first(filled_bytes));
      remainder = remainder.subspan(bytes->size());
    } else if (bytes.status().code() != ErrorCode::kDataLoss) {
      return bytes.status();
    } else if (Clock::now() < retry_deadline) {
      std::this_thread::sleep_for(kReadRetryInterval);
    } else {
      if (++unreadable_page_count > kMaximumUnreadablePageCount) return bytes.status();
      const MutableByteSpan page = remainder.first(
          std::min(remainder.size(), kPageSizeBytes - (offset + filled_bytes) % kPageSizeBytes));
      std::ranges::fill(page, std::byte());
      remainder = remainder.subspan(page.size());
    }
  }
  // A disk that also fails an fsync may be only disconnected.
  if (unreadable_page_count > 0) LOCKSTEP_RETURN_IF_ERROR(sync_state());
  return ByteSpan(content);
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
