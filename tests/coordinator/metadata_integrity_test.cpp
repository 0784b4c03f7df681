// A leader does not act on records that were corrupted or lost in the metadata store.
#include <gtest/gtest-spi.h>

#include "coordinator/scripted_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

class MetadataIntegrityTest : public testing::Test {
 protected:
  void run_job() {
    proto::JobSpec spec = make_job({{.process_count = 1}});
    spec.mutable_stages(0)->set_saved_name("result");
    ASSERT_OK(cluster_.submit_job(spec));
    cluster_.finish_task(cluster_.list_tasks(0).at(0), {{0, "output"}});
  }

  ScriptedCluster cluster_;
};

TEST_F(MetadataIntegrityTest, NewLeaderRefusesEveryChangedValueAndKey) {
  run_job();
  const MemoryDatabase intact_database = cluster_.get_database();
  for (const char* prefix : {"storage/", "coordinator/ended_jobs/", "coordinator/sequence"}) {
    const MetadataSnapshot snapshot = intact_database.read_prefix(prefix);
    ASSERT_FALSE(snapshot.entries.empty());
    for (const MetadataEntry& entry : snapshot.entries) {
      MetadataEntry corrupt_entry = entry;
      corrupt_entry.key.back() ^= 1;
      corrupt_entry.value.back() ^= 1;
      for (const Transaction& corruption :
           {Transaction{.puts = {{entry.key, corrupt_entry.value}}},
            Transaction{.puts = {{corrupt_entry.key, entry.value}}, .deletes = {{entry.key}}},
            Transaction{.deletes = {{entry.key}}}}) {
        cluster_.get_database() = intact_database;
        cluster_.get_database().execute_transaction(corruption);
        ASSERT_THAT(cluster_.fail_over(), HasErrorCode(ErrorCode::kDataLoss)) << entry.key;
      }
    }
  }
  cluster_.get_database() = intact_database;
  EXPECT_OK(cluster_.fail_over());
}

TEST_F(MetadataIntegrityTest, RecoveryIgnoresACorruptWitnessesRecord) {
  cluster_.get_database().execute_transaction(
      {.puts = {{"coordinator/witnesses", "corrupt"}, {"recovery/request", "1"}}});
  ASSERT_OK(cluster_.fail_over());
  EXPECT_OK(cluster_.fail_over());
}

TEST(MissingWitnessesRecordTest, WitnessesAreAwaitedAfterAllWorkersWereLost) {
  ScriptedCluster cluster(/*worker_count=*/3);
  cluster.get_database().execute_transaction({.deletes = {{"coordinator/witnesses"}}});
  for (uint32_t worker_id = 1; worker_id <= 3; ++worker_id) cluster.get_worker(worker_id).is_silent = true;
  ASSERT_OK(cluster.fail_over());
  cluster.advance_time(1min);
  ASSERT_OK(cluster.fail_over());
  proto::ClientRequest request;
  request.mutable_get_cluster();
  EXPECT_EQ(cluster.execute_request(request)->cluster().metrics().at("lockstep_storage_deletion_suspended"),
            1);
}

TEST_F(MetadataIntegrityTest, IdleLeaderNoticesARollback) {
  const MemoryDatabase old_database = cluster_.get_database();
  run_job();
  cluster_.advance_time(20s);
  cluster_.get_database() = old_database;
  cluster_.advance_time(3s);
  EXPECT_FALSE(cluster_.get_stop_reason().ok());
}

// An expected failure: acknowledgements do not wait until a witness has stored their position.
TEST_F(MetadataIntegrityTest, RollbackIsNoticedIfAllWitnessesLoseTheirUnsyncedPositions) {
  const MemoryDatabase old_database = cluster_.get_database();
  std::map<uint32_t, proto::WritePosition> synced_positions;
  for (uint32_t worker_id = 1; worker_id <= 4; ++worker_id)
    synced_positions[worker_id] = cluster_.get_worker(worker_id).write_position;
  ASSERT_OK(cluster_.submit_job(make_job({{.process_count = 1}})));
  cluster_.get_database() = old_database;
  for (const auto& [worker_id, position] : synced_positions)
    cluster_.get_worker(worker_id) = {.incarnation = 2, .write_position = position};
  const bool is_noticed = !cluster_.fail_over().ok() || !cluster_.get_stop_reason().ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_noticed), "is_noticed");
}

}  // namespace
}  // namespace lockstep
