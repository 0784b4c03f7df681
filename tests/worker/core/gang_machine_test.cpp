#include "support/status_matchers.h"
#include "worker/core/failure.h"
#include "worker/core/in_memory_gang.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

KeyValues make_entries(const std::string& key, const std::string& value) {
  KeyValues entries;
  entries.Add()->set_key(key);
  entries[0].set_value(value);
  return entries;
}

proto::Checkpoint make_checkpoint(uint64_t round, uint64_t collective_hash = 5) {
  proto::Checkpoint checkpoint;
  checkpoint.set_round(round);
  checkpoint.set_collective_hash(collective_hash);
  checkpoint.set_expected_key_count(1);
  return checkpoint;
}

proto::CommitResult make_commit_result(uint64_t sequence_number, ErrorCode code = ErrorCode::kOk) {
  proto::CommitResult result;
  result.set_sequence_number(sequence_number);
  *result.mutable_error() = to_proto({code, ""});
  return result;
}

void store_one_part(GangMachine& node) {
  proto::Part part;
  part.add_section_keys(node.topology().node_index());
  node.handle_blocks_stored({part});
}

void enter_collective(RecordingGangHost& host, uint64_t hash, const std::string& description) {
  host.collectives.set_entered_count(1);
  proto::CollectiveCall& call = *host.collectives.add_recent_calls();
  call.set_sequence_number(1);
  call.set_running_hash(hash);
  call.set_description(description);
}

TEST(GangLaunchTest, EachNodeLaunchesOnceWhenTheTreeHasDeliveredAllNodes) {
  InMemoryGang gang(100, 3);
  const GangMachine& leaf = gang.nodes.back();
  EXPECT_EQ(leaf.topology().first_local_rank(), 297U);
  EXPECT_EQ(gang.hosts.back()->launch_count, 0);
  gang.deliver_messages();
  for (const RecordingGangHost* host : gang.hosts) EXPECT_EQ(host->launch_count, 1);
  EXPECT_EQ(leaf.topology().rank_count(), 300U);
  EXPECT_EQ(leaf.topology().first_local_rank(), 297U);
  EXPECT_EQ(leaf.launch().nodes(41).address().host(), "host-42");
}

TEST(FirstContactTest, TimeoutIsLongerWithoutTheLeadersConfirmation) {
  for (const auto& [node_count, tolerated_delay] : {std::pair(3, 2000ms), std::pair(400, 7750ms)}) {
    InMemoryGang gang(node_count, 1);
    gang.has_leader = node_count == 3;
    gang.cut_links = {{0, 1}, {1, 0}};
    gang.advance_time(tolerated_delay);
    EXPECT_FALSE(gang.find_first_failure());
    gang.advance_time(kProbeInterval);
    EXPECT_EQ(gang.find_first_failure().value().suspect_worker_id(), 2);
  }
}

TEST(FirstContactTest, ToleratesASlowConnectionWhileProbesAreAnswered) {
  InMemoryGang gang(2, 1);
  gang.stalled_links = {{0, 1}, {1, 0}};
  gang.advance_time(7750ms);
  EXPECT_FALSE(gang.find_first_failure());
}

class GangSizeTest : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(NodeCounts, GangSizeTest, testing::Values(1, 2, 10, 83));

TEST_P(GangSizeTest, StartsNoRankUntilEveryNodeHasLaunched) {
  InMemoryGang gang(GetParam(), 2);
  for (uint32_t index = 0; index + 1 < GetParam(); ++index)
    gang.nodes[index].handle_ranks_launched({}, {{"program", 1}});
  gang.advance_time(10s);
  for (const RecordingGangHost* host : gang.hosts) EXPECT_FALSE(host->data);
  gang.nodes.back().handle_ranks_launched({}, {{"program", 3}});
  gang.deliver_messages();
  for (const RecordingGangHost* host : gang.hosts) EXPECT_EQ(host->data.value().restored_round(), 40);
  EXPECT_EQ(gang.events.back().gang_wired_up().phase_seconds().at("program"), 3);
}

TEST_P(GangSizeTest, FencePublishesEntriesOnEveryNodeWhenTheLastRankEnters) {
  InMemoryGang gang(GetParam(), 2);
  gang.launch_all_ranks();
  for (uint32_t index = 0; index < GetParam(); ++index) {
    gang.nodes[index].handle_fence(0, make_entries("shared", std::to_string(index)));
    gang.deliver_messages();
    EXPECT_FALSE(gang.nodes[0].find_value("shared"));
    gang.nodes[index].handle_fence(1, make_entries(std::to_string(index), "value"));
  }
  gang.deliver_messages();
  for (uint32_t index = 0; index < GetParam(); ++index) {
    EXPECT_EQ(gang.hosts[index]->completed_fence_count, 1);
    EXPECT_EQ(gang.nodes[index].find_value(std::to_string(GetParam() - 1 - index)), "value");
    EXPECT_EQ(gang.nodes[index].find_value("shared"), std::to_string(GetParam() - 1));
  }
}

TEST_P(GangSizeTest, CommitsPartsInNodeOrderOnceAllAreDurable) {
  InMemoryGang gang(GetParam(), 1);
  gang.launch_all_ranks();
  for (GangMachine& node : gang.nodes) node.handle_checkpoint(0, make_checkpoint(50));
  for (uint32_t step = 0; step < GetParam(); ++step) {
    EXPECT_EQ(gang.count_commit_requests(), 0);
    store_one_part(gang.nodes[step * 3 % GetParam()]);
    gang.deliver_messages();
  }
  const proto::CommitGang request = gang.events.back().commit_gang();
  EXPECT_EQ(request.round(), 50);
  EXPECT_EQ(request.expected_key_count(), GetParam());
  ASSERT_EQ(request.manifest().parts_size(), GetParam());
  for (int index = 0; index < request.manifest().parts_size(); ++index)
    EXPECT_EQ(request.manifest().parts(index).section_keys(0), index);
  EXPECT_EQ(gang.hosts.back()->acknowledged_count, 0);
  gang.nodes[0].handle_commit_result(make_commit_result(1));
  gang.deliver_messages();
  for (const RecordingGangHost* host : gang.hosts) EXPECT_EQ(host->acknowledged_count, 1);
}

TEST_P(GangSizeTest, SpreadsTheOriginalFailureWithoutTheCoordinator) {
  InMemoryGang gang(GetParam(), 1);
  gang.launch_all_ranks();
  gang.events.clear();
  gang.nodes.back().handle_failure(make_user_failure({ErrorCode::kInternal, "crashed"}, 3));
  gang.deliver_messages();
  EXPECT_EQ(gang.count_stopped_nodes(), GetParam());
  for (const proto::WorkerEvent& event : gang.events)
    EXPECT_EQ(event.gang_failed().failure().reporting_worker_id(), GetParam());
}

class RunningGangTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 20;
  static constexpr Duration kPeerTimeout = 3s;

  RunningGangTest() { gang_.launch_all_ranks(); }

  void finish_all_ranks() {
    for (GangMachine& node : gang_.nodes) {
      node.handle_rank_finished(0, 5);
      store_one_part(node);
    }
    gang_.deliver_messages();
  }

  InMemoryGang gang_{kNodeCount, 1};
};

TEST_F(RunningGangTest, RepeatsACommitWhoseOutcomeIsUnknown) {
  finish_all_ranks();
  gang_.nodes[0].handle_commit_result(make_commit_result(1, ErrorCode::kDeadlineExceeded));
  gang_.advance_time(3s);
  EXPECT_EQ(gang_.count_commit_requests(), 2);
  EXPECT_EQ(gang_.count_stopped_nodes(), 0);
  gang_.nodes[0].handle_commit_result(make_commit_result(1));
  gang_.deliver_messages();
  EXPECT_EQ(gang_.count_stopped_nodes(), kNodeCount);
  EXPECT_FALSE(gang_.find_first_failure());
}

TEST_F(RunningGangTest, AbortsWhenTheCommitIsRefused) {
  finish_all_ranks();
  gang_.nodes[0].handle_commit_result(make_commit_result(1, ErrorCode::kAborted));
  EXPECT_FALSE(gang_.find_first_failure().value().is_user_failure());
}

TEST_F(RunningGangTest, NeverCommitsAfterDifferentCollectives) {
  for (GangMachine& node : gang_.nodes) {
    node.handle_checkpoint(0, make_checkpoint(50, node.topology().node_index() == 7 ? 6 : 5));
    store_one_part(node);
  }
  gang_.advance_time(2s);
  EXPECT_EQ(gang_.count_commit_requests(), 0);
  EXPECT_THAT(gang_.get_failure_message(), HasSubstr("rank 7 called different collectives"));
}

TEST_F(RunningGangTest, IgnoresMessagesOfAnotherAttempt) {
  proto::PeerMessage message;
  message.set_attempt_id(kTestAttemptId - 1);
  message.mutable_abort();
  gang_.nodes[0].handle_peer_message(1, message);
  EXPECT_TRUE(gang_.nodes[0].is_active());
}

TEST_F(RunningGangTest, DetectsAOneWayCutOfATreeLink) {
  gang_.cut_links.emplace(0, 1);
  gang_.advance_time(kPeerTimeout + kProbeInterval);
  EXPECT_EQ(gang_.count_stopped_nodes(), kNodeCount);
  EXPECT_EQ(gang_.find_first_failure().value().suspect_worker_id(), 1);
}

TEST_F(RunningGangTest, DetectsACutOnlyBetweenNodesWhoseRanksAreConnected) {
  gang_.cut_links.emplace(4, 19);
  gang_.advance_time(10s);
  EXPECT_FALSE(gang_.find_first_failure());
  gang_.nodes[19].handle_link_opened(4);
  gang_.advance_time(kPeerTimeout + kProbeInterval);
  EXPECT_EQ(gang_.get_failure_message(),
            "worker 5 is unreachable from worker 20: it has answered no UDP probe for 2.5 s");
}

TEST_F(RunningGangTest, DetectsACutAmongManyLinks) {
  for (uint32_t index = 0; index < 19; ++index) gang_.nodes[19].handle_link_opened(index);
  enter_collective(*gang_.hosts[19], 1, "barrier()");
  gang_.cut_links.emplace(9, 19);
  gang_.advance_time(kPeerTimeout + kProbeInterval);
  EXPECT_EQ(gang_.find_first_failure().value().suspect_worker_id(), 10);
}

TEST_F(RunningGangTest, SendsNoDatagramWhileHeartbeatsArrive) {
  gang_.advance_time(1min);
  EXPECT_THAT(gang_.probed_links, testing::IsEmpty());
}

TEST_F(RunningGangTest, ToleratesTheBackoffOfAConnectionUntilTheLeaseExpires) {
  gang_.advance_time(3s);
  gang_.stalled_links.emplace(19, gang_.nodes[19].topology().parent());
  gang_.advance_time(7500ms);
  EXPECT_FALSE(gang_.find_first_failure());
  gang_.advance_time(2s);
  EXPECT_EQ(gang_.find_first_failure().value().cause().kind(), proto::AbortCause::KIND_LEASE_EXPIRED);
  EXPECT_EQ(gang_.count_stopped_nodes(), kNodeCount);
}

TEST_F(RunningGangTest, AbortsWhenARanksConnectionStallsWhileProbesAreAnswered) {
  gang_.hosts[19]->stalled_node = 4;
  gang_.advance_time(kProbeInterval);
  const proto::AbortCause cause = gang_.find_first_failure().value().cause();
  EXPECT_EQ(cause.kind(), proto::AbortCause::KIND_CONNECTION_STALLED);
  EXPECT_EQ(cause.peer_worker_id(), 5);
}

TEST_F(RunningGangTest, AbortsInTimeIfTheParentOfAFailedNodeFailsBeforeItsTimeout) {
  const auto isolate_node = [this](uint32_t node_index) {
    for (uint32_t other = 0; other < kNodeCount; ++other)
      gang_.stalled_links.insert({{node_index, other}, {other, node_index}});
  };
  isolate_node(1);
  gang_.advance_time(500ms);
  gang_.stalled_links.clear();
  gang_.advance_time(1s);
  isolate_node(19);
  gang_.advance_time(6250ms);
  isolate_node(gang_.nodes[19].topology().parent());
  gang_.advance_time(3250ms);
  EXPECT_EQ(gang_.count_stopped_nodes(), kNodeCount);
}

/// Nodes 0, 1, 2 and 3 form a branch of the tree.
class LargeGangTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 400;

  LargeGangTest() {
    gang_.launch_all_ranks();
    gang_.advance_time(3s);
  }

  void pause_node(uint32_t node_index) {
    for (uint32_t other = 0; other < kNodeCount; ++other)
      gang_.stalled_links.insert({{node_index, other}, {other, node_index}});
  }

  InMemoryGang gang_{kNodeCount, 1};
};

TEST_F(LargeGangTest, DetectsACutWithinThreeSecondsEvenAfterLateHeartbeats) {
  pause_node(2);
  gang_.advance_time(6s);
  gang_.stalled_links.clear();
  gang_.advance_time(5s);
  EXPECT_FALSE(gang_.find_first_failure());

  gang_.nodes[300].handle_link_opened(7);
  enter_collective(*gang_.hosts[300], 1, "barrier()");
  gang_.cut_links.emplace(7, 300);
  gang_.advance_time(2500ms);
  EXPECT_EQ(gang_.count_stopped_nodes(), kNodeCount);
  EXPECT_EQ(gang_.find_first_failure().value().suspect_worker_id(), 8);
}

TEST_F(LargeGangTest, AbortsAllNodesWithinTheWorkerTimeoutAfterAnIsolation) {
  gang_.isolate_node(2);
  gang_.advance_time(2500ms);
  EXPECT_EQ(gang_.count_stopped_nodes(), kNodeCount);
  const proto::AbortCause cause = gang_.find_first_failure().value().cause();
  EXPECT_EQ(cause.kind(), proto::AbortCause::KIND_PEER_UNREACHABLE);
  EXPECT_EQ(cause.peer_worker_id(), 3);
}

TEST_F(LargeGangTest, AbortsAfterTheLinkTimeoutWithoutALeaderAlsoWithLinksToAllNodes) {
  gang_.has_leader = false;
  for (uint32_t index = 0; index < 300; ++index) gang_.nodes[300].handle_link_opened(index);
  gang_.advance_time(4s);
  gang_.cut_links.emplace(7, 300);
  gang_.advance_time(HealthTimeouts().link_timeout);
  EXPECT_EQ(gang_.count_stopped_nodes(), kNodeCount);
}

TEST_F(LargeGangTest, PathThatHasRecoveredLateGetsTheLinkTimeout) {
  gang_.cut_links.emplace(3, 2);
  gang_.advance_time(1500ms);
  gang_.cut_links.clear();
  gang_.advance_time(2s);
  gang_.cut_links.emplace(3, 2);
  gang_.advance_time(5750ms);
  EXPECT_FALSE(gang_.find_first_failure());
  gang_.advance_time(HealthTimeouts().link_timeout - 5750ms);
  EXPECT_EQ(gang_.count_stopped_nodes(), kNodeCount);
}

TEST_F(LargeGangTest, AbortsInTimeIfEachNodeOfABranchFailsBeforeItsTimeout) {
  for (const auto& [node_index, interval] : {std::pair(3, 6250ms), {2, 1500ms}, {1, 1250ms}, {0, 750ms}}) {
    pause_node(node_index);
    gang_.advance_time(interval);
  }
  EXPECT_EQ(gang_.count_stopped_nodes(), kNodeCount);
}

TEST(FirstContactTest, AbortsInTimeIfTheParentOfAnAbsentNodeFailsBeforeItsTimeout) {
  InMemoryGang gang(400, 1);
  gang.stalled_links = {{3, 2}, {2, 3}};
  gang.advance_time(7750ms);
  gang.stalled_links.insert({{2, 1}, {1, 2}});
  gang.advance_time(1750ms);
  EXPECT_EQ(gang.count_stopped_nodes(), 400);
}

TEST(FirstContactTest, DetectsThatARequestedLinkIsAlreadyCut) {
  InMemoryGang gang(8, 1);
  gang.launch_all_ranks();
  gang.cut_links = {{5, 2}};
  gang.nodes[2].handle_link_requested(5);
  gang.advance_time(2250ms);
  EXPECT_EQ(gang.find_first_failure().value().suspect_worker_id(), 6);
}

TEST(OneHostTest, ProbesNoLinkBetweenRanks) {
  InMemoryGang gang(5, 1, /*has_one_host=*/true);
  gang.launch_all_ranks();
  gang.nodes[4].handle_link_opened(2);
  gang.advance_time(10s);
  EXPECT_THAT(gang.probed_links, testing::IsEmpty());
}

TEST_F(RunningGangTest, DiscountsItsOwnPause) {
  gang_.advance_time(5min, /*tick_interval=*/1min);
  EXPECT_FALSE(gang_.find_first_failure());
}

TEST_F(RunningGangTest, NamesTheRankWithMismatchedArguments) {
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    enter_collective(*gang_.hosts[index], index == 13 ? 2 : 1,
                     index == 13 ? "allreduce(count=5)" : "allreduce(count=4)");
  }
  gang_.advance_time(1s);
  EXPECT_THAT(gang_.get_failure_message(), testing::AllOf(HasSubstr("rank 13 called allreduce(count=5)"),
                                                          HasSubstr("allreduce(count=4)")));
}

TEST_F(RunningGangTest, NamesMissingRanksAfterTheCollectiveTimeout) {
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    if (index != 6 && index != 17) enter_collective(*gang_.hosts[index], 1, "barrier()");
  }
  gang_.advance_time(19s);
  EXPECT_FALSE(gang_.find_first_failure());
  gang_.advance_time(2s);
  EXPECT_THAT(gang_.get_failure_message(), HasSubstr("ranks 6, 17 did not enter collective 1, barrier()"));
}

TEST_F(RunningGangTest, DetectsARankThatExitsWhileAPeerWaits) {
  gang_.nodes[12].handle_rank_finished(0, std::nullopt);
  gang_.advance_time(1min);
  EXPECT_FALSE(gang_.find_first_failure());
  gang_.nodes[2].handle_fence(0, {});
  gang_.advance_time(1500ms);
  EXPECT_EQ(gang_.get_failure_message(), "rank 12 exited with status 0 while rank 2 waited in fence 1");
}

TEST_F(RunningGangTest, BlamesAFinishedSenderOnlyAfterItsMessagesHaveArrived) {
  gang_.hosts[19]->collectives.set_is_waiting(true);
  gang_.hosts[19]->collectives.set_awaited_rank(0);
  gang_.advance_time(6s);
  gang_.hosts[0]->has_bytes_in_transit = true;
  gang_.nodes[0].handle_rank_finished(0, std::nullopt);
  gang_.advance_time(3s);
  gang_.hosts[0]->has_bytes_in_transit = false;
  gang_.advance_time(9s);
  EXPECT_EQ(gang_.get_failure_message(), "");
  gang_.advance_time(1s);
  EXPECT_EQ(gang_.get_failure_message(),
            "rank 0 exited with status 0 while rank 19 waited for it in a send or receive");
}

TEST_F(RunningGangTest, WaitForACoordinatorDoesNotCountTowardsTheCollectiveTimeout) {
  for (GangMachine& node : gang_.nodes) {
    node.handle_checkpoint(0, make_checkpoint(50, 5));
    store_one_part(node);
    enter_collective(*gang_.hosts[node.topology().node_index()], 1, "checkpoint(round=60)");
  }
  gang_.advance_time(1min);
  gang_.nodes[0].handle_commit_result(make_commit_result(1));
  gang_.advance_time(19s);
  EXPECT_EQ(gang_.get_failure_message(), "");
  gang_.advance_time(2s);
  EXPECT_THAT(gang_.get_failure_message(), HasSubstr("collective timeout"));
}

TEST_F(RunningGangTest, PmiBarrierEndsAtTheCollectiveTimeout) {
  for (uint32_t index = 1; index < kNodeCount; ++index) gang_.nodes[index].handle_fence(0, {});
  gang_.advance_time(22s);
  EXPECT_EQ(gang_.get_failure_message(), "collective timeout of 20 s: rank 0 did not enter fence 1");
}

TEST(KeyValueExchangeTest, RefusesAFenceBeyondTheSizeLimit) {
  InMemoryGang gang(1, 1);
  gang.launch_all_ranks();
  gang.nodes[0].handle_fence(0, make_entries("key", std::string(kMaximumKeyValueStoreSizeBytes, 'x')));
  EXPECT_THAT(gang.get_failure_message(), HasSubstr("exceeds the key-value store's limit"));
}

}  // namespace
}  // namespace lockstep
