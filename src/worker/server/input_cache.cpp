#include "worker/server/input_cache.h"

namespace lockstep {
namespace {

constexpr uint64_t kMaximumRankSizeBytes = uint64_t{64} << 20;
/// Each page holds a descriptor.
constexpr size_t kMaximumRankPageCount = 8;

uint64_t get_size_bytes(const SectionPage& page) {
  uint64_t size_bytes = 0;
  for (const proto::Section& section : page.reply.sections()) size_bytes += section.size_bytes();
  return size_bytes;
}

Result<SectionPage> duplicate_page(const SectionPage& page) {
  SectionPage duplicate{.reply = page.reply};
  if (page.memory_file.is_valid()) {
    LOCKSTEP_ASSIGN_OR_RETURN(duplicate.memory_file, page.memory_file.duplicate());
  }
  return duplicate;
}

}  // namespace

std::optional<SectionPage> InputCache::find_page(const proto::Read& read) {
  const auto entry = pages_.find(read.SerializeAsString());
  if (entry == pages_.end()) return std::nullopt;
  Result<SectionPage> page = duplicate_page(entry->second);
  if (!page.ok()) return std::nullopt;
  usage_.reused_bytes += get_size_bytes(*page);
  return std::move(*page);
}

void InputCache::add_page(const proto::Read& read, const SectionPage& page) {
  const uint64_t size_bytes = get_size_bytes(page);
  usage_.fetched_bytes += size_bytes;
  if (pages_.size() >= kMaximumRankPageCount * rank_count_ ||
      size_bytes_ + size_bytes > kMaximumRankSizeBytes * rank_count_) {
    return;
  }
  Result<SectionPage> duplicate = duplicate_page(page);
  if (duplicate.ok() && pages_.try_emplace(read.SerializeAsString(), std::move(*duplicate)).second)
    size_bytes_ += size_bytes;
}

std::vector<uint64_t> identify_content(const google::protobuf::RepeatedPtrField<proto::Manifest>& inputs) {
  // Blocks are immutable, and their identifiers are never reused.
  std::vector<uint64_t> values;
  for (const proto::Manifest& manifest : inputs) {
    values.push_back(manifest.parts_size());
    for (const proto::Part& part : manifest.parts()) {
      const proto::BlockRef& block = part.block();
      values.insert(values.end(), {block.id().writer_id(), block.id().unique_id(), block.size_bytes(),
                                   part.duplicate_record_count()});
    }
  }
  return values;
}

InputCache RetainedInputs::take_cache(const InputIdentity& identity) {
  const auto entry = std::ranges::find(entries_, identity, &Entry::identity);
  if (entry == entries_.end()) return InputCache(identity.rank_count);
  InputCache cache = std::move(entry->cache);
  entries_.erase(entry);
  return cache;
}

void RetainedInputs::retain_cache(InputIdentity identity, InputCache cache) {
  const auto entry = entries_.insert(entries_.begin(), {std::move(identity), std::move(cache), Timer(loop_)});
  entry->expiry_timer.start(timeout_, [this, entry] { entries_.erase(entry); });
  uint64_t rank_count = 0;
  for (const Entry& retained : entries_) rank_count += retained.identity.rank_count;
  for (; rank_count > slot_count_; entries_.pop_back()) rank_count -= entries_.back().identity.rank_count;
}

void RetainedInputs::release_job(JobId job_id) {
  entries_.remove_if([&](const Entry& entry) { return entry.identity.job_id == job_id; });
}

}  // namespace lockstep
