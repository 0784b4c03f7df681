#include "etcd_guard/write_ahead_log.h"

#include <fcntl.h>

#include <cstring>
#include <set>

#include "common/checksum.h"
#include "common/memory_mapping.h"
#include "proto/etcd_guard.pb.h"

namespace lockstep::etcd_guard {
namespace {

constexpr int64_t kEntryRecordType = 2;
constexpr int64_t kCrcRecordType = 4;
constexpr int64_t kSnapshotRecordType = 5;
constexpr int kFrameSizeBitCount = 56;
constexpr size_t kFrameAlignmentBytes = 8;

/// Returns false at the preallocated zeros that end a file, and at a torn frame.
bool pop_record(ByteSpan& bytes, proto::WalRecord& record) {
  uint64_t header = 0;
  if (bytes.size() >= sizeof(header)) std::memcpy(&header, bytes.data(), sizeof(header));
  const uint64_t size_bytes = header & ((uint64_t{1} << kFrameSizeBitCount) - 1);
  const uint64_t padded_size_bytes = (size_bytes + kFrameAlignmentBytes - 1) & ~(kFrameAlignmentBytes - 1);
  if (size_bytes == 0 || sizeof(header) + padded_size_bytes > bytes.size()) return false;
  const std::byte* content = bytes.data() + sizeof(header);
  bytes = bytes.subspan(sizeof(header) + padded_size_bytes);
  return record.ParseFromArray(content, static_cast<int>(size_bytes));
}

LogPosition advance_position(LogPosition position, ByteSpan file_bytes) {
  uint32_t running_crc32c = 0;
  for (proto::WalRecord record; pop_record(file_bytes, record);) {
    running_crc32c = record.type() == kCrcRecordType
                         ? record.crc()
                         : compute_crc32c(to_bytes(record.data()), running_crc32c);
    if (running_crc32c != record.crc()) break;
    proto::WalEntry entry;
    proto::WalSnapshot snapshot;
    if (record.type() == kEntryRecordType && entry.ParseFromString(record.data())) {
      // An entry also truncates every earlier one with the same or a higher index.
      position = {entry.term(), entry.index()};
    } else if (record.type() == kSnapshotRecordType && snapshot.ParseFromString(record.data())) {
      position = std::max(position, {snapshot.term(), snapshot.index()});
    }
  }
  return position;
}

}  // namespace

Result<LogPosition> read_log_position(const std::filesystem::path& data_directory) {
  const std::filesystem::path log_directory = data_directory / "member/wal";
  std::set<std::filesystem::path> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(log_directory, error)) {
    if (entry.path().extension() == ".wal") paths.insert(entry.path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(ErrorCode::kInternal, "{}: {}", log_directory.string(), error.message());
  }
  LogPosition position;
  for (const std::filesystem::path& path : paths) {
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_valid()) return make_errno_error(path.native());
    LOCKSTEP_ASSIGN_OR_RETURN(const MemoryMapping mapping,
                              MemoryMapping::map_file(file.get(), MemoryMapping::Access::kReadOnly));
    position = advance_position(position, mapping.bytes());
  }
  return position;
}

}  // namespace lockstep::etcd_guard
