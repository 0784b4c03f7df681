#include "runtime/output_writer.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>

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

Status OutputWriter::prepare_checkpoint(bool allows_tail) {
  if (!error_.ok() || sections_.empty()) return error_;
  // Blocks at exponential intervals keep a rank that has stopped writing from copying its tail forever.
  const bool is_tail =
      !std::has_single_bit(++checkpoint_count_) && allows_tail && buffered_bytes_ <= kMaximumTailSizeBytes;
  error_ = is_tail ? send_sections(/*is_tail=*/true) : send_block();
  return error_;
}

void OutputWriter::restore_output() {
  sections_.clear();
  buffered_bytes_ = 0;
  proto::ProcessMessage message;
  message.set_restore_output(true);
  if (error_.ok()) error_ = pending_write_.wait_for_reply();
  if (error_.ok()) error_ = channel_.send_message(message);
}

void OutputWriter::report_kept_header() {
  proto::ProcessMessage message;
  message.set_keeps_header(true);
  if (error_.ok()) error_ = channel_.send_message(message);
}

Status OutputWriter::send_block() {
  Status status = send_sections(/*is_tail=*/false);
  sections_.clear();
  buffered_bytes_ = 0;
  return status;
}

Status OutputWriter::send_sections(bool is_tail) {
  LOCKSTEP_RETURN_IF_ERROR(pending_write_.wait_for_reply());
  LOCKSTEP_ASSIGN_OR_RETURN(const FileDescriptor file, create_memory_file("lockstep-output"));
  proto::ProcessMessage request;
  proto::Write& write = *request.mutable_write();
  write.set_is_output_tail(is_tail);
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
  const int descriptor = file.get();
  return pending_write_.send_request(std::move(request), {&descriptor, 1});
}

}  // namespace lockstep
