#include "worker/server/part_writer.h"

#include "support/status_matchers.h"
#include "worker/server/fake_storage_service.h"

namespace lockstep {
namespace {

using testing::ElementsAre;

Result<MappedWrite> map_section(uint64_t key, const std::string& content, uint64_t declared_size_bytes) {
  const FileDescriptor file = create_memory_file("test").value();
  LOCKSTEP_RETURN_IF_ERROR(write_all(file.get(), to_bytes(content)));
  proto::Write write;
  write.add_sections()->set_key(key);
  write.mutable_sections(0)->set_size_bytes(declared_size_bytes);
  return MappedWrite::map_write(write, {&file, 1});
}

class PartWriterTest : public testing::Test {
 protected:
  void add_section(uint32_t process_index, uint64_t key, const std::string& content) {
    writer_.add_write(process_index, map_section(key, content, content.size()).value(),
                      [this] { ++accepted_count_; });
  }

  const std::string large_content_ = std::string(size_t{4} << 20, 'x');
  EventLoop loop_;
  FakeStorageService storage_;
  int accepted_count_ = 0;
  std::optional<Result<std::vector<proto::Part>>> outcome_;
  PartWriter writer_{loop_, storage_, {.on_complete = [this](auto parts) { outcome_ = std::move(parts); }}};
};

TEST_F(PartWriterTest, MergesSmallWritesInProcessOrder) {
  add_section(2, 20, "c");
  add_section(0, 7, "a");
  add_section(0, 5, "b");
  EXPECT_EQ(accepted_count_, 3);
  writer_.finish_parts();
  ASSERT_EQ(storage_.writes.size(), 1);
  EXPECT_EQ(storage_.writes[0].content, "abc");
  storage_.writes[0].on_written(proto::BlockRef());
  EXPECT_THAT(outcome_.value()->at(0).section_keys(), ElementsAre(7, 5, 20));
}

TEST_F(PartWriterTest, KeepsProcessOrderAroundALargeWrite) {
  add_section(1, 2, large_content_);
  EXPECT_EQ(accepted_count_, 0);
  add_section(1, 3, "c");
  add_section(2, 4, "d");
  add_section(0, 1, "a");
  writer_.finish_parts();
  for (const FakeStorageService::Write& write : storage_.writes) {
    EXPECT_FALSE(outcome_);
    write.on_written(proto::BlockRef());
  }
  EXPECT_EQ(accepted_count_, 4);
  const std::vector<proto::Part>& parts = *outcome_.value();
  ASSERT_EQ(parts.size(), 3);
  EXPECT_THAT(parts[0].section_keys(), ElementsAre(1));
  EXPECT_THAT(parts[1].section_keys(), ElementsAre(2));
  EXPECT_THAT(parts[2].section_keys(), ElementsAre(3, 4));
}

TEST_F(PartWriterTest, ReportsAFailedBlockBeforeTheLastWrite) {
  add_section(0, 0, large_content_);
  storage_.writes.at(0).on_written(Status(ErrorCode::kResourceExhausted, "disk full"));
  EXPECT_THAT(outcome_.value(), HasErrorCode(ErrorCode::kResourceExhausted));
  EXPECT_EQ(accepted_count_, 0);
}

TEST(MappedWriteTest, RejectsASectionBeyondItsMemoryFile) {
  EXPECT_THAT(map_section(9, "abc", 4), HasError(ErrorCode::kInvalidArgument, "section 9"));
  EXPECT_THAT(MappedWrite::map_write({}, {}), HasErrorCode(ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace lockstep
