// Blocks that no manifest names are repaired while an attempt or a client still needs them.
#include "storage/loopback_cluster.h"
#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

class UnpublishedBlockTest : public testing::Test {
 protected:
  void expect_repair(const proto::BlockRef& block) {
    const uint32_t holder_id = block.worker_ids(0);
    cluster_.stop_worker(holder_id);
    std::filesystem::remove_all(cluster_.get_directory(holder_id));
    cluster_.start_worker(holder_id);
    EXPECT_TRUE(wait_until([&] { return cluster_.get_metric("replicas") == 3; }));
  }

  LoopbackCluster cluster_{3};
  const std::string content_ = generate_content(1000);
};

TEST_F(UnpublishedBlockTest, BlockOfARunningAttemptIsRepaired) {
  expect_repair(
      cluster_.write_block(1, {.writer_id = 7, .ranges = {to_bytes(content_)}, .replication_factor = 3})
          .value());
}

TEST_F(UnpublishedBlockTest, UploadedBlockIsRepaired) {
  const std::unique_ptr<StorageClient> client = cluster_.create_client();
  const UploadedBlock upload = client->upload_block(to_bytes(content_), {}).value();
  expect_repair(upload.block);
}

}  // namespace
}  // namespace lockstep::storage
