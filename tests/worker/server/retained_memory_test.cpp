#include <gtest/gtest.h>

#include "common/file_seals.h"
#include "common/memory_mapping.h"
#include "worker/core/input_versions.h"
#include "worker/server/attempt_memory.h"

namespace lockstep {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr uint64_t kWorkerMemoryBytes = 1000 * kMebibyte;

FileDescriptor make_sealed_file(uint64_t size_bytes) {
  FileDescriptor file = create_memory_file("test", size_bytes).value();
  LOCKSTEP_CHECK(seal_unmapped_file(file.get()).ok());
  return file;
}

/// Section `key` is at index `key`.
proto::Part make_part(uint64_t block_id, uint64_t section_count, uint64_t section_size_bytes) {
  proto::Part part;
  part.mutable_block()->mutable_id()->set_unique_id(block_id);
  part.mutable_block()->set_size_bytes(section_count * section_size_bytes);
  for (uint64_t key = 0; key < section_count; ++key) {
    part.add_section_keys(key);
    part.add_section_sizes_bytes(section_size_bytes);
    part.add_section_record_counts(1);
    part.add_section_crc32cs(0);
  }
  return part;
}

proto::Manifest make_manifest(uint64_t block_id, uint64_t section_count = 4,
                              uint64_t section_size_bytes = 10) {
  proto::Manifest manifest;
  *manifest.add_parts() = make_part(block_id, section_count, section_size_bytes);
  return manifest;
}

AttemptMemory::Selection select_keys(const proto::Manifest& manifest, const std::vector<uint64_t>& keys,
                                     bool is_checkpoint = false) {
  proto::Read read;
  read.set_is_checkpoint(is_checkpoint);
  read.mutable_keys()->Add(keys.begin(), keys.end());
  return {manifest, read};
}

void fetch_page(AttemptMemory& attempt, const AttemptMemory::Selection& selection) {
  SectionPage page;
  uint64_t size_bytes = 0;
  for (const auto& [key, identity] : selection.sections) {
    page.reply.add_sections()->set_size_bytes(identity.size_bytes);
    size_bytes += identity.size_bytes;
  }
  page.memory_file = create_memory_file("test", size_bytes).value();
  attempt.add_page(selection, page);
}

void store_checkpoint(AttemptMemory& attempt, uint64_t block_id, FileDescriptor file = make_sealed_file(10)) {
  proto::Write write;
  write.add_sections()->set_size_bytes(10);
  attempt.add_checkpoint_write(write, std::move(file));
  attempt.handle_checkpoint_stored({make_part(block_id, 1, 10)});
}

bool has_block(AttemptMemory& attempt, uint64_t block_id) {
  return attempt.find_page(select_keys(make_manifest(block_id), {0})).has_value();
}

class RetainedMemoryTest : public testing::Test {
 protected:
  explicit RetainedMemoryTest(Duration timeout = std::chrono::minutes(1))
      : memory_(loop_,
                {kWorkerMemoryBytes, /*slot_count=*/8, timeout, [](const Callback& work) { work(); }}) {}

  std::unique_ptr<AttemptMemory> start_attempt(uint64_t job_id = 1, uint64_t requested_bytes = 0) {
    proto::LaunchGang launch;
    launch.set_job_id(job_id);
    return std::make_unique<AttemptMemory>(memory_, launch, /*local_rank_count=*/2, requested_bytes);
  }

  static void retain_buffer(AttemptMemory& attempt, uint64_t size_bytes, const std::string& key = "key") {
    RetainedFile file =
        attempt.get_lease().adopt_file(RetainedFile::Kind::kBuffer, make_sealed_file(size_bytes));
    file.buffer_key = key;
    attempt.get_lease().offer_file(std::move(file));
  }

  bool has_buffer(uint64_t job_id, const std::string& key = "key") {
    return start_attempt(job_id)->get_lease().get_files().find_buffer(key) != nullptr;
  }

  EventLoop loop_;
  RetainedMemory memory_;
};

TEST_F(RetainedMemoryTest, ServesAnotherSelectionOfTheFetchedSections) {
  const proto::Manifest input = make_manifest(1);
  fetch_page(*start_attempt(), select_keys(input, {0, 1, 2}));
  const proto::Reply reply = start_attempt()->find_page(select_keys(input, {2, 1, 3, 0})).value().reply;
  ASSERT_EQ(reply.sections_size(), 2);
  EXPECT_EQ(reply.sections(0).file_offset(), 20);
  EXPECT_EQ(reply.sections(1).file_offset(), 10);
  EXPECT_EQ(reply.next_cursor(), 2);
  EXPECT_FALSE(start_attempt()->find_page(select_keys(input, {3, 0})));
}

TEST_F(RetainedMemoryTest, ReusesMovedButNotRecomputedInput) {
  proto::Manifest input = make_manifest(1);
  fetch_page(*start_attempt(), select_keys(input, {0}));
  input.mutable_parts(0)->mutable_block()->add_worker_ids(2);
  EXPECT_TRUE(start_attempt()->find_page(select_keys(input, {0})));
  EXPECT_FALSE(has_block(*start_attempt(), 2));
  EXPECT_FALSE(has_block(*start_attempt(/*job_id=*/2), 1));
  input.mutable_parts(0)->set_duplicate_record_count(1);
  EXPECT_FALSE(start_attempt()->find_page(select_keys(input, {0})));
}

TEST_F(RetainedMemoryTest, KeepsTheFirstInputPagesWithinTheirSizeAndCountLimits) {
  for (const auto& [size_bytes, expected_count] : {std::pair(40 << 20, 3U), std::pair(1, 16U)}) {
    const auto attempt = start_attempt(/*job_id=*/expected_count);
    const proto::Manifest input = make_manifest(1, 20, size_bytes);
    for (uint64_t key = 0; key < 20; ++key) fetch_page(*attempt, select_keys(input, {key}));
    for (uint64_t key = 0; key < 20; ++key)
      EXPECT_EQ(attempt->find_page(select_keys(input, {key})).has_value(), key < expected_count);
  }
}

TEST_F(RetainedMemoryTest, KeepsTheAcknowledgedAndThePendingCheckpoint) {
  auto attempt = start_attempt();
  for (const uint64_t block_id : {1, 2}) {
    store_checkpoint(*attempt, block_id);
    attempt->handle_checkpoint_acknowledged();
  }
  store_checkpoint(*attempt, 3);
  attempt = start_attempt();
  for (const uint64_t block_id : {1, 2, 3}) EXPECT_EQ(has_block(*attempt, block_id), block_id > 1);
  proto::GangData data;
  *data.mutable_checkpoint() = make_manifest(2);
  attempt->start_attempt(data);
  for (const uint64_t block_id : {2, 3}) EXPECT_EQ(has_block(*attempt, block_id), block_id == 2);
}

TEST_F(RetainedMemoryTest, RefusesABufferThatAProcessCanChange) {
  const auto attempt = start_attempt();
  FileDescriptor file = create_memory_file("test", 10).value();
  const auto mapping = MemoryMapping::map_file(file.get(), MemoryMapping::Access::kReadWrite);
  EXPECT_FALSE(seal_mapped_file(file.get()).ok());
  EXPECT_EQ(attempt->get_lease().adopt_file(RetainedFile::Kind::kBuffer, std::move(file)).file, nullptr);
}

TEST_F(RetainedMemoryTest, SealsACheckpointWhenItsAttemptEnds) {
  auto attempt = start_attempt();
  const FileDescriptor rank_file = create_memory_file("test", 10).value();
  store_checkpoint(*attempt, 1, rank_file.duplicate().value());
  attempt.reset();
  EXPECT_FALSE(write_all(rank_file.get(), to_bytes("a")).ok());
  EXPECT_TRUE(has_block(*start_attempt(), 1));
}

TEST_F(RetainedMemoryTest, DropsTheOldestIdleStageAndThoseOfEndedJobs) {
  for (const uint64_t job_id : {1, 2, 3}) retain_buffer(*start_attempt(job_id), kWorkerMemoryBytes / 5);
  memory_.release_job({3});
  for (const uint64_t job_id : {1, 2, 3}) EXPECT_EQ(has_buffer(job_id), job_id == 2);
}

TEST_F(RetainedMemoryTest, DropsNothingForAFileThatCannotFit) {
  retain_buffer(*start_attempt(1), 1);
  const auto attempt = start_attempt(2);
  for (const char* key : {"first", "second"}) retain_buffer(*attempt, kWorkerMemoryBytes / 3, key);
  EXPECT_TRUE(has_buffer(1));
  EXPECT_TRUE(has_buffer(2, "first"));
  EXPECT_FALSE(has_buffer(2, "second"));
}

TEST_F(RetainedMemoryTest, YieldsToTheMemoryThatRanksRequest) {
  retain_buffer(*start_attempt(1), 100 * kMebibyte);
  const auto running_attempt = start_attempt(2);
  retain_buffer(*running_attempt, 100 * kMebibyte);
  start_attempt(3, 850 * kMebibyte);
  EXPECT_FALSE(has_buffer(1));
  EXPECT_TRUE(has_buffer(2));
  start_attempt(3, 950 * kMebibyte);
  EXPECT_FALSE(has_buffer(2));
}

TEST_F(RetainedMemoryTest, DropsTheFilesOfAJobThatEndsBeforeItsAttempt) {
  auto attempt = start_attempt(1);
  retain_buffer(*attempt, 1);
  memory_.release_job({1});
  attempt.reset();
  EXPECT_FALSE(has_buffer(1));
}

class ExpiringMemoryTest : public RetainedMemoryTest {
 protected:
  ExpiringMemoryTest() : RetainedMemoryTest(std::chrono::milliseconds(1)) {}
};

TEST_F(ExpiringMemoryTest, DropsOnlyTheFilesOfAStageWithoutAnAttempt) {
  for (const uint64_t job_id : {1, 2}) retain_buffer(*start_attempt(job_id), 1);
  const auto attempt = start_attempt(2);
  Timer later_timer(loop_);
  later_timer.start(std::chrono::milliseconds(2), [&] { loop_.stop(); });
  loop_.run();
  EXPECT_FALSE(has_buffer(1));
  EXPECT_TRUE(has_buffer(2));
}

/// Runs attempts of a stage with one complete and one batched input on one worker.
class InputVersionsTest : public testing::Test {
 protected:
  struct Attempt {
    uint64_t attempt_id = 1;
    uint64_t saving_attempt_id = 0;  ///< Of the restored checkpoint.
    uint64_t consumed_count = 0;
    std::vector<uint64_t> batch_block_ids;  ///< Of the unconsumed batches.
    uint64_t input_block_id = 1;
  };

  std::optional<InputVersion> find_version(const Attempt& attempt, uint64_t batch_count) {
    proto::Stage stage;
    stage.add_inputs();
    stage.add_inputs()->set_is_batched(true);
    proto::GangData data;
    *data.add_inputs() = make_manifest(attempt.input_block_id);
    data.add_inputs();
    data.add_consumed_prefixes();
    data.add_consumed_prefixes()->set_batch_count(attempt.consumed_count);
    data.mutable_checkpoint()->add_parts()->mutable_block()->mutable_id()->set_writer_id(
        attempt.saving_attempt_id);
    BatchLog batches(stage, data);
    proto::GangInput input;
    proto::BatchRange& range = *input.add_ranges();
    range.set_input_index(1);
    range.mutable_prefix()->set_batch_count(attempt.consumed_count + attempt.batch_block_ids.size());
    for (const uint64_t block_id : attempt.batch_block_ids) *range.add_batches() = make_manifest(block_id);
    batches.add_input(std::move(input));
    return InputVersions(attempt.attempt_id, data, batches, history_).find_version({0, batch_count});
  }

  InputHistory history_;
};

TEST_F(InputVersionsTest, DependsOnExactlyTheBatchesThatTheRanksHaveSeen) {
  const InputVersion version = find_version({.batch_block_ids = {2, 3}}, 2).value();
  EXPECT_EQ(find_version({.batch_block_ids = {2, 3, 4}}, 2), version);
  EXPECT_NE(find_version({.batch_block_ids = {2, 4}}, 2), version);
  EXPECT_NE(find_version({.batch_block_ids = {3, 2}}, 2), version);
  EXPECT_NE(find_version({.batch_block_ids = {2, 3}, .input_block_id = 9}, 2), version);
  EXPECT_EQ(find_version({.batch_block_ids = {2}}, 2), std::nullopt);
}

TEST_F(InputVersionsTest, KeepsConsumedBatchesOfACheckpointInWhichThisWorkerTookPart) {
  const InputVersion version = find_version({1, 0, 0, {2, 3, 4}}, 3).value();
  EXPECT_NE(find_version({2, 1, 2, {9}}, 3), version);
  EXPECT_EQ(find_version({3, 1, 2, {4}}, 3), version);
  EXPECT_EQ(find_version({4, 3, 3, {}}, 3), version);
}

TEST_F(InputVersionsTest, DistrustsBatchesThatAnAttemptOnOtherWorkersHasConsumed) {
  const InputVersion unbatched_version = find_version({1, 0, 0, {2, 3}}, 0).value();
  const InputVersion version = find_version({1, 0, 0, {2, 3}}, 2).value();
  const InputVersion later_version = find_version({3, 2, 1, {3}}, 2).value();
  EXPECT_NE(later_version, version);
  EXPECT_EQ(find_version({4, 3, 2, {}}, 2), later_version);
  EXPECT_EQ(find_version({6, 5, 2, {}}, 1), std::nullopt);
  EXPECT_EQ(find_version({6, 5, 2, {}}, 0), unbatched_version);
}

}  // namespace
}  // namespace lockstep
