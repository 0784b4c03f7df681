#include <gmock/gmock.h>

#include "coordinator/scripted_cluster.h"
#include "proto/storage_control.pb.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using testing::Contains;

constexpr uint32_t kWorkerCount = 100;

/// A gang on all workers waits for the second of two tasks.
class ConnectionPreparerTest : public testing::Test {
 protected:
  ConnectionPreparerTest() {
    proto::JobSpec spec = make_job({{.process_count = 2, .output_partition_count = 1},
                                    {.kind = proto::STAGE_KIND_GANG,
                                     .process_count = kWorkerCount,
                                     .input_stages = {0},
                                     .is_output = true}});
    spec.mutable_stages(1)->set_reserves_slots(true);
    EXPECT_TRUE(cluster_.submit_job(spec).ok());
    cluster_.finish_task(cluster_.list_tasks(0).at(0), {{0, "input"}});
  }

  /// Returns the peers that the worker was told to contact since the previous call.
  std::vector<uint32_t> take_expected_peers(uint32_t worker_id) {
    std::vector<uint32_t> peer_ids;
    for (const proto::Command& command : std::exchange(cluster_.get_worker(worker_id).commands, {})) {
      storage::wire::WorkerStorageCommand body;
      EXPECT_TRUE(body.ParseFromString(command.storage().body()));
      for (const proto::WorkerAddress& peer : body.expected_peers()) peer_ids.push_back(peer.worker_id());
    }
    return peer_ids;
  }

  bool holds_input(uint32_t worker_id) { return !cluster_.get_worker(worker_id).blocks.empty(); }

  ScriptedCluster cluster_{kWorkerCount, 1};
};

TEST_F(ConnectionPreparerTest, ConnectsEachWorkerOnceToAHolderAndToItsCollectivePeers) {
  cluster_.advance_time(5s);
  for (uint32_t worker_id = 1; worker_id <= kWorkerCount; ++worker_id) {
    const std::vector<uint32_t> peer_ids = take_expected_peers(worker_id);
    EXPECT_TRUE(holds_input(worker_id) ||
                std::ranges::any_of(peer_ids, [&](uint32_t peer_id) { return holds_input(peer_id); }));
    for (const uint32_t offset : {1, 9, 10, 90})
      EXPECT_THAT(peer_ids, Contains((worker_id - 1 + offset) % kWorkerCount + 1).Times(1));
    EXPECT_LE(peer_ids.size(), 19);
  }
}

TEST_F(ConnectionPreparerTest, LimitsTheNewConnectionsOfOneStep) {
  cluster_.advance_time(600ms);
  std::map<uint32_t, int> incoming_counts;
  for (uint32_t worker_id = 1; worker_id <= kWorkerCount; ++worker_id) {
    const std::vector<uint32_t> peer_ids = take_expected_peers(worker_id);
    EXPECT_THAT(peer_ids.size(), testing::AnyOf(4, 5));
    for (const uint32_t peer_id : peer_ids) EXPECT_LE(++incoming_counts[peer_id], 32);
  }
}

TEST_F(ConnectionPreparerTest, RenewsConnectionsUntilTheGangStarts) {
  cluster_.advance_time(5s);
  const std::vector<uint32_t> peer_ids = take_expected_peers(55);
  cluster_.advance_time(12s);
  EXPECT_THAT(take_expected_peers(55), testing::UnorderedElementsAreArray(peer_ids));
  cluster_.finish_task(cluster_.list_tasks(0).at(0), {{0, "input"}});
  cluster_.pass_start_fence(cluster_.find_gang().value());
  cluster_.advance_time(13s);
  EXPECT_THAT(take_expected_peers(55), testing::IsEmpty());
}

}  // namespace
}  // namespace lockstep
