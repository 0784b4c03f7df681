#include "worker/core/key_value_exchange.h"

#include "common/record_format.h"

namespace lockstep {

KeyValueExchange::KeyValueExchange(const GangTopology& topology)
    : local_rank_count_(topology.local_rank_count()),
      gather_(local_rank_count_ + topology.children().size()) {}

Status KeyValueExchange::add_rank_entries(uint32_t local_rank, const KeyValues& entries) {
  if (get_entered_count(local_rank) != completed_count_) {
    return make_error(ErrorCode::kFailedPrecondition, "a fence was called before fence {} had completed",
                      completed_count_ + 1);
  }
  std::string records;
  for (const proto::KeyValue& entry : entries) {
    append_record(records, to_bytes(entry.key()));
    append_record(records, to_bytes(entry.value()));
  }
  gather_.add_value(local_rank, std::move(records));
  return {};
}

void KeyValueExchange::add_child_entries(size_t child_index, proto::FenceEntries entries) {
  const size_t contributor_index = local_rank_count_ + child_index;
  if (entries.sequence_number() != gather_.get_added_count(contributor_index) + 1) return;
  gather_.add_value(contributor_index, std::move(*entries.mutable_records()));
}

Result<proto::FenceEntries> KeyValueExchange::pop_subtree_entries() {
  proto::FenceEntries entries;
  entries.set_sequence_number(completed_count_ + 1);
  for (const std::string& records : gather_.pop_round()) {
    if (published_size_bytes_ + entries.records().size() + records.size() > kMaximumKeyValueStoreSizeBytes) {
      return make_error(ErrorCode::kResourceExhausted,
                        "fence {} exceeds the key-value store's limit of {} bytes per attempt",
                        entries.sequence_number(), kMaximumKeyValueStoreSizeBytes);
    }
    entries.mutable_records()->append(records);
  }
  return entries;
}

void KeyValueExchange::publish_entries(proto::FenceEntries entries) {
  ++completed_count_;
  if (entries.records().empty()) return;
  published_size_bytes_ += entries.records().size();
  published_records_.emplace_back(entries.release_records());
}

std::optional<std::string_view> KeyValueExchange::find_value(std::string_view key) {
  for (; indexed_fence_count_ < published_records_.size(); ++indexed_fence_count_) {
    ByteSpan records = to_bytes(*published_records_[indexed_fence_count_]);
    while (!records.empty()) {
      const Result<ByteSpan> entry_key = pop_record(records);
      const Result<ByteSpan> entry_value = pop_record(records);
      if (!entry_key.ok() || !entry_value.ok()) break;
      index_.insert_or_assign(to_string_view(*entry_key), to_string_view(*entry_value));
    }
  }
  const auto entry = index_.find(key);
  if (entry == index_.end()) return std::nullopt;
  return entry->second;
}

}  // namespace lockstep
