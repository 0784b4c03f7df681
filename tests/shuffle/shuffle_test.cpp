#include "lockstep/shuffle.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <random>

#include "support/status_matchers.h"

namespace {

bool corrupts_next_write = false;

}  // namespace

/// Replaces the C library's function, to act as a disk that flips a bit of a spill file.
extern "C" ssize_t write(int descriptor, const void* buffer, size_t size_bytes) {
  std::string bytes(static_cast<const char*>(buffer), size_bytes);
  if (std::exchange(corrupts_next_write, false)) bytes.back() ^= 1;
  return syscall(SYS_write, descriptor, bytes.data(), size_bytes);
}

namespace lockstep {
namespace {

using Groups = std::map<std::string, std::vector<std::string>>;

class Partition final : public RecordReader {
 public:
  Result<std::optional<ByteSpan>> read_next() override {
    if (next_index_ == records.size()) return std::nullopt;
    return to_bytes(records[next_index_++]);
  }

  std::vector<std::string> records;

 private:
  size_t next_index_ = 0;
};

class MemoryStage final : public StageContext {
 public:
  JobId job_id() const override { return {1}; }
  uint32_t attempt_number() const override { return 1; }
  std::string_view parameters() const override { return {}; }
  size_t input_count() const override { return 0; }
  uint32_t output_partition_count() const override { return partitions.size(); }
  std::unique_ptr<RecordReader> open_input(size_t) override { return nullptr; }
  Status write_record(ByteSpan record) override { return write_record(0, record); }
  Status write_record(uint32_t partition_index, ByteSpan record) override {
    partitions.at(partition_index).records.emplace_back(to_string_view(record));
    return {};
  }
  void report_progress(const Progress&) override {}
  Status publish_preview(std::string_view, uint32_t, uint32_t, std::span<const uint8_t>) override {
    return {};
  }

  std::vector<Partition> partitions{3};
};

void concatenate(std::string& accumulator, std::string_view value) { accumulator += value; }

class ShuffleTest : public testing::TestWithParam<size_t> {
 protected:
  // Half of the pairs have the empty key; the other keys share their first eight bytes.
  Status write_skewed_pairs(const Combiner& combiner) {
    const auto produce = [this](PairWriter& writer) -> Status {
      std::mt19937 random(1);
      for (int index = 0; index < 4000; ++index) {
        const std::string key = random() % 2 == 0 ? "" : fmt::format("long-key-{}", random() % 100);
        LOCKSTEP_RETURN_IF_ERROR(writer.write_pair(key, expected_[key].emplace_back(std::to_string(index))));
      }
      return {};
    };
    return PairWriter::write_pairs(stage_, combiner, produce, GetParam());
  }

  MemoryStage stage_;
  Groups expected_;
};

TEST_P(ShuffleTest, GroupsValuesInInputOrder) {
  ASSERT_OK(write_skewed_pairs(nullptr));
  Groups actual;
  for (Partition& partition : stage_.partitions) {
    EXPECT_FALSE(partition.records.empty());
    RecordReader* const inputs[] = {&partition};
    const auto groups = *GroupReader::group_pairs(inputs, GetParam());
    while (const auto key = groups->read_next_key())
      EXPECT_TRUE(actual.emplace(*key, *groups->read_all()).second);
  }
  EXPECT_EQ(actual, expected_);
}

TEST_P(ShuffleTest, CombinesOnBothSides) {
  ASSERT_OK(write_skewed_pairs(concatenate));
  size_t record_count = 0;
  for (Partition& partition : stage_.partitions) {
    record_count += partition.records.size();
    const auto check_pair = [this](std::string_view key, std::string_view value) {
      std::string expected_value;
      for (const std::string& term : expected_.at(std::string(key))) expected_value += term;
      EXPECT_EQ(value, expected_value);
      expected_.erase(std::string(key));
      return Status();
    };
    ASSERT_OK(reduce_pairs(partition, concatenate, check_pair, GetParam()));
  }
  EXPECT_TRUE(expected_.empty());
  EXPECT_LT(record_count, 2500);
}

INSTANTIATE_TEST_SUITE_P(MemoryLimits, ShuffleTest, testing::Values(2000, kDefaultShuffleMemoryBytes));

TEST(GroupReaderTest, RejectsRecordsThatAreNotPairs) {
  Partition partition;
  partition.records = {"plain record"};
  RecordReader* const inputs[] = {&partition};
  EXPECT_THAT(GroupReader::group_pairs(inputs), HasError(ErrorCode::kInvalidArgument, "PairWriter"));
}

TEST(SpillFileTest, CorruptionIsReportedWhetherValuesAreReadOrSkipped) {
  constexpr size_t kMemoryLimitBytes = 4'000'000;
  for (const bool reads_values : {true, false}) {
    MemoryStage stage;
    stage.partitions = std::vector<Partition>(1);
    ASSERT_OK(PairWriter::write_pairs(stage, nullptr, [](PairWriter& writer) -> Status {
      for (int count = 0; count < 30; ++count)
        LOCKSTEP_RETURN_IF_ERROR(writer.write_pair("key", std::string(100'000, 'a')));
      return {};
    }));
    RecordReader* const inputs[] = {stage.partitions.data()};
    corrupts_next_write = true;
    const auto groups = *GroupReader::group_pairs(inputs, kMemoryLimitBytes);
    ASSERT_FALSE(corrupts_next_write);
    ASSERT_EQ(groups->read_next_key(), "key");
    if (reads_values) {
      EXPECT_THAT(groups->read_all().status(), HasError(ErrorCode::kDataLoss, "spill file"));
    }
    EXPECT_THROW(groups->read_next_key(), std::runtime_error);
  }
}

}  // namespace
}  // namespace lockstep
