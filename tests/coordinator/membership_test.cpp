#include "coordinator/scripted_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

double count_worker_losses(ScriptedCluster& cluster) {
  proto::ClientRequest request;
  request.mutable_get_cluster();
  return cluster.execute_request(request)->cluster().metrics().at("lockstep_worker_losses_total");
}

void set_silent(ScriptedCluster& cluster, uint32_t worker_count, bool is_silent) {
  for (uint32_t worker_id = 1; worker_id <= worker_count; ++worker_id)
    cluster.get_worker(worker_id).is_silent = is_silent;
}

TEST(MembershipTest, ExtendsTimeoutWhenManyWorkersAreSilent) {
  ScriptedCluster cluster(20);
  set_silent(cluster, 10, true);
  cluster.advance_time(5s);
  set_silent(cluster, 9, false);
  cluster.advance_time(2s);
  EXPECT_EQ(count_worker_losses(cluster), 0);
  cluster.advance_time(2s);
  EXPECT_EQ(count_worker_losses(cluster), 1);
}

TEST(MembershipTest, NewLeaderLosesNoWorkerWhileRegistrationsKeepArriving) {
  ScriptedCluster cluster(30);
  set_silent(cluster, 30, true);
  ASSERT_OK(cluster.fail_over());
  for (uint32_t worker_id = 1; worker_id <= 20; ++worker_id) {
    cluster.connect_worker(worker_id);
    cluster.advance_time(1s);
  }
  EXPECT_EQ(count_worker_losses(cluster), 0);
  cluster.advance_time(1s);
  EXPECT_EQ(count_worker_losses(cluster), 10);
}

TEST(MembershipTest, LosesHundredsOfWorkersInConsecutiveTicks) {
  ScriptedCluster cluster(600);
  set_silent(cluster, 250, true);
  cluster.advance_time(2500ms);
  EXPECT_EQ(count_worker_losses(cluster), 100);
  cluster.advance_time(200ms);
  EXPECT_EQ(count_worker_losses(cluster), 250);
}

TEST(MembershipTest, LosesAFailedRackAfterTheWorkerTimeout) {
  ScriptedCluster cluster(40);
  set_silent(cluster, 8, true);
  cluster.advance_time(2750ms);
  EXPECT_EQ(count_worker_losses(cluster), 8);
}

TEST(MembershipTest, ExtendsTimeoutWhenSomeOfTheSilentWorkersReturn) {
  ScriptedCluster cluster(40);
  set_silent(cluster, 10, true);
  cluster.advance_time(2s);
  set_silent(cluster, 1, false);
  cluster.advance_time(5s);
  EXPECT_EQ(count_worker_losses(cluster), 0);
}

TEST(MembershipTest, NewLeaderConfirmsNoSilenceWithoutARoundTripOfThePeer) {
  ScriptedCluster cluster(3);
  ASSERT_OK(cluster.fail_over());
  proto::WorkerEvent event;
  proto::LinkReport& link = *event.mutable_heartbeat()->mutable_report()->add_links();
  *link.mutable_peer() = ScriptedCluster::get_address(2);
  link.set_state(proto::LINK_STATE_SILENT);
  link.set_unanswered_seconds(6);
  cluster.send_event(1, event);
  EXPECT_EQ(cluster.get_worker(1).confirmed_link_count, 0);

  proto::WorkerEvent peer_event;
  peer_event.mutable_heartbeat()->set_leader_seconds(1e9);  // The start of the cluster.
  cluster.send_event(2, peer_event);
  cluster.send_event(1, event);
  EXPECT_EQ(cluster.get_worker(1).confirmed_link_count, 1);
}

TEST(MembershipTest, LeaderThatWasCutOffLetsWorkersReconnect) {
  ScriptedCluster cluster(3);
  set_silent(cluster, 3, true);
  cluster.advance_time(3500ms);
  set_silent(cluster, 3, false);
  cluster.disconnect_worker(1);
  cluster.advance_time(1s);
  cluster.connect_worker(1);
  cluster.advance_time(10s);
  EXPECT_EQ(count_worker_losses(cluster), 0);
}

TEST(MembershipTest, LeaderThatHearsNoWorkerResigns) {
  ScriptedCluster cluster(3);
  set_silent(cluster, 3, true);
  cluster.advance_time(3500ms);
  EXPECT_OK(cluster.get_stop_reason());
  cluster.advance_time(600ms);
  EXPECT_THAT(cluster.get_stop_reason(), HasErrorCode(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace lockstep
