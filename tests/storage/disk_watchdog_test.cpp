#include "storage/loopback_cluster.h"
#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

TEST(DiskWatchdogTest, ReplicasOnAHungDiskCountAgainOnlyAfterTheirVerification) {
  LoopbackCluster cluster(3);
  cluster.stop_worker(1);
  cluster.start_worker(1, /*disk_probe_interval=*/std::chrono::milliseconds(250));
  const std::string content = generate_content(1000);
  proto::Manifest manifest;
  *manifest.add_parts()->mutable_block() =
      cluster.write_block(2, {.writer_id = 7, .ranges = {to_bytes(content)}, .replication_factor = 3})
          .value();
  cluster.use_catalog([&](StorageCatalog& catalog) { catalog.retain_manifest(manifest, {3}); });
  {
    const std::promise<void> hang = cluster.hang_disk(1);
    ASSERT_TRUE(wait_until([&] {
      return cluster.get_metric("failed_disks") == 1 && cluster.get_metric("underreplicated_blocks") == 1;
    }));
  }
  EXPECT_TRUE(wait_until([&] {
    return cluster.get_metric("underreplicated_blocks") == 0 && cluster.get_metric("copies_total") > 0;
  }));
}

TEST(DiskWatchdogTest, OperationThatWaitsForAHungDiskFails) {
  LoopbackCluster cluster(3);
  cluster.stop_worker(1);
  cluster.start_worker(1, /*disk_probe_interval=*/std::chrono::milliseconds(250));
  const std::string content = generate_content(1000);
  const std::promise<void> hang = cluster.hang_disk(1);
  EXPECT_THAT(
      cluster.write_block(1, {.writer_id = 7, .ranges = {to_bytes(content)}, .replication_factor = 0}),
      HasError(ErrorCode::kUnavailable, "the disk of worker 1 hangs"));
}

}  // namespace
}  // namespace lockstep::storage
