#include <fstream>
#include <future>
#include <set>
#include <thread>

#include "lockstep/records.h"
#include "ptycho/gateway/spool_format.h"
#include "spool_records.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace lockstep::ptycho {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr size_t kPayloadSizeBytes = 60;
constexpr size_t kRecordSizeBytes = sizeof(SpoolRecordHeader) + kPayloadSizeBytes;

class SpoolTest : public testing::Test {
 protected:
  void SetUp() override { reopen_spool(); }

  void reopen_spool() {
    spool_.reset();
    spool_ = Spool::open(path_, options_).value();
  }

  /// Continues with a copy of the files, so that the destructor has no effect on them.
  void simulate_kill() {
    const fs::path old_path = std::exchange(path_, path_.native() + "-copy");
    fs::copy(old_path, path_);
    spool_.reset();
  }

  Result<uint64_t> append_letter(char letter, Duration timeout = {}) {
    return spool_->append_record(SpoolRecordKind::kPosition, letter,
                                 to_bytes(std::string(kPayloadSizeBytes, letter)), timeout);
  }

  void append_letters(std::string_view letters) {
    for (const char letter : letters) ASSERT_OK(append_letter(letter));
  }

  std::string read_letters(uint64_t first_sequence_number = 0) {
    std::string letters;
    for (const CopiedRecord& record : copy_records(*spool_, 0, first_sequence_number)) {
      if (record.kind == SpoolRecordKind::kCorrupt) {
        letters += '?';
        continue;
      }
      letters += static_cast<char>(record.arrival_time);
      EXPECT_EQ(record.payload, std::string(kPayloadSizeBytes, letters.back()));
      EXPECT_EQ(record.kind, SpoolRecordKind::kPosition);
    }
    return letters;
  }

  fs::path get_file_path(uint64_t first_sequence_number) const {
    return path_ / fmt::format("{:016x}.records", first_sequence_number);
  }

  static void overwrite_bytes(const fs::path& path, size_t offset, std::string_view bytes) {
    std::fstream(path).seekp(static_cast<std::streamoff>(offset)) << bytes;
  }

  TemporaryDirectory directory_;
  fs::path path_ = directory_.path() / "spool";
  SpoolOptions options_{.reserved_disk_bytes = 0, .file_size_bytes = 3 * kRecordSizeBytes};
  std::unique_ptr<Spool> spool_;
};

TEST_F(SpoolTest, ReadsFromAnySequenceNumberInAnyOrder) {
  const std::string letters = "abcdefgh";
  append_letters(letters);
  for (const size_t first : {4, 0, 8, 7, 3, 5, 1}) EXPECT_EQ(read_letters(first), letters.substr(first));
}

TEST_F(SpoolTest, ResumesAtTheRecordThatAVisitorRefused) {
  append_letters("abc");
  const auto refuse_second = [](const SpoolRecord& record) {
    return record.sequence_number == 1 ? Status(ErrorCode::kCancelled, "refused") : Status();
  };
  EXPECT_THAT(spool_->read_records(0, {}, refuse_second), HasErrorCode(ErrorCode::kCancelled));
  EXPECT_EQ(read_letters(1), "bc");
}

TEST_F(SpoolTest, ReleaseDiscardsRecordsAndDeletesTheirFiles) {
  append_letters("abcdefgh");
  spool_->release_records(4);
  EXPECT_EQ(read_letters(), "efgh");
  EXPECT_FALSE(fs::exists(get_file_path(0)));
  EXPECT_EQ(spool_->get_statistics().record_count, 4);
  EXPECT_EQ(spool_->get_statistics().size_bytes / kRecordSizeBytes, 4);
}

TEST_F(SpoolTest, KeepsIdentityRecordsAndReleasesAfterAKill) {
  const uint64_t identity = spool_->get_identity();
  append_letters("abcde");
  spool_->release_records(1);
  simulate_kill();
  reopen_spool();
  append_letters("f");
  EXPECT_EQ(spool_->get_identity(), identity);
  EXPECT_EQ(read_letters(), "bcdef");
  EXPECT_EQ(spool_->get_statistics().record_count, 5);
}

TEST_F(SpoolTest, NeverReusesTheSequenceNumbersOfATornTail) {
  std::set<uint64_t> used_numbers;
  for (const size_t size_bytes :
       {size_t{0}, size_t{7}, sizeof(SpoolHeader) + 1, sizeof(SpoolHeader) + kRecordSizeBytes - 1}) {
    const uint64_t sequence_number = append_letter('a').value();
    EXPECT_TRUE(used_numbers.insert(sequence_number).second);
    EXPECT_EQ(read_letters(), "a");
    simulate_kill();
    fs::resize_file(get_file_path(sequence_number), size_bytes);
    reopen_spool();
    EXPECT_EQ(spool_->get_statistics().record_count, 0);
  }
}

TEST_F(SpoolTest, CorruptionLosesOnlyTheAffectedRecords) {
  append_letters("abcdefghi");
  simulate_kill();
  overwrite_bytes(path_ / "state", 9, "corrupt");
  overwrite_bytes(get_file_path(0), sizeof(SpoolHeader) + offsetof(SpoolRecordHeader, payload_size_bytes),
                  "corrupt");
  overwrite_bytes(get_file_path(3), sizeof(SpoolHeader) + 2 * kRecordSizeBytes - 1, "!");
  fs::resize_file(get_file_path(6), fs::file_size(get_file_path(6)) - 1);
  reopen_spool();
  EXPECT_EQ(read_letters(), "?bcd?fgh");
}

TEST_F(SpoolTest, ReadsBeyondTornFilesThatAreNotTheLast) {
  append_letters("abcdefghi");
  simulate_kill();
  fs::resize_file(get_file_path(0), fs::file_size(get_file_path(0)) - 1);
  fs::resize_file(get_file_path(3), 0);
  reopen_spool();
  EXPECT_EQ(read_letters(), "ab????ghi");
  EXPECT_EQ(read_letters(2), "????ghi");
}

TEST_F(SpoolTest, OlderCopyReusesNoSequenceNumber) {
  append_letters("a");
  const fs::path copy_path = directory_.path() / "older";
  fs::copy(path_, copy_path);
  reopen_spool();
  const uint64_t used_number = append_letter('b').value();
  path_ = copy_path;
  reopen_spool();
  EXPECT_GT(append_letter('c').value(), used_number);
  EXPECT_EQ(read_letters(), "ac");
}

TEST_F(SpoolTest, OpensRangesThatStartAtMultiplesOfTwoToThe40) {
  spool_.reset();
  fs::create_directory(path_);
  for (uint64_t index = 0; index < 3; ++index) {
    const SpoolHeader header = add_checksum({.identity = 7, .range_start = index << 40});
    const std::string payload(kPayloadSizeBytes, static_cast<char>('a' + index));
    const SpoolRecord record{header.range_start, SpoolRecordKind::kPosition, static_cast<double>(payload[0]),
                             to_bytes(payload)};
    std::ofstream(path_ / "state") << to_string_view(encode_value(header));
    std::ofstream(get_file_path(header.range_start))
        << to_string_view(encode_value(header))
        << to_string_view(encode_value(make_record_header(record, header.identity))) << payload;
  }
  reopen_spool();
  append_letters("d");
  EXPECT_EQ(read_letters(), "abcd");
}

TEST_F(SpoolTest, RefusesAnotherVersionAndKeepsItsFiles) {
  append_letters("a");
  simulate_kill();
  overwrite_bytes(path_ / "state", 0, to_string_view(encode_value(add_checksum({.version = 2}))));
  EXPECT_THAT(Spool::open(path_), HasError(ErrorCode::kFailedPrecondition, "version 2"));
  EXPECT_TRUE(fs::exists(get_file_path(0)));
}

TEST_F(SpoolTest, RefusesASecondOpening) {
  EXPECT_THAT(Spool::open(path_), HasErrorCode(ErrorCode::kUnavailable));
}

TEST_F(SpoolTest, EmptySpoolDeletesItsDirectory) {
  const uint64_t identity = spool_->get_identity();
  append_letters("abcd");
  spool_->release_records(4);
  EXPECT_EQ(spool_->get_statistics().size_bytes, 0);
  spool_.reset();
  EXPECT_FALSE(fs::exists(path_));
  reopen_spool();
  EXPECT_NE(spool_->get_identity(), identity);
}

TEST_F(SpoolTest, FullSpoolBlocksAndRaisesAnAlarmUntilARelease) {
  options_.maximum_size_bytes = 2 * kRecordSizeBytes;
  reopen_spool();
  append_letters("ab");
  EXPECT_THAT(append_letter('c', 1ms), HasError(ErrorCode::kResourceExhausted, "is full"));
  EXPECT_THAT(spool_->get_statistics().alarm, testing::HasSubstr("is full"));
  auto append = std::async(std::launch::async, [this] { return append_letter('d', kTestTimeout); });
  spool_->release_records(1);
  EXPECT_OK(append.get());
  EXPECT_EQ(read_letters(), "bd");
  EXPECT_EQ(spool_->get_statistics().alarm, "");
}

TEST_F(SpoolTest, RecordsKeepFlowingWhenOtherDataFillsTheDisk) {
  options_.reserved_disk_bytes = UINT64_MAX;
  reopen_spool();
  append_letters("abc");
  EXPECT_THAT(append_letter('d'), HasErrorCode(ErrorCode::kResourceExhausted));
  spool_->release_records(3);
  append_letters("e");
  EXPECT_EQ(read_letters(), "e");
}

TEST_F(SpoolTest, SyncsAnUnreleasedRecordAndReportsItsCapacity) {
  append_letters("a");
  const auto is_maintained = [this] {
    const SpoolStatistics statistics = spool_->get_statistics();
    return statistics.synced_sequence_number == 1 && statistics.get_capacity_seconds() > 0;
  };
  for (const TimePoint deadline = Clock::now() + kTestTimeout; !is_maintained() && Clock::now() < deadline;)
    std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(is_maintained());
}

TEST_F(SpoolTest, ConcurrentReaderSeesEveryRecordOnce) {
  constexpr uint64_t kRecordCount = 2000;
  const auto append_half = [this] { append_letters(std::string(kRecordCount / 2, 'a')); };
  const std::jthread first_writer(append_half);
  const std::jthread second_writer(append_half);
  uint64_t visited_count = 0;
  const auto check_order = [&](const SpoolRecord& record) {
    EXPECT_EQ(record.sequence_number, visited_count++);
    return Status();
  };
  for (uint64_t next = 0; next < kRecordCount; spool_->release_records(next))
    next = spool_->read_records(next, kTestTimeout, check_order).value();
  EXPECT_EQ(visited_count, kRecordCount);
}

}  // namespace
}  // namespace lockstep::ptycho
