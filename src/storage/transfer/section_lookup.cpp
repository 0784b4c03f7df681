#include "storage/transfer/section_lookup.h"

#include <set>

#include "storage/format/block_key.h"
#include "storage/format/section_table.h"

namespace lockstep::storage {
namespace {

class SectionLookup final : public Operation {
 public:
  SectionLookup(TransferContext& context, const proto::Manifest& manifest, std::vector<uint64_t> keys,
                SelectionCallback on_selected)
      : context_(context),
        manifest_(manifest),
        keys_(std::move(keys)),
        on_selected_(std::move(on_selected)) {}

  Status start_fetch() {
    FetchPlan plan;
    for (int part_index = 0; part_index < manifest_.parts_size(); ++part_index) {
      const proto::Part& part = manifest_.parts(part_index);
      if (!part.has_section_table()) continue;
      LOCKSTEP_RETURN_IF_ERROR(validate_section_table(part));
      add_ranges(part_index, plan);
    }
    for (const proto::WorkerAddress& address : manifest_.workers())
      plan.workers[address.worker_id()] = address;
    size_t size_bytes = 0;
    for (const FetchRange& range : plan.ranges) size_bytes += range.size_bytes;
    buffer_.resize(size_bytes);
    plan.store_bytes = make_buffer_sink(buffer_.data());
    fetch_ = fetch_ranges(context_, std::move(plan), std::bind_front(&SectionLookup::finish_lookup, this));
    return {};
  }

 private:
  struct BucketRun {
    int part_index = 0;
    uint32_t first_bucket_index = 0;
    uint32_t bucket_count = 0;
  };

  void add_ranges(int part_index, FetchPlan& plan) {
    const proto::Part& part = manifest_.parts(part_index);
    const proto::SectionTable& table = part.section_table();
    const auto add_run = [&](uint32_t first_bucket_index, uint32_t bucket_count) {
      runs_.push_back({part_index, first_bucket_index, bucket_count});
      plan.ranges.push_back({plan.blocks.size(), get_bucket_offset(part, first_bucket_index),
                             bucket_count * get_bucket_size_bytes(table)});
    };
    std::set<uint32_t> bucket_indices;
    for (const uint64_t key : keys_) {
      const uint32_t bucket_index = get_bucket_index(table, key);
      if (key <= table.maximum_key() && bucket_indices.insert(bucket_index).second) add_run(bucket_index, 1);
    }
    if (keys_.empty()) add_run(0, table.bucket_count());
    plan.blocks.push_back(part.block());
  }

  /// Consumes the buckets of `run` from `bytes`.
  Status parse_run(const BucketRun& run, ByteSpan& bytes, std::vector<SelectedSection>& sections) const {
    const size_t bucket_size_bytes = get_bucket_size_bytes(manifest_.parts(run.part_index).section_table());
    std::vector<SectionTableEntry> entries;
    for (uint32_t index = 0; index < run.bucket_count; ++index, bytes = bytes.subspan(bucket_size_bytes)) {
      LOCKSTEP_RETURN_IF_ERROR(
          parse_bucket(run.first_bucket_index + index, bytes.first(bucket_size_bytes), entries));
    }
    for (const SectionTableEntry& entry : entries) {
      sections.push_back({.part_index = run.part_index,
                          .key = entry.key,
                          .block_offset = entry.block_offset,
                          .size_bytes = entry.size_bytes,
                          .record_count = entry.record_count,
                          .crc32c = entry.crc32c});
    }
    return {};
  }

  /// Only unreplicated blocks have a table, so no other holder can answer instead.
  FetchResult report_corrupt_block(const proto::BlockRef& block, const Status& error) {
    FetchResult result{error.with_context("cannot read block " + format_block_key(to_block_key(block.id())))};
    for (const proto::WorkerAddress& address : manifest_.workers()) {
      if (block.worker_ids().empty() || address.worker_id() != block.worker_ids(0)) continue;
      context_.peers.request_verification(address, block.id());
      result.last_holder = address;
    }
    return result;
  }

  void finish_lookup(const FetchResult& result) {
    const SelectionCallback on_selected = std::move(on_selected_);
    if (!result.status.ok()) return on_selected(result, {});
    std::vector<SelectedSection> table_sections;
    ByteSpan bytes = buffer_;
    for (const BucketRun& run : runs_) {
      if (const Status status = parse_run(run, bytes, table_sections); !status.ok())
        return on_selected(report_corrupt_block(manifest_.parts(run.part_index).block(), status), {});
    }
    Result<std::vector<SelectedSection>> selection = select_sections(manifest_, keys_, table_sections);
    if (!selection.ok()) return on_selected({selection.status()}, {});
    on_selected(result, std::move(*selection));
  }

  TransferContext& context_;
  const proto::Manifest& manifest_;
  const std::vector<uint64_t> keys_;
  SelectionCallback on_selected_;
  std::vector<BucketRun> runs_;  ///< In the order of `buffer_`.
  std::vector<std::byte> buffer_;
  PendingOperation fetch_;
};

}  // namespace

Result<PendingOperation> look_up_sections(TransferContext& context, const proto::Manifest& manifest,
                                          std::vector<uint64_t> keys, SelectionCallback on_selected) {
  auto lookup = std::make_unique<SectionLookup>(context, manifest, std::move(keys), std::move(on_selected));
  LOCKSTEP_RETURN_IF_ERROR(lookup->start_fetch());
  return PendingOperation(std::move(lookup));
}

}  // namespace lockstep::storage
