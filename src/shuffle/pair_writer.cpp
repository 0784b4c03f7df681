// A pair is one record: the key as a nested record, followed by the value.
#include "common/checksum.h"
#include "common/record_format.h"
#include "lockstep/shuffle.h"

namespace lockstep {
namespace {

constexpr size_t kEntryOverheadBytes = 96;

uint32_t select_partition(std::string_view key, uint32_t partition_count) {
  // CRC32C is linear, so the multiplication keeps regular keys from sharing a partition.
  const uint32_t hash = compute_crc32c(to_bytes(key)) * 0x9E3779B1U;
  return (uint64_t{hash} * partition_count) >> 32;
}

}  // namespace

PairWriter::PairWriter(StageContext& context, const Combiner& combiner, size_t memory_limit_bytes)
    : context_(context), combiner_(combiner), memory_limit_bytes_(memory_limit_bytes) {
  outer_flush_callback_ = context.exchange_flush_callback([this]() -> Status {
    if (outer_flush_callback_) LOCKSTEP_RETURN_IF_ERROR(outer_flush_callback_());
    return flush();
  });
}

Status PairWriter::write_pairs(StageContext& context, const Combiner& combiner,
                               const std::function<Status(PairWriter&)>& produce, size_t memory_limit_bytes) {
  PairWriter writer(context, combiner, memory_limit_bytes);
  LOCKSTEP_RETURN_IF_ERROR(produce(writer));
  return writer.flush();
}

Status PairWriter::write_pair(std::string_view key, std::string_view value) {
  LOCKSTEP_RETURN_IF_ERROR(check_record_size(key.size() + value.size()));
  if (!combiner_) return emit_pair(key, value);
  if (const auto entry = accumulators_.find(key); entry != accumulators_.end()) {
    buffered_bytes_ -= entry->second.size();
    combiner_(entry->second, value);
    buffered_bytes_ += entry->second.size();
  } else {
    accumulators_.emplace(key, value);
    buffered_bytes_ += kEntryOverheadBytes + key.size() + value.size();
  }
  return buffered_bytes_ >= memory_limit_bytes_ ? flush() : Status();
}

Status PairWriter::emit_pair(std::string_view key, std::string_view value) {
  record_.clear();
  append_record(record_, to_bytes(key));
  record_ += value;
  return context_.write_record(select_partition(key, context_.output_partition_count()), to_bytes(record_));
}

Status PairWriter::flush() {
  for (const auto& [key, value] : accumulators_) LOCKSTEP_RETURN_IF_ERROR(emit_pair(key, value));
  accumulators_.clear();
  buffered_bytes_ = 0;
  return {};
}

}  // namespace lockstep
