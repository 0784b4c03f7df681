#include "common/checksum.h"
#include "common/file.h"
#include "common/memory_mapping.h"
#include "common/record_format.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace lockstep {
namespace {

TEST(ChecksumTest, MatchesStandardCheckValue) {
  EXPECT_EQ(compute_crc32c(to_bytes("123456789")), 0xE3069283);
  EXPECT_EQ(compute_crc32c(to_bytes("6789"), compute_crc32c(to_bytes("12345"))), 0xE3069283);
}

TEST(FileTest, ReplacesContentAndEnforcesSizeLimit) {
  const TemporaryDirectory directory;
  const auto path = directory.path() / "file";
  EXPECT_THAT(read_file(path, 10), HasError(ErrorCode::kNotFound, path.native()));
  ASSERT_OK(write_file_atomically(path, "old"));
  ASSERT_OK(write_file_atomically(path, "newer"));
  EXPECT_EQ(*read_file(path, 5), "newer");
  EXPECT_THAT(read_file(path, 4), HasErrorCode(ErrorCode::kResourceExhausted));
}

TEST(MemoryMappingTest, MappingsOfOneFileShareWrites) {
  const FileDescriptor file = *create_memory_file("test", 100);
  const MemoryMapping writer = *MemoryMapping::map_file(file.get(), MemoryMapping::Access::kReadWrite);
  const MemoryMapping reader = *MemoryMapping::map_file(file.get(), MemoryMapping::Access::kReadOnly);
  writer.bytes()[99] = std::byte{7};
  EXPECT_EQ(reader.bytes().back(), std::byte{7});
}

TEST(RecordFormatTest, RejectsTruncatedRecord) {
  std::string section;
  append_record(section, to_bytes("first"));
  append_record(section, to_bytes("second"));
  ByteSpan remaining = to_bytes(section).first(section.size() - 1);
  EXPECT_EQ(to_string_view(*pop_record(remaining)), "first");
  EXPECT_THAT(pop_record(remaining), HasErrorCode(ErrorCode::kDataLoss));
}

}  // namespace
}  // namespace lockstep
