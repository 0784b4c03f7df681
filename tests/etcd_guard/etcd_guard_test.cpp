#include "common/checksum.h"
#include "common/file.h"
#include "etcd_guard/write_ahead_log.h"
#include "proto/etcd_guard.pb.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace lockstep::etcd_guard {
namespace {

using Members = std::vector<std::optional<MemberStatus>>;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr MemberStatus kRunning{.state = MemberState::kServing};
constexpr MemberStatus kEmpty{};
constexpr MemberStatus kNew{.is_bootstrapping = true};

MemberStatus make_waiting(uint64_t term, uint64_t index) { return {.position = {term, index}}; }

std::vector<size_t> list_permitted_members(const Members& members) {
  std::vector<size_t> indices;
  for (size_t index = 0; index < members.size(); ++index) {
    const bool is_waiting = members[index] && members[index]->state == MemberState::kWaiting;
    if (is_waiting && check_start_without_quorum(members, index).ok()) indices.push_back(index);
  }
  return indices;
}

TEST(StartPolicyTest, PermitsOnlyTheHighestWaitingLog) {
  EXPECT_THAT(list_permitted_members({make_waiting(2, 90), make_waiting(3, 50), kEmpty}), ElementsAre(1));
  EXPECT_THAT(list_permitted_members({kRunning, make_waiting(3, 50), make_waiting(3, 51)}), ElementsAre(2));
  EXPECT_THAT(list_permitted_members({kRunning, make_waiting(3, 50), make_waiting(3, 50)}), ElementsAre(1));
}

TEST(StartPolicyTest, WaitsForEveryMember) {
  EXPECT_THAT(list_permitted_members({kRunning, make_waiting(3, 50), std::nullopt}), IsEmpty());
}

TEST(StartPolicyTest, ThirdAndEmptyMembersWaitForAQuorum) {
  EXPECT_THAT(list_permitted_members({kRunning, kRunning, make_waiting(3, 50)}), IsEmpty());
  EXPECT_THAT(list_permitted_members({kRunning, kEmpty, kEmpty}), IsEmpty());
  EXPECT_THAT(list_permitted_members({kEmpty, kEmpty, kEmpty}), IsEmpty());
}

TEST(StartPolicyTest, BootstrapsOnlyIfEveryMemberIsNew) {
  EXPECT_THAT(list_permitted_members({kNew, kNew, kNew}), ElementsAre(0, 1, 2));
  EXPECT_THAT(list_permitted_members({kNew, kNew, make_waiting(2, 9)}), ElementsAre(2));
}

class WriteAheadLogTest : public testing::Test {
 protected:
  void append_entry(uint64_t term, uint64_t index) {
    proto::WalEntry entry;
    entry.set_term(term);
    entry.set_index(index);
    proto::WalRecord record;
    record.set_type(2);
    record.set_data(entry.SerializeAsString());
    record.set_crc(crc32c_ = compute_crc32c(to_bytes(record.data()), crc32c_));
    const uint64_t padding_bytes = -record.ByteSizeLong() % 8;
    const uint64_t header = record.ByteSizeLong() | (0x80 | padding_bytes) << 56;
    log_.append(reinterpret_cast<const char*>(&header), sizeof(header));
    log_.append(record.SerializeAsString()).append(padding_bytes, '\0');
  }

  LogPosition read_position() {
    create_directories(directory_.path() / "member/wal");
    EXPECT_OK(write_file_atomically(directory_.path() / "member/wal/0-0.wal", log_ + std::string(64, '\0')));
    return *read_log_position(directory_.path());
  }

  TemporaryDirectory directory_;
  std::string log_;
  uint32_t crc32c_ = 0;
};

TEST_F(WriteAheadLogTest, IsEmptyWithoutALog) {
  EXPECT_TRUE(read_log_position(directory_.path())->is_empty());
}

TEST_F(WriteAheadLogTest, LaterEntryTruncatesEarlierOnes) {
  append_entry(2, 7);
  append_entry(2, 8);
  append_entry(3, 7);
  EXPECT_EQ(read_position(), (LogPosition{3, 7}));
}

TEST_F(WriteAheadLogTest, IgnoresAnEntryWithAWrongChecksum) {
  append_entry(2, 7);
  append_entry(2, 8);
  ++log_[log_.find_last_not_of('\0')];
  EXPECT_EQ(read_position(), (LogPosition{2, 7}));
}

}  // namespace
}  // namespace lockstep::etcd_guard
