#include "runtime/checkpoint_file.h"

#include <unistd.h>

#include "common/checksum.h"
#include "common/memory_mapping.h"

namespace lockstep {
namespace {

/// The copy finds a chunk in the cache, where its checksum has left it.
constexpr size_t kChunkSizeBytes = size_t{256} << 10;

}  // namespace

Status CheckpointFile::append_bytes(ByteSpan bytes) {
  LOCKSTEP_RETURN_IF_ERROR(flush_buffer());
  section_.set_size_bytes(section_.size_bytes() + bytes.size());
  while (!bytes.empty()) {
    const ByteSpan chunk = bytes.first(std::min(bytes.size(), kChunkSizeBytes));
    section_.set_crc32c(compute_crc32c(chunk, section_.crc32c()));
    LOCKSTEP_RETURN_IF_ERROR(write_bytes(chunk));
    bytes = bytes.subspan(chunk.size());
  }
  return {};
}

Result<std::byte*> CheckpointFile::extend_section(size_t size_bytes) {
  if (buffer_.size() + size_bytes > kChunkSizeBytes) LOCKSTEP_RETURN_IF_ERROR(flush_buffer());
  section_.set_size_bytes(section_.size_bytes() + size_bytes);
  buffer_.resize(buffer_.size() + size_bytes);
  return reinterpret_cast<std::byte*>(buffer_.data() + buffer_.size() - size_bytes);
}

void CheckpointFile::finish_section(uint64_t key) {
  update_checksum();
  section_.set_key(key);
  *write_.add_sections() = std::exchange(section_, {});
}

Result<FileDescriptor> CheckpointFile::finish_file() {
  LOCKSTEP_RETURN_IF_ERROR(flush_buffer());
  write_.set_is_checkpoint(true);
  if (file_.is_valid() && ftruncate(file_.get(), static_cast<off_t>(size_bytes_)) != 0)
    return make_errno_error("resize the checkpoint's memory file");
  return std::move(file_);
}

Status CheckpointFile::write_bytes(ByteSpan bytes) {
  if (bytes.empty()) return {};
  if (!file_.is_valid()) {
    LOCKSTEP_ASSIGN_OR_RETURN(file_, create_memory_file("lockstep-checkpoint"));
  }
  if (size_bytes_ == 0 && lseek(file_.get(), 0, SEEK_SET) != 0)
    return make_errno_error("rewind the checkpoint's memory file");
  size_bytes_ += bytes.size();
  return write_all(file_.get(), bytes);
}

Status CheckpointFile::flush_buffer() {
  update_checksum();
  LOCKSTEP_RETURN_IF_ERROR(write_bytes(to_bytes(buffer_)));
  buffer_.clear();
  checked_size_bytes_ = 0;
  return {};
}

void CheckpointFile::update_checksum() {
  const ByteSpan unchecked = to_bytes(buffer_).subspan(std::exchange(checked_size_bytes_, buffer_.size()));
  section_.set_crc32c(compute_crc32c(unchecked, section_.crc32c()));
}

}  // namespace lockstep
