#include "storage/transfer/section_page.h"

#include <unordered_map>
#include <unordered_set>

#include "common/record_format.h"
#include "storage/format/block_key.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

Status make_part_error(const proto::Part& part) {
  return make_error(ErrorCode::kInvalidArgument, "the manifest has inconsistent sections for block {}",
                    format_block_key(to_block_key(part.block().id())));
}

/// Spreads the blocks of one page over their holders, but reads small blocks from few of them.
class HolderBalancer {
 public:
  explicit HolderBalancer(uint32_t local_worker_id) : local_worker_id_(local_worker_id) {}

  /// Moves the best holder for a read of `size_bytes` to the front of `block.worker_ids`.
  void order_holders(proto::BlockRef& block, uint64_t size_bytes) {
    auto& holder_ids = *block.mutable_worker_ids();
    if (holder_ids.empty()) return;
    // Among equal holders, different readers prefer different ones.
    const auto rotation = static_cast<int>((block.id().unique_id() + local_worker_id_) % holder_ids.size());
    std::rotate(holder_ids.begin(), holder_ids.begin() + rotation, holder_ids.end());
    const auto best = std::min_element(
        holder_ids.begin(), holder_ids.end(),
        [&](uint32_t left, uint32_t right) { return get_cost_bytes(left) < get_cost_bytes(right); });
    std::rotate(holder_ids.begin(), best, holder_ids.end());
    assigned_bytes_[holder_ids[0]] += size_bytes;
  }

 private:
  uint64_t get_cost_bytes(uint32_t holder_id) const {
    if (holder_id == local_worker_id_) return 0;
    const uint64_t* assigned_bytes = find_value(assigned_bytes_, holder_id);
    return assigned_bytes == nullptr ? kConnectionCostBytes : *assigned_bytes;
  }

  uint32_t local_worker_id_;
  std::unordered_map<uint32_t, uint64_t> assigned_bytes_;
};

}  // namespace

Result<std::vector<SelectedSection>> select_sections(const proto::Manifest& manifest,
                                                     std::span<const uint64_t> keys,
                                                     std::span<const SelectedSection> table_sections) {
  std::map<uint64_t, std::vector<SelectedSection>> sections_by_key;
  for (const uint64_t key : keys) sections_by_key[key];
  const uint64_t minimum_key = keys.empty() ? 0 : sections_by_key.begin()->first;
  const uint64_t maximum_key = keys.empty() ? UINT64_MAX : sections_by_key.rbegin()->first;

  for (int part_index = 0; part_index < manifest.parts_size(); ++part_index) {
    const proto::Part& part = manifest.parts(part_index);
    for (; !table_sections.empty() && table_sections[0].part_index == part_index;
         table_sections = table_sections.subspan(1)) {
      if (keys.empty() || sections_by_key.contains(table_sections[0].key))
        sections_by_key[table_sections[0].key].push_back(table_sections[0]);
    }
    const int section_count = part.section_keys_size();
    if (part.section_sizes_bytes_size() != section_count ||
        part.section_record_counts_size() != section_count || part.section_crc32cs_size() != section_count) {
      return make_part_error(part);
    }
    uint64_t offset = 0;
    for (int index = 0; index < section_count; offset += part.section_sizes_bytes(index++)) {
      if (part.section_sizes_bytes(index) > part.block().size_bytes() - offset) return make_part_error(part);
      const uint64_t key = part.section_keys(index);
      if (key < minimum_key || key > maximum_key || (!keys.empty() && !sections_by_key.contains(key)))
        continue;
      sections_by_key[key].push_back(
          {.part_index = part_index,
           .key = key,
           .block_offset = offset,
           .size_bytes = part.section_sizes_bytes(index),
           .record_count = part.section_record_counts(index),
           .duplicate_record_count = index == 0 ? part.duplicate_record_count() : 0,
           .crc32c = part.section_crc32cs(index)});
    }
  }

  std::vector<SelectedSection> selection;
  if (keys.empty()) {
    for (const auto& [key, sections] : sections_by_key)
      std::ranges::copy(sections, std::back_inserter(selection));
  }
  for (const uint64_t key : keys) std::ranges::copy(sections_by_key[key], std::back_inserter(selection));
  return selection;
}

PagePlan::PagePlan(const proto::Manifest& manifest, std::span<const SelectedSection> sections,
                   uint64_t maximum_size_bytes, uint32_t local_worker_id) {
  std::unordered_map<int, size_t> block_indexes;
  std::vector<uint64_t> read_sizes_bytes;  // By block.
  for (const SelectedSection& section : sections) {
    if (!sections_.empty() && size_bytes_ + section.size_bytes > maximum_size_bytes) break;
    sections_.push_back(section);
    size_bytes_ += section.size_bytes;
    const auto [entry, is_new] = block_indexes.try_emplace(section.part_index, fetch_plan_.blocks.size());
    if (is_new) fetch_plan_.blocks.push_back(manifest.parts(section.part_index).block());
    read_sizes_bytes.resize(fetch_plan_.blocks.size());
    read_sizes_bytes[entry->second] += section.size_bytes;
    fetch_plan_.ranges.push_back({entry->second, section.block_offset, section.size_bytes, section.crc32c});
  }
  std::unordered_set<uint32_t> holder_ids;
  HolderBalancer balancer(local_worker_id);
  for (size_t index = 0; proto::BlockRef & block : fetch_plan_.blocks) {
    balancer.order_holders(block, read_sizes_bytes[index++]);
    holder_ids.insert(block.worker_ids().begin(), block.worker_ids().end());
  }
  for (const proto::WorkerAddress& address : manifest.workers()) {
    if (holder_ids.contains(address.worker_id())) fetch_plan_.workers[address.worker_id()] = address;
  }
}

FetchPlan PagePlan::take_fetch_plan(RangeSink sink) {
  fetch_plan_.store_bytes = std::move(sink);
  return std::move(fetch_plan_);
}

bool PagePlan::has_duplicates() const {
  return std::ranges::any_of(
      sections_, [](const SelectedSection& section) { return section.duplicate_record_count > 0; });
}

Status PagePlan::remove_duplicates(MutableByteSpan buffer) {
  uint64_t source_offset = 0;
  size_bytes_ = 0;
  for (SelectedSection& section : sections_) {
    ByteSpan bytes = buffer.subspan(source_offset, section.size_bytes);
    source_offset += section.size_bytes;
    for (; section.duplicate_record_count > 0; --section.duplicate_record_count, --section.record_count) {
      LOCKSTEP_RETURN_IF_ERROR(pop_record(bytes).status());
    }
    std::byte* destination = buffer.data() + size_bytes_;
    if (destination != bytes.data()) std::memmove(destination, bytes.data(), bytes.size());
    section.size_bytes = bytes.size();
    size_bytes_ += bytes.size();
  }
  return {};
}

}  // namespace lockstep::storage
