#include <fstream>
#include <future>

#include "common/checksum.h"
#include "common/file.h"
#include "common/memory_mapping.h"
#include "storage/catalog/replica_repair.h"
#include "storage/format/fingerprint.h"
#include "storage/format/section_table.h"
#include "storage/loopback_cluster.h"
#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;
using Sections = std::vector<std::pair<uint64_t, std::string>>;

constexpr uint64_t kWriterId = 5;

std::string read_content(const SectionPage& page) {
  EXPECT_OK(page.status);
  if (!page.memory_file.is_valid()) return {};
  const auto mapping = MemoryMapping::map_file(page.memory_file.get(), MemoryMapping::Access::kReadOnly);
  return std::string(to_string_view(mapping->bytes()));
}

void corrupt_file(const std::filesystem::path& path) {
  std::fstream(path, std::ios::in | std::ios::out).seekp(100) << "corruption";
}

class StorageServiceTest : public testing::Test {
 protected:
  /// Writes one block, and adds it to `manifest_`.
  proto::BlockRef write_part(uint32_t worker_id, Sections sections, uint32_t replication_factor,
                             std::vector<std::string> required_labels = {}) {
    const auto owner = std::make_shared<Sections>(std::move(sections));
    BlockWrite write{kWriterId, {}, owner, replication_factor, std::move(required_labels)};
    proto::Part& part = *manifest_.add_parts();
    for (const auto& [key, content] : *owner) {
      write.ranges.push_back(to_bytes(content));
      part.add_section_keys(key);
      part.add_section_sizes_bytes(content.size());
      part.add_section_record_counts(1);
      part.add_section_crc32cs(compute_crc32c(to_bytes(content)));
    }
    const std::string table = replication_factor == 0 ? make_section_table(part) : "";
    write.ranges.push_back(to_bytes(table));
    proto::BlockRef block = *part.mutable_block() = cluster_.write_block(worker_id, write).value();
    cluster_.use_catalog([&](StorageCatalog& catalog) {
      proto::Manifest retained;
      *retained.add_parts() = part;
      retention_id_ = catalog.retain_manifest(retained, {replication_factor, write.required_labels});
      catalog.fill_locations(manifest_);
    });
    return block;
  }

  /// Writes `count` sections, whose keys are multiples of `key_stride`, and again the second of them.
  void write_shuffle_part(uint32_t worker_id, const std::string& prefix, uint64_t count,
                          uint64_t key_stride) {
    Sections sections;
    for (uint64_t index = 0; index < count; ++index)
      sections.emplace_back(index * key_stride, fmt::format("{}{},", prefix, index * key_stride));
    sections.emplace_back(key_stride, prefix + "again,");
    write_part(worker_id, std::move(sections), 0);
  }

  void remove_sections_from_manifest() {
    std::vector<proto::Part> parts(manifest_.parts().begin(), manifest_.parts().end());
    remove_indexed_sections(parts);
    manifest_.mutable_parts()->Assign(parts.begin(), parts.end());
  }

  std::string read_all_pages(const std::vector<uint64_t>& keys) {
    std::string content;
    uint64_t cursor = 0;
    do {
      const SectionPage page = cluster_.read_sections(4, manifest_, keys, cursor);
      content += read_content(page);
      cursor = page.reply.next_cursor();
    } while (cursor != 0);
    return content;
  }

  bool is_durable() {
    bool result = false;
    cluster_.use_catalog([&](StorageCatalog& catalog) { result = catalog.is_durable(retention_id_); });
    return result;
  }

  proto::ProgramFile write_program(const std::string& content, uint32_t replication_factor) {
    proto::ProgramFile file;
    *file.mutable_block() = write_part(1, {{0, content}}, replication_factor);
    file.set_sha256("digest");
    file.set_is_executable(true);
    return file;
  }

  LoopbackCluster cluster_{5};
  proto::Manifest manifest_;
  RetentionId retention_id_;
};

TEST_F(StorageServiceTest, SectionTablesGiveTheSameContentAndFingerprintAsListedSections) {
  write_shuffle_part(1, "dense", 100, 1);
  write_shuffle_part(2, "listed", 3, 64);
  write_shuffle_part(4, "sparse", 50, 64);
  proto::Manifest listed = manifest_;
  for (proto::Part& part : *listed.mutable_parts()) part.clear_section_table();
  remove_sections_from_manifest();
  EXPECT_LT(manifest_.parts(0).ByteSizeLong(), 64);
  EXPECT_EQ(compute_fingerprint(manifest_), compute_fingerprint(listed));
  EXPECT_EQ(read_all_pages({64}), "dense64,listed64,listedagain,sparse64,sparseagain,");
  for (const std::vector<uint64_t>& keys : {std::vector<uint64_t>{}, {1}, {53}, {9999}, {3136, 0, 53, 0}})
    EXPECT_EQ(read_all_pages(keys), read_content(cluster_.read_sections(4, listed, keys)));
}

TEST_F(StorageServiceTest, ReadsOnePartitionOfManySectionTablesInPages) {
  write_shuffle_part(1, "a", 40, 1);
  write_shuffle_part(2, "b", 50, 1);
  remove_sections_from_manifest();
  const proto::Manifest original = manifest_;
  for (int count = 0; count < 9000; ++count) *manifest_.add_parts() = original.parts(0);
  *manifest_.add_parts() = original.parts(1);
  EXPECT_EQ(read_all_pages({45}), "b45,b45,");
  EXPECT_EQ(read_all_pages({7}).size(), 9003 * 3);
}

TEST_F(StorageServiceTest, CorruptSectionTableIsDataLossOfItsHolder) {
  write_shuffle_part(2, "a", 40, 1);
  remove_sections_from_manifest();
  std::fstream(cluster_.list_block_files(2).at(0), std::ios::in | std::ios::out).seekp(-8, std::ios::end)
      << "x";
  const SectionPage page = cluster_.read_sections(4, manifest_, {39});
  EXPECT_THAT(page.status, HasErrorCode(ErrorCode::kDataLoss));
  EXPECT_EQ(page.suspect_worker_id, 2);
}

TEST_F(StorageServiceTest, ReadsSectionsInKeyOrderAndThenPartOrder) {
  write_part(1, {{0, "a0"}, {1, "a1"}, {2, ""}, {1, "A1"}}, 0);
  write_part(2, {{1, "b1"}, {0, "b0"}}, 0);
  EXPECT_EQ(read_content(cluster_.read_sections(1, manifest_, {1, 7, 0})), "a1A1b1a0b0");
  const SectionPage page = cluster_.read_sections(3, manifest_);
  EXPECT_EQ(read_content(page), "a0b0a1A1b1");
  EXPECT_EQ(page.reply.sections_size(), 6);
  EXPECT_EQ(page.reply.next_cursor(), 0);
  EXPECT_FALSE(cluster_.read_sections(3, manifest_, {2}).memory_file.is_valid());
}

TEST_F(StorageServiceTest, DividesLargeReadsIntoPages) {
  const std::string content = generate_content(33 << 20);
  write_part(1, {{0, content}, {1, "small"}, {2, content}}, 0);
  const SectionPage first = cluster_.read_sections(2, manifest_);
  EXPECT_TRUE(read_content(first) == content + "small");
  const SectionPage second = cluster_.read_sections(2, manifest_, {}, first.reply.next_cursor());
  EXPECT_TRUE(read_content(second) == content);
  EXPECT_EQ(second.reply.next_cursor(), 0);
}

TEST_F(StorageServiceTest, ReadsThousandsOfSmallSections) {
  Sections sections;
  std::string expected;
  for (uint64_t key = 0; key < 20'000; ++key)
    expected += sections.emplace_back(key, std::to_string(key)).second;
  write_part(1, std::move(sections), 2);
  EXPECT_TRUE(read_content(cluster_.read_sections(4, manifest_)) == expected);
}

TEST_F(StorageServiceTest, RejectsSectionsThatExceedTheirBlock) {
  write_part(1, {{0, "abc"}}, 0);
  manifest_.mutable_parts(0)->set_section_sizes_bytes(0, uint64_t{1} << 50);
  EXPECT_THAT(cluster_.read_sections(1, manifest_).status,
              HasError(ErrorCode::kInvalidArgument, "inconsistent"));
}

TEST_F(StorageServiceTest, PlacesReplicasOnLabelledWorkers) {
  EXPECT_THAT(write_part(2, {{0, "abc"}}, 3, {"odd"}).worker_ids(), UnorderedElementsAre(1, 3, 5));
  EXPECT_THAT(write_part(4, {}, 2).worker_ids(), UnorderedElementsAre(4, 5));
}

TEST_F(StorageServiceTest, WriteReplacesDeadAndSilentTargets) {
  cluster_.stop_worker(2, /*notifies_catalog=*/false);
  cluster_.silence_worker(4);
  EXPECT_THAT(write_part(1, {{0, generate_content(1 << 20)}}, 3).worker_ids(), UnorderedElementsAre(1, 3, 5));
}

TEST_F(StorageServiceTest, WriteOfAnIsolatedWorkerFails) {
  for (const uint32_t worker_id : {3, 5}) cluster_.silence_worker(worker_id);
  EXPECT_THAT(cluster_.write_block(1, {.writer_id = 5, .replication_factor = 2, .required_labels = {"odd"}}),
              HasError(ErrorCode::kUnavailable, "no other worker has answered worker 1"));
}

TEST_F(StorageServiceTest, ReadSkipsDeadAndSilentHolders) {
  const std::string content = generate_content(1 << 20);
  for (int index = 0; index < 8; ++index) write_part(1, {{index, content}}, 3);
  cluster_.stop_worker(1, /*notifies_catalog=*/false);
  cluster_.silence_worker(2);
  EXPECT_EQ(read_content(cluster_.read_sections(5, manifest_)).size(), 8 * content.size());
}

TEST_F(StorageServiceTest, ReaderThatIsCutOffFromAllHoldersSuspectsItself) {
  write_part(1, {{0, "abc"}}, 2);
  for (const uint32_t worker_id : {1, 2, 3, 4}) cluster_.cut_off_worker(worker_id);
  const SectionPage page = cluster_.read_sections(5, manifest_);
  EXPECT_THAT(page.status, HasError(ErrorCode::kUnavailable, "no answer for"));
  EXPECT_EQ(page.suspect_worker_id, 5);
}

TEST_F(StorageServiceTest, ReadFindsReplicasThatTheManifestDoesNotName) {
  write_part(1, {{0, "abc"}}, 2);
  manifest_.mutable_parts(0)->mutable_block()->clear_worker_ids();
  EXPECT_EQ(read_content(cluster_.read_sections(5, manifest_)), "abc");
}

TEST_F(StorageServiceTest, ReadOfLostBlockNamesItsHolder) {
  write_part(1, {{0, "abc"}}, 0);
  cluster_.stop_worker(1);
  const SectionPage page = cluster_.read_sections(2, manifest_);
  EXPECT_THAT(page.status, HasError(ErrorCode::kUnavailable, "last known workers: [1]"));
  EXPECT_EQ(page.suspect_worker_id, 1);
}

TEST_F(StorageServiceTest, ReadFailsWhenItsOnlyHolderIsUnreachable) {
  write_part(1, {{0, "abc"}}, 0);
  cluster_.silence_worker(1);
  EXPECT_THAT(cluster_.read_sections(2, manifest_).status,
              HasError(ErrorCode::kUnavailable, "worker 1: no answer for"));
}

TEST_F(StorageServiceTest, ReadOfOnlyCorruptReplicaFailsAndMakesTheBlockUnreadable) {
  write_part(1, {{0, generate_content(1000)}}, 0);
  corrupt_file(cluster_.list_block_files(1).at(0));
  EXPECT_THAT(cluster_.read_sections(2, manifest_).status.message(),
              testing::HasSubstr("has no intact replica"));
  EXPECT_EQ(cluster_.get_metric("unreadable_blocks"), 1);
}

TEST_F(StorageServiceTest, CorruptReplicaIsSkippedAndRepaired) {
  const std::string content = generate_content(5 << 20);
  write_part(1, {{0, content}}, 3, {"odd"});
  corrupt_file(cluster_.list_block_files(1).at(0));
  EXPECT_TRUE(read_content(cluster_.read_sections(1, manifest_)) == content);
  ASSERT_TRUE(wait_until([&] { return cluster_.get_metric("copies_total") == 1; }));
  cluster_.stop_worker(3);
  cluster_.stop_worker(5);
  EXPECT_TRUE(read_content(cluster_.read_sections(2, manifest_)) == content);
}

TEST_F(StorageServiceTest, RepairSkipsACorruptSource) {
  const std::string content = generate_content(5 << 20);
  write_part(1, {{0, content}}, 3);
  ASSERT_TRUE(wait_until([&] { return is_durable(); }));
  const auto holder_ids = manifest_.parts(0).block().worker_ids();
  const int source_index = select_first_source(to_block_key(manifest_.parts(0).block().id()), 2);
  corrupt_file(cluster_.list_block_files(holder_ids[source_index]).at(0));
  cluster_.stop_worker(holder_ids[2]);
  ASSERT_TRUE(wait_until([&] { return cluster_.get_metric("copies_total") >= 2 && is_durable(); }));
  cluster_.stop_worker(holder_ids[1 - source_index]);
  EXPECT_TRUE(read_content(cluster_.read_sections(5, manifest_)) == content);
}

TEST_F(StorageServiceTest, LostReplicaIsReplacedAndTheSurplusDeletedWhenItsWorkerReturns) {
  write_part(1, {{0, "abc"}}, 3);
  cluster_.stop_worker(2);
  ASSERT_TRUE(wait_until([&] { return is_durable() && cluster_.count_block_files() == 4; }));
  cluster_.start_worker(2);
  ASSERT_TRUE(wait_until([&] { return cluster_.count_block_files() == 3; }));
  EXPECT_TRUE(is_durable());
}

TEST_F(StorageServiceTest, SecondRetentionMakesTaskOutputDurable) {
  write_part(1, {{0, "abc"}}, 0);
  cluster_.use_catalog(
      [&](StorageCatalog& catalog) { retention_id_ = catalog.retain_manifest(manifest_, {2}); });
  ASSERT_TRUE(wait_until([&] { return is_durable(); }));
  EXPECT_EQ(cluster_.count_block_files(), 2);
  cluster_.stop_worker(1);
  EXPECT_EQ(read_content(cluster_.read_sections(3, manifest_)), "abc");
}

TEST_F(StorageServiceTest, DrainingMovesAllReplicas) {
  write_part(1, {{0, "abc"}}, 3);
  EXPECT_THAT(cluster_.create_client()->set_worker_draining(2, true),
              HasErrorCode(ErrorCode::kPermissionDenied));
  ASSERT_OK(cluster_.create_client("admin")->set_worker_draining(2, true));
  DrainState state{};
  EXPECT_TRUE(wait_until([&] {
    cluster_.use_catalog([&](StorageCatalog& catalog) { state = catalog.get_drain_state({2}); });
    return state == DrainState::kDrained;
  }));
  EXPECT_THAT(cluster_.list_block_files(2), ElementsAre());
  EXPECT_EQ(cluster_.count_block_files(), 3);
}

TEST_F(StorageServiceTest, ProgramFileSpreadsThroughAChainOfConcurrentFetches) {
  const std::string content = generate_content(5 << 20);
  const proto::ProgramFile file = write_program(content, 1);
  std::vector<std::future<Status>> statuses;
  for (uint32_t worker_id = 5; worker_id >= 1; --worker_id) {
    statuses.push_back(std::async(std::launch::async, [&, worker_id] {
      return cluster_.fetch_program_file(worker_id, file, std::max(worker_id - 1, 1U));
    }));
  }
  for (std::future<Status>& status : statuses) ASSERT_OK(status.get());
  for (uint32_t worker_id = 1; worker_id <= 5; ++worker_id) {
    EXPECT_TRUE(*read_file(cluster_.get_program_path(worker_id), content.size()) == content);
    EXPECT_EQ(access(cluster_.get_program_path(worker_id).c_str(), X_OK), 0);
  }
}

TEST_F(StorageServiceTest, CachedProgramFileIsServedWithoutItsBlock) {
  const proto::ProgramFile file = write_program("program", 1);
  ASSERT_OK(cluster_.fetch_program_file(2, file, /*holder_id=*/3));
  cluster_.stop_worker(1);
  ASSERT_OK(cluster_.fetch_program_file(4, file, /*holder_id=*/2));
  EXPECT_EQ(*read_file(cluster_.get_program_path(4), 100), "program");
}

TEST_F(StorageServiceTest, FetchesAnEmptyProgramFile) {
  ASSERT_OK(cluster_.fetch_program_file(4, write_program("", 2), 1));
  EXPECT_EQ(std::filesystem::file_size(cluster_.get_program_path(4)), 0);
}

TEST_F(StorageServiceTest, ProgramFetchReportsTheErrorOfItsDirectoryCreation) {
  const std::filesystem::path directory = cluster_.get_program_path(4).parent_path();
  std::filesystem::create_symlink("missing", directory);
  EXPECT_THAT(cluster_.fetch_program_file(4, write_program("program", 1), 1),
              HasError(ErrorCode::kAlreadyExists, "create " + directory.native()));
}

TEST_F(StorageServiceTest, RefusesTheDirectoryOfAnotherCluster) {
  cluster_.stop_worker(1);
  EventLoop loop;
  EXPECT_THAT(StorageService::start(loop, {.cluster_id = "other", .directory = cluster_.get_directory(1)}),
              HasError(ErrorCode::kFailedPrecondition, "holds the data of cluster 'test'"));
}

}  // namespace
}  // namespace lockstep::storage
