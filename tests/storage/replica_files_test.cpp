// The reuse of checkpoint files, through the BlockStore that decides when a file may be reused.
#include "common/checksum.h"
#include "storage/loopback_cluster.h"
#include "storage/memory_disk.h"
#include "storage/node/block_store.h"
#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr uint64_t kWriterId = 7;
constexpr size_t kBlockSizeBytes = 300;

class ReplicaFilesTest : public testing::Test {
 protected:
  ReplicaFilesTest() { restart_store(); }

  void restart_store() { store_.emplace(BlockStore::open(disk_, options_).value()); }
  std::vector<std::string> list_files() { return *disk_.list_files(); }
  void delete_block(uint64_t id) { store_->delete_replica({kWriterId, id}); }

  /// Sends `content` in two appends, of which the last is synced.
  Status write_content(BlockKey key, const std::string& content, bool is_checkpoint) {
    wire::Append request;
    *request.mutable_id() = to_block_id(key);
    request.set_checkpoint_size_bytes(is_checkpoint ? content.size() : 0);
    for (const size_t end_offset : {content.size() / 2, content.size()}) {
      const ByteSpan prefix = to_bytes(content).first(end_offset);
      request.set_crc32c(compute_crc32c(prefix));
      request.set_needs_sync(end_offset == content.size());
      PendingAppend append{request, prefix.subspan(request.offset())};
      store_->append_group({&append, 1});
      LOCKSTEP_RETURN_IF_ERROR(append.status);
      request.set_offset(end_offset);
    }
    return {};
  }

  Status write_block(uint64_t id, size_t size_bytes = kBlockSizeBytes) {
    return write_content({kWriterId, id}, generate_content(size_bytes, id), /*is_checkpoint=*/true);
  }

  Status copy_block(uint64_t id) {
    const BlockKey temporary_key{kTemporaryWriterId, 1};
    LOCKSTEP_RETURN_IF_ERROR(
        write_content(temporary_key, generate_content(kBlockSizeBytes, id), /*is_checkpoint=*/false));
    return store_->install_copy(temporary_key, {kWriterId, id}, 0);
  }

  Status verify_block(uint64_t id, size_t size_bytes = kBlockSizeBytes) {
    proto::BlockRef block;
    *block.mutable_id() = to_block_id({kWriterId, id});
    block.set_size_bytes(size_bytes);
    block.set_crc32c(compute_crc32c(to_bytes(generate_content(size_bytes, id))));
    return store_->verify_complete_replica(block);
  }

  MemoryDisk disk_;
  BlockStoreOptions options_;
  std::optional<BlockStore> store_;
};

TEST_F(ReplicaFilesTest, ReusedFileIsDurableAfterOneSync) {
  ASSERT_OK(write_block(1));
  const std::vector<std::string> names = list_files();
  delete_block(1);
  disk_.sync_count = 0;
  ASSERT_OK(write_block(2, 200));
  EXPECT_EQ(disk_.sync_count, 1);
  EXPECT_EQ(list_files(), names);
  EXPECT_THAT(store_->get_files().open_file({kWriterId, 1}, OpenMode::kRead),
              HasErrorCode(ErrorCode::kNotFound));
  disk_.drop_unsynced_writes();
  restart_store();
  EXPECT_OK(verify_block(2, 200));
}

TEST_F(ReplicaFilesTest, DoesNotReuseALiveFileOrOneOfAnotherSize) {
  ASSERT_OK(write_block(1));
  ASSERT_OK(write_block(2, 10'000));
  delete_block(2);
  ASSERT_OK(write_block(3));
  EXPECT_THAT(list_files(), SizeIs(3));
}

TEST_F(ReplicaFilesTest, DoesNotKeepAFileWhoseSyncFailed) {
  disk_.fails_syncs = true;
  EXPECT_THAT(write_block(1), HasError(ErrorCode::kInternal, "sync"));
  delete_block(1);
  EXPECT_THAT(list_files(), IsEmpty());
}

TEST_F(ReplicaFilesTest, RemovesASpareAtTheSecondCheck) {
  ASSERT_OK(write_block(1));
  delete_block(1);
  store_->get_files().remove_idle_spares();
  EXPECT_THAT(list_files(), SizeIs(1));
  store_->get_files().remove_idle_spares();
  EXPECT_THAT(list_files(), IsEmpty());
  EXPECT_EQ(store_->get_files().get_spare_size_bytes(), 0);
}

TEST_F(ReplicaFilesTest, RemovesSparesToStayWithinTheQuota) {
  options_.quota_bytes = 25'000;
  restart_store();
  ASSERT_OK(write_block(1, 10'000));
  delete_block(1);
  ASSERT_OK(write_block(2, 20'000));
  EXPECT_THAT(list_files(), SizeIs(1));
}

TEST_F(ReplicaFilesTest, RestartRemovesAFileWithACorruptHeader) {
  ASSERT_OK(write_block(1));
  disk_.get_content(list_files().at(0))[20] ^= 1;
  restart_store();
  EXPECT_THAT(store_->make_inventory().at(0).inventory().replicas(), IsEmpty());
  EXPECT_THAT(list_files(), IsEmpty());
}

TEST_F(ReplicaFilesTest, RestartRemovesAPartlyOverwrittenFileWhoseBlocksHaveOneCrc32c) {
  const auto write_self_checked_block = [&](uint64_t id) {
    std::string content = generate_content(kBlockSizeBytes, id);
    const uint32_t crc32c = compute_crc32c(to_bytes(content));
    content += to_string_view(std::as_bytes(std::span(&crc32c, 1)));
    EXPECT_OK(write_content({kWriterId, id}, content, /*is_checkpoint=*/true));
    return disk_.get_content(list_files().at(0));
  };
  for (const bool keeps_new_header : {true, false}) {
    const std::string old_file = write_self_checked_block(1);
    delete_block(1);
    const std::string new_file = write_self_checked_block(2);
    disk_.get_content(list_files().at(0)) =
        (keeps_new_header ? new_file : old_file).substr(0, kBlockHeaderSizeBytes) +
        (keeps_new_header ? old_file : new_file).substr(kBlockHeaderSizeBytes);
    restart_store();
    EXPECT_THAT(list_files(), IsEmpty());
  }
}

TEST_F(ReplicaFilesTest, BlockThatIsRepeatedAfterAFailedSyncSurvivesARestart) {
  disk_.fails_syncs = true;
  ASSERT_FALSE(write_block(1).ok());
  disk_.fails_syncs = false;
  ASSERT_OK(write_block(1));
  restart_store();
  EXPECT_OK(verify_block(1));
}

TEST_F(ReplicaFilesTest, KeepsAcknowledgedBlocksThroughRandomReuseAndPowerLosses) {
  std::mt19937_64 random_engine(1);
  std::set<uint64_t> acknowledged_ids;
  for (int step = 0; step < 3000; ++step) {
    // Few identifiers, so that a block is often stored again while a spare still has its header.
    const uint64_t id = random_engine() % 4;
    const uint64_t choice = random_engine() % 8;
    if (choice == 0) {
      ASSERT_OK(copy_block(id));
      acknowledged_ids.insert(id);
    } else if (acknowledged_ids.erase(id) > 0 || choice == 1) {
      delete_block(id);
    } else if (choice > 3) {
      ASSERT_OK(write_block(id));
      acknowledged_ids.insert(id);
    } else {
      disk_.fails_syncs = true;
      ASSERT_FALSE(write_block(id).ok());
      disk_.fails_syncs = false;
      if (choice == 2) disk_.tear_unsynced_writes(random_engine);
      restart_store();
      disk_.tear_unsynced_writes(random_engine);
      restart_store();
      for (const uint64_t acknowledged_id : acknowledged_ids)
        ASSERT_OK(verify_block(acknowledged_id)) << "step " << step;
    }
  }
}

TEST_F(ReplicaFilesTest, RestartRemovesAFileWhoseOtherContentHasTheSameCrcs) {
  // The product of both generator polynomials, in their reflected bit order, changes neither CRC.
  __extension__ using Polynomial = unsigned __int128;
  constexpr uint64_t kCrc32cPolynomial = 0x105ec76f1;
  constexpr Polynomial kCrc64Polynomial = (Polynomial{0xc96c5795d7870f42} << 1) | 1;
  Polynomial product = 0;
  for (int bit = 0; bit <= 32; ++bit) product ^= ((kCrc32cPolynomial >> bit) & 1) * (kCrc64Polynomial << bit);
  const std::string content(sizeof(product), '\0');
  const std::string other_content(to_string_view(std::as_bytes(std::span(&product, 1))));
  ASSERT_EQ(compute_crc32c(to_bytes(other_content)), compute_crc32c(to_bytes(content)));
  ASSERT_EQ(compute_crc64(to_bytes(other_content), 0), compute_crc64(to_bytes(content), 0));

  ASSERT_OK(write_content({kWriterId, 1}, content, /*is_checkpoint=*/true));
  disk_.get_content(list_files().at(0)).replace(kBlockHeaderSizeBytes, content.size(), other_content);
  restart_store();
  EXPECT_THAT(list_files(), IsEmpty());
}

TEST_F(ReplicaFilesTest, KeepsAPooledFileOfFormatVersion2OnlyIfItsHashMatches) {
  // As commit 9bbc7da wrote it.
  constexpr std::array<uint64_t, 8> kHeader{0x4c4f50504554534c, 0x98bc862f00000002, 0x0000000000000007,
                                            0x0000000000000001, 0x94d1c506b5300823, 0x000000000000000c,
                                            0x0000000000000000, 0x000000001916016b};
  const auto file = disk_.open_file("0000000000000001.pooled", OpenMode::kCreate).value();
  ASSERT_OK(file->write_range(0, std::as_bytes(std::span(kHeader))));
  ASSERT_OK(file->write_range(kBlockHeaderSizeBytes, to_bytes(std::string_view("a checkpoint"))));
  for (int count = 0; count < 2; ++count) {
    restart_store();
    proto::BlockRef block;
    *block.mutable_id() = to_block_id({kWriterId, 1});
    block.set_size_bytes(12);
    block.set_crc32c(compute_crc32c(to_bytes(std::string_view("a checkpoint"))));
    EXPECT_OK(store_->verify_complete_replica(block));
  }
  disk_.get_content(list_files().at(0)).back() = '?';
  restart_store();
  EXPECT_THAT(list_files(), IsEmpty());
}

TEST_F(ReplicaFilesTest, KeepsAPooledFileOfFormatVersion1) {
  const std::string content = generate_content(kBlockSizeBytes, 1);
  const auto file = disk_.open_file("0000000000000001.pooled", OpenMode::kCreate).value();
  ASSERT_OK(file->write_range(kBlockHeaderSizeBytes, to_bytes(content)));
  ASSERT_OK(write_block_header(*file, {kWriterId, 1},
                               {.written = {content.size(), compute_crc32c(to_bytes(content))},
                                .crc64 = compute_crc64(to_bytes(content), 0)}));
  for (int count = 0; count < 2; ++count) {
    restart_store();
    EXPECT_OK(verify_block(1));
  }
}

}  // namespace
}  // namespace lockstep::storage
