// Selects the sections of a manifest, divides them into pages and plans the fetch of one page.
#pragma once

#include "storage/transfer/range_fetch.h"

namespace lockstep::storage {

struct SelectedSection {
  int part_index = 0;
  uint64_t key = 0;
  uint64_t block_offset = 0;
  uint64_t size_bytes = 0;
  uint64_t record_count = 0;
  uint64_t duplicate_record_count = 0;
  uint32_t crc32c = 0;
};

/// Returns the sections with one of `keys`, ordered by the key's index in `keys` and then by part.
/// Empty `keys` select all sections, by ascending key. Returns kInvalidArgument for an inconsistent part.
/// `table_sections` are those that the parts' section tables hold for `keys`, ordered by part.
Result<std::vector<SelectedSection>> select_sections(const proto::Manifest& manifest,
                                                     std::span<const uint64_t> keys,
                                                     std::span<const SelectedSection> table_sections = {});

/// Consecutive sections that are read into one buffer.
class PagePlan {
 public:
  /// Takes the leading `sections` up to `maximum_size_bytes`, and at least one. Each block is read from
  /// `local_worker_id` if possible; otherwise different readers prefer different holders.
  PagePlan(const proto::Manifest& manifest, std::span<const SelectedSection> sections,
           uint64_t maximum_size_bytes, uint32_t local_worker_id);

  const std::vector<SelectedSection>& get_sections() const { return sections_; }
  uint64_t get_size_bytes() const { return size_bytes_; }

  /// Returns the plan that passes get_size_bytes() bytes to `sink`. Call it once.
  FetchPlan take_fetch_plan(RangeSink sink);
  bool has_duplicates() const;
  /// Removes the duplicate records from the filled `buffer`, and updates the sections and the size.
  Status remove_duplicates(MutableByteSpan buffer);

 private:
  std::vector<SelectedSection> sections_;
  uint64_t size_bytes_ = 0;
  FetchPlan fetch_plan_;
};

}  // namespace lockstep::storage
