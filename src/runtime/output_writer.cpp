#include "runtime/output_writer.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/checksum.h"
#include "common/memory_mapping.h"
#include "common/record_format.h"

namespace lockstep {

Status OutputWriter::write_record(uint32_t partition_index, ByteSpan record) {
  LOCKSTEP_RETURN_IF_ERROR(error_);
  LOCKSTEP_RETURN_IF_ERROR(check_record_size(record.size()));
  Section& section = sections_[partition_index];
  append_record(section.content, record);
  ++section.record_count;
  buffered_bytes_ += kRecordHeaderSizeBytes + record.size();
  if (buffered_bytes_ >= kBlockSizeBytes) error_ = send_block();
  return error_;
}

Status OutputWriter::flush() {
  if (error_.ok() && !sections_.empty()) error_ = send_block();
  if (error_.ok()) error_ = pending_write_.wait_for_reply();
  return error_;
}

Status OutputWriter::send_block() {
  LOCKSTEP_RETURN_IF_ERROR(pending_write_.wait_for_reply());
  LOCKSTEP_ASSIGN_OR_RETURN(const FileDescriptor file, create_memory_file("lockstep-output"));
  proto::ProcessMessage request;
  proto::Write& write = *request.mutable_write();
  for (const auto& [partition_index, section] : sections_) {
    write.set_content_hash(
        XXH3_64bits_withSeed(section.content.data(), section.content.size(), write.content_hash()));
    proto::Section& entry = *write.add_sections();
    entry.set_key(partition_index);
    entry.set_size_bytes(section.content.size());
    entry.set_record_count(section.record_count);
    entry.set_crc32c(compute_crc32c(to_bytes(section.content)));
    LOCKSTEP_RETURN_IF_ERROR(write_all(file.get(), to_bytes(section.content)));
  }
  sections_.clear();
  buffered_bytes_ = 0;
  const int descriptor = file.get();
  return pending_write_.send_request(std::move(request), {&descriptor, 1});
}

}  // namespace lockstep
