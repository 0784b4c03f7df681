#include "coordinator/scripted_cluster.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::optional<uint64_t> kOutput;

/// Stage 0 has tasks, whose outputs are the batches of the gang in stage 1.
class BatchedInputTest : public testing::Test {
 protected:
  static proto::JobSpec make_batched_job(uint32_t task_count, bool defers_slots = false) {
    proto::JobSpec spec =
        make_job({{.process_count = task_count},
                  {.kind = proto::STAGE_KIND_GANG, .process_count = 4, .input_stages = {0}}});
    spec.mutable_stages(1)->mutable_inputs(0)->set_is_batched(true);
    spec.mutable_stages(1)->set_defers_slots(defers_slots);
    return spec;
  }

  void start_job(uint32_t task_count, bool defers_slots = false) {
    job_id_ = *cluster_.submit_job(make_batched_job(task_count, defers_slots));
    start_attempt();
  }

  void start_attempt() {
    gang_ = cluster_.find_gang().value();
    prefix_ = gang_.data().consumed_prefixes(0);
    commit_count_ = 0;
    cluster_.pass_start_fence(gang_);
    request_batches(1000);
  }

  uint32_t get_root_id() const { return gang_.nodes(0).address().worker_id(); }

  void request_batches(uint64_t limit) {
    proto::WorkerEvent event;
    proto::RequestBatches& request = *event.mutable_request_batches();
    request.set_attempt_id(gang_.attempt_id());
    *request.add_received_prefixes() = prefix_;
    request.add_batch_limits(limit);
    cluster_.send_event(get_root_id(), event);
  }

  /// Returns the sizes of the batches that have arrived since the last call.
  std::vector<uint64_t> receive_batches() {
    std::vector<uint64_t> sizes_bytes;
    for (const proto::Command& command : std::exchange(cluster_.get_worker(get_root_id()).commands, {})) {
      has_slots_ |= command.gang_input().has_slots();
      for (const proto::BatchRange& range : command.gang_input().ranges()) {
        for (const proto::Manifest& batch : range.batches())
          sizes_bytes.push_back(batch.parts(0).block().size_bytes());
        prefix_ = range.prefix();
        is_sealed_ = range.is_last();
      }
    }
    return sizes_bytes;
  }

  /// By default, the output of task i has i + 1 bytes.
  void finish_task(uint32_t task_index, char content = 'a') {
    for (const RunningTask& task : cluster_.list_tasks(0)) {
      if (task.launch.attempt().task_index() == task_index)
        return cluster_.finish_task(task, {{task_index, std::string(task_index + 1, content)}});
    }
    ADD_FAILURE() << "task " << task_index << " is not running";
  }

  Status send_commit(std::optional<uint64_t> round, uint64_t consumed_count) {
    proto::CommitGang commit = cluster_.prepare_commit(gang_, ++commit_count_, round);
    *commit.add_received_prefixes() = prefix_;
    commit.add_consumed_batch_counts(consumed_count);
    return cluster_.send_commit(gang_, commit);
  }

  proto::StageInfo get_stage() { return cluster_.get_job(job_id_).stages(1); }

  ScriptedCluster cluster_{6, 2};
  uint64_t job_id_ = 0;
  proto::LaunchGang gang_;
  proto::BatchPrefix prefix_;
  uint64_t commit_count_ = 0;
  bool is_sealed_ = false;
  bool has_slots_ = false;
};

TEST_F(BatchedInputTest, SendsAContiguousPrefixUpToTheLimit) {
  start_job(4);
  request_batches(3);
  finish_task(1);
  EXPECT_THAT(receive_batches(), IsEmpty());
  for (const uint32_t task_index : {0, 3, 2}) finish_task(task_index);
  EXPECT_THAT(receive_batches(), ElementsAre(1, 2, 3));
  EXPECT_FALSE(is_sealed_);
  request_batches(10);
  EXPECT_THAT(receive_batches(), ElementsAre(4));
  EXPECT_TRUE(is_sealed_);
}

TEST_F(BatchedInputTest, RetryUnderANewLeaderResumesAfterTheConsumedBatches) {
  start_job(4);
  for (const uint32_t task_index : {0, 1, 2}) finish_task(task_index);
  receive_batches();
  ASSERT_OK(send_commit(10, 1));
  for (uint32_t worker_id = 1; worker_id <= 6; ++worker_id)
    cluster_.get_worker(worker_id).finished_tasks.clear();
  cluster_.fail_gang(gang_, false);
  ASSERT_OK(cluster_.fail_over());
  start_attempt();
  EXPECT_EQ(prefix_.batch_count(), 1U);
  EXPECT_THAT(receive_batches(), ElementsAre(2, 3));
  EXPECT_EQ(cluster_.list_tasks(0).size(), 1U);
}

TEST_F(BatchedInputTest, DeletesConsumedBatchesAndFinallyTheirRecords) {
  constexpr uint32_t kTaskCount = 70;
  start_job(kTaskCount);
  for (uint32_t task_index = 0; task_index < kTaskCount; ++task_index) finish_task(task_index);
  receive_batches();
  ASSERT_OK(send_commit(1, 0));
  cluster_.advance_time(15s);
  const size_t replica_count = cluster_.count_replicas();
  ASSERT_OK(send_commit(2, 66));
  cluster_.advance_time(15s);
  EXPECT_EQ(cluster_.count_replicas(), replica_count - 2 * 66);
  EXPECT_THAT(cluster_.list_tasks(0), IsEmpty());
  ASSERT_OK(send_commit(kOutput, 0));
  cluster_.advance_time(1s);
  EXPECT_EQ(cluster_.get_job(job_id_).state(), proto::JOB_STATE_SUCCEEDED);
  EXPECT_THAT(cluster_.get_database().read_prefix("coordinator/stages/").entries, IsEmpty());
}

TEST_F(BatchedInputTest, FencesAnAttemptWhoseBatchANewLeaderComputesAgain) {
  start_job(2);
  finish_task(0);
  receive_batches();
  for (uint32_t worker_id = 1; worker_id <= 6; ++worker_id)
    cluster_.get_worker(worker_id).finished_tasks.clear();
  ASSERT_OK(cluster_.fail_over());
  finish_task(0, 'b');
  request_batches(1000);
  EXPECT_EQ(get_stage().attempts(0).state(), proto::ATTEMPT_STATE_FENCED);
  EXPECT_THAT(send_commit(10, 1), HasErrorCode(ErrorCode::kAborted));
}

TEST_F(BatchedInputTest, ConsumingALostBatchCancelsItsQueuedRecomputation) {
  // Its nodes fill four workers, and the other two hold the batch.
  proto::JobSpec spec = make_job({{.process_count = 1},
                                  {.input_stages = {0}},
                                  {.kind = proto::STAGE_KIND_GANG, .process_count = 8, .input_stages = {1}}});
  spec.mutable_stages(2)->mutable_inputs(0)->set_is_batched(true);
  job_id_ = *cluster_.submit_job(spec);
  start_attempt();
  cluster_.finish_task(cluster_.list_tasks(0).at(0), {{0, "input"}});
  request_batches(0);  // A silent worker would drop the batch.
  std::set<uint32_t> holder_ids{1, 2, 3, 4, 5, 6};
  for (const proto::GangNode& node : gang_.nodes()) {
    holder_ids.erase(node.address().worker_id());
    cluster_.get_worker(node.address().worker_id()).is_silent = true;
  }
  cluster_.finish_task(cluster_.list_tasks(1).at(0), {{0, "batch"}});
  for (const proto::GangNode& node : gang_.nodes())
    cluster_.get_worker(node.address().worker_id()).is_silent = false;
  request_batches(1);
  ASSERT_THAT(receive_batches(), ElementsAre(5));
  ASSERT_OK(send_commit(1, 0));
  for (const uint32_t worker_id : holder_ids) cluster_.crash_worker(worker_id);
  ASSERT_OK(send_commit(2, 1));
  cluster_.connect_worker(*holder_ids.rbegin());
  cluster_.advance_time(1s);
  EXPECT_THAT(cluster_.list_tasks(0), IsEmpty());
  EXPECT_THAT(cluster_.list_tasks(1), IsEmpty());
}

TEST_F(BatchedInputTest, RejectsACheckpointThatMovesItsPositionBack) {
  start_job(2);
  finish_task(0);
  receive_batches();
  ASSERT_OK(send_commit(1, 1));
  EXPECT_THAT(send_commit(2, 0), HasErrorCode(ErrorCode::kAborted));
  EXPECT_THAT(cluster_.get_job(job_id_).error().message(), HasSubstr("previous checkpoint has consumed 1"));
}

TEST_F(BatchedInputTest, OutputCommitWaitsForTheEndOfTheInput) {
  start_job(1);
  EXPECT_THAT(send_commit(kOutput, 0), HasErrorCode(ErrorCode::kUnavailable));
  cluster_.advance_time(200s);
  EXPECT_THAT(get_stage().wait_reason(), HasSubstr("waits for the end of the input"));
  finish_task(0);
  EXPECT_EQ(get_stage().attempts(0).state(), proto::ATTEMPT_STATE_COMMITTED);
}

TEST_F(BatchedInputTest, LoadingAttemptSurvivesAFailoverAndGetsItsSlotsOnceThatIsDurable) {
  start_job(1, /*defers_slots=*/true);
  EXPECT_TRUE(gang_.data().is_loading());
  ASSERT_OK(cluster_.fail_over());
  request_batches(1000);
  EXPECT_EQ(get_stage().attempts(0).state(), proto::ATTEMPT_STATE_LOADING);
  EXPECT_EQ(cluster_.get_job(job_id_).used_slot_count(), 1U);
  cluster_.hold_transactions(true);
  finish_task(0);
  EXPECT_THAT(receive_batches(), ElementsAre(1));
  EXPECT_FALSE(has_slots_);
  cluster_.hold_transactions(false);
  receive_batches();
  EXPECT_TRUE(has_slots_);
  EXPECT_EQ(get_stage().attempts(0).state(), proto::ATTEMPT_STATE_RUNNING);
  EXPECT_EQ(cluster_.get_job(job_id_).used_slot_count(), 4U);
}

TEST_F(BatchedInputTest, RefusesOptionsThatCannotWork) {
  proto::JobSpec spec = make_batched_job(1);
  spec.mutable_stages(1)->set_process_count(12);
  EXPECT_THAT(cluster_.submit_job(spec).status().message(),
              HasSubstr("producer_slot_count 1 exceed the 12 slots"));
  spec = make_batched_job(4);
  spec.mutable_stages(1)->set_kind(proto::STAGE_KIND_TASK);
  EXPECT_THAT(cluster_.submit_job(spec).status().message(), HasSubstr("is_batched requires a gang"));
  spec = make_batched_job(1, /*defers_slots=*/true);
  spec.mutable_stages(1)->mutable_inputs(0)->clear_is_batched();
  EXPECT_THAT(cluster_.submit_job(spec).status().message(), HasSubstr("defers_slots requires"));
}

}  // namespace
}  // namespace lockstep
