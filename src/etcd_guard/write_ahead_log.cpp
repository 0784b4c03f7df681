#include "etcd_guard/write_ahead_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "common/checksum.h"
#include "common/file_descriptor.h"
#include "common/memory_mapping.h"
#include "proto/etcd_guard.pb.h"

namespace lockstep::etcd_guard {
namespace {

constexpr int64_t kEntryRecordType = 2;
constexpr int64_t kStateRecordType = 3;
constexpr int64_t kCrcRecordType = 4;
constexpr int64_t kSnapshotRecordType = 5;
constexpr int kFrameSizeBitCount = 56;
constexpr uint64_t kFramePaddingFlag = 0x80;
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

std::string encode_frame(const proto::WalRecord& record) {
  const std::string content = record.SerializeAsString();
  const uint64_t padding_size_bytes = -content.size() % kFrameAlignmentBytes;
  uint64_t header = content.size();
  if (padding_size_bytes > 0) header |= (kFramePaddingFlag | padding_size_bytes) << kFrameSizeBitCount;
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + content +
         std::string(padding_size_bytes, '\0');
}

/// The state of a log after the intact records of its last file.
struct LogEnd {
  LogPosition position;
  proto::WalState state;
  std::filesystem::path path;
  size_t offset = 0;
  uint32_t running_crc32c = 0;
  bool has_later_record = false;  ///< The frame at `offset` is corrupt, not the end of an interrupted write.
};

void read_records(ByteSpan file_bytes, LogEnd& end) {
  end.offset = end.running_crc32c = 0;
  ByteSpan unread_bytes = file_bytes;
  proto::WalRecord record;
  while (pop_record(unread_bytes, record)) {
    if (record.type() != kCrcRecordType &&
        record.crc() != compute_crc32c(to_bytes(record.data()), end.running_crc32c))
      break;
    end.running_crc32c = record.crc();
    end.offset = file_bytes.size() - unread_bytes.size();
    proto::WalEntry entry;
    proto::WalSnapshot snapshot;
    proto::WalState state;
    if (record.type() == kEntryRecordType && entry.ParseFromString(record.data())) {
      // An entry also truncates every earlier one with the same or a higher index.
      end.position = {entry.term(), entry.index()};
    } else if (record.type() == kSnapshotRecordType && snapshot.ParseFromString(record.data())) {
      end.position = std::max(end.position, {snapshot.term(), snapshot.index()});
    } else if (record.type() == kStateRecordType && state.ParseFromString(record.data())) {
      end.state = state;
    }
  }
  end.has_later_record = pop_record(unread_bytes, record);
}

/// With `is_strict`, it fails if anything but zeros follows the intact records of a file.
Result<LogEnd> read_log_end(const std::filesystem::path& data_directory, bool is_strict = false) {
  const std::filesystem::path log_directory = data_directory / "member/wal";
  std::set<std::filesystem::path> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(log_directory, error)) {
    if (entry.path().extension() == ".wal") paths.insert(entry.path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(ErrorCode::kInternal, "{}: {}", log_directory.string(), error.message());
  }
  LogEnd end;
  for (const std::filesystem::path& path : paths) {
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_valid()) return make_errno_error(path.native());
    LOCKSTEP_ASSIGN_OR_RETURN(const MemoryMapping mapping,
                              MemoryMapping::map_file(file.get(), MemoryMapping::Access::kReadOnly));
    end.path = path;
    read_records(mapping.bytes(), end);
    const auto is_zero = [](std::byte byte) { return byte == std::byte{}; };
    if (is_strict && !std::ranges::all_of(mapping.bytes().subspan(end.offset), is_zero)) {
      return make_error(ErrorCode::kDataLoss, "the log file {} has no intact record at offset {}",
                        path.filename().string(), end.offset);
    }
  }
  return end;
}

}  // namespace

Result<LogPosition> read_log_position(const std::filesystem::path& data_directory) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LogEnd end, read_log_end(data_directory));
  return end.position;
}

Status verify_log(const std::filesystem::path& data_directory) {
  return read_log_end(data_directory, /*is_strict=*/true).status();
}

Status commit_all_entries(const std::filesystem::path& data_directory) {
  LOCKSTEP_ASSIGN_OR_RETURN(LogEnd end, read_log_end(data_directory));
  // etcd reports a corrupt log itself, and truncating it would hide the later entries.
  if (end.has_later_record || end.state.commit_index() >= end.position.index) return {};
  end.state.set_term(std::max(end.state.term(), end.position.term));
  end.state.set_commit_index(end.position.index);
  proto::WalRecord record;
  record.set_type(kStateRecordType);
  record.set_data(end.state.SerializeAsString());
  record.set_crc(compute_crc32c(to_bytes(record.data()), end.running_crc32c));

  const FileDescriptor file(::open(end.path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  if (!file.is_valid() || ::ftruncate(file.get(), static_cast<off_t>(end.offset)) != 0)
    return make_errno_error(end.path.native());
  LOCKSTEP_RETURN_IF_ERROR(
      write_all(file.get(), to_bytes(encode_frame(record))).with_context(end.path.native()));
  return ::fsync(file.get()) == 0 ? Status() : make_errno_error(end.path.native());
}

}  // namespace lockstep::etcd_guard
