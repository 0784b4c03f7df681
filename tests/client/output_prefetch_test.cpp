#include "client/output_prefetch.h"

#include <gtest/gtest.h>

#include "storage/transfer/section_page.h"

namespace lockstep {
namespace {

constexpr uint64_t kSectionSizeBytes = uint64_t{1} << 20;
constexpr OutputPrefetcher::Key kStage{{1}, 0};

/// Each entry is a block's ID and its keys.
proto::Manifest make_manifest(const std::vector<std::pair<uint64_t, std::vector<uint64_t>>>& blocks) {
  proto::Manifest manifest;
  for (const auto& [block_id, keys] : blocks) {
    proto::Part& part = *manifest.add_parts();
    part.mutable_block()->mutable_id()->set_unique_id(block_id);
    part.mutable_block()->set_size_bytes(keys.size() * kSectionSizeBytes);
    for (const uint64_t key : keys) {
      part.add_section_keys(key);
      part.add_section_sizes_bytes(kSectionSizeBytes);
      part.add_section_record_counts(2);
      part.add_section_crc32cs(0);
    }
  }
  return manifest;
}

/// Its records name their block, key and index.
class NamingReader final : public RecordReader {
 public:
  NamingReader(const proto::Manifest& manifest, size_t intact_record_count)
      : intact_record_count_(intact_record_count) {
    const auto sections = storage::select_sections(manifest, {}).value();
    for (const storage::SelectedSection& section : sections) {
      for (uint64_t index = 0; index < section.record_count; ++index)
        records_.push_back(fmt::format(
            "{}/{}/{}", manifest.parts(section.part_index).block().id().unique_id(), section.key, index));
    }
  }

  Result<std::optional<ByteSpan>> read_next() override {
    if (next_index_ == intact_record_count_) return Status(ErrorCode::kUnavailable, "the worker is lost");
    if (next_index_ == records_.size()) return std::nullopt;
    return to_bytes(records_[next_index_++]);
  }

 private:
  std::vector<std::string> records_;
  size_t intact_record_count_;
  size_t next_index_ = 0;
};

class OutputPrefetchTest : public testing::Test {
 protected:
  void expect_committed_records(const proto::Manifest& manifest) {
    EXPECT_EQ(prefetcher_.open_manifest(kStage, manifest)->read_all().value(),
              NamingReader(manifest, SIZE_MAX).read_all().value());
  }

  std::vector<int> opened_part_counts_;
  size_t next_intact_record_count_ = SIZE_MAX;
  OutputPrefetcher prefetcher_{[this](const proto::Manifest& manifest) {
    opened_part_counts_.push_back(manifest.parts_size());
    return std::make_unique<NamingReader>(manifest, std::exchange(next_intact_record_count_, SIZE_MAX));
  }};
};

TEST_F(OutputPrefetchTest, ReadsOnlyTheNewBlocksAfterTheCommitAndOmitsDiscardedOnes) {
  prefetcher_.prefetch_parts(kStage, make_manifest({{1, {0, 2}}, {2, {1}}, {9, {1}}}));
  expect_committed_records(make_manifest({{1, {0, 2}}, {2, {1}}, {3, {0, 1, 3}}}));
  EXPECT_EQ(opened_part_counts_, (std::vector{3, 1}));
}

TEST_F(OutputPrefetchTest, ReadsEverythingAfterAFailedPrefetch) {
  next_intact_record_count_ = 3;
  prefetcher_.prefetch_parts(kStage, make_manifest({{1, {0, 2}}, {2, {1}}}));
  expect_committed_records(make_manifest({{1, {0, 2}}, {2, {1}}}));
  EXPECT_EQ(opened_part_counts_, (std::vector{2, 2}));
}

}  // namespace
}  // namespace lockstep
