#include "coordinator/scripted_cluster.h"
#include "proto/storage_control.pb.h"
#include "storage/format/section_table.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class TaskStageTest : public testing::Test {
 protected:
  std::vector<uint32_t> list_task_indices(uint32_t stage_index) const {
    std::vector<uint32_t> indices;
    for (const RunningTask& task : cluster_.list_tasks(stage_index))
      indices.push_back(task.launch.attempt().task_index());
    return indices;
  }

  RunningTask get_first_task(uint32_t stage_index) const { return cluster_.list_tasks(stage_index).at(0); }

  // Returns the worker that holds the output.
  uint32_t finish_first_task(uint32_t stage_index, const Sections& output = {}) {
    const RunningTask task = get_first_task(stage_index);
    cluster_.finish_task(task, output);
    return task.worker_id;
  }

  uint64_t submit_shuffle() {
    return *cluster_.submit_job(make_job(
        {{.process_count = 1, .output_partition_count = 2}, {.input_stages = {0}, .is_output = true}}));
  }

  storage::wire::CatalogResponse send_stream_request(storage::wire::CatalogRequest body) {
    body.set_dataset_name("frames");
    proto::ClientRequest request;
    request.mutable_storage()->set_body(body.SerializeAsString());
    storage::wire::CatalogResponse response;
    EXPECT_TRUE(response.ParseFromString(cluster_.execute_request(request)->storage().body()));
    EXPECT_EQ(response.error().message(), "");
    return response;
  }

  ScriptedCluster cluster_{5, 2};
};

TEST_F(TaskStageTest, StartsNarrowConsumerBeforeProducerStageCompletes) {
  ASSERT_OK(cluster_.submit_job(make_job({{.process_count = 3}, {.input_stages = {0}}})));
  cluster_.finish_task(cluster_.list_tasks(0).at(1), {{1, "b"}});
  EXPECT_THAT(list_task_indices(1), ElementsAre(1));
}

TEST_F(TaskStageTest, SendsShuffleConsumerOnlyItsSectionsAfterAllProducers) {
  ASSERT_OK(cluster_.submit_job(
      make_job({{.process_count = 2, .output_partition_count = 5}, {.input_stages = {0}}})));
  finish_first_task(0, {{0, "a"}, {1, "bb"}, {2, "cccc"}, {3, "d"}, {4, "e"}});
  EXPECT_THAT(list_task_indices(1), IsEmpty());
  finish_first_task(0, {{0, "f"}});
  const proto::Manifest input = cluster_.list_tasks(1).at(2).launch.inputs(0);
  ASSERT_EQ(input.parts_size(), 1);
  EXPECT_THAT(input.parts(0).section_keys(), ElementsAre(UINT64_MAX, 2, UINT64_MAX));
  EXPECT_THAT(input.parts(0).section_sizes_bytes(), ElementsAre(3, 4, 2));
}

TEST(LargeJobTest, LaunchRecoveryAndDeletionOfSeveralStepsLoseAndRepeatNoTask) {
  constexpr size_t kTaskCount = 2500;
  ScriptedCluster cluster(4, 1000);
  const uint64_t job_id = *cluster.submit_job(
      make_job({{.process_count = kTaskCount}, {.input_stages = {0}, .is_output = true}}));
  const auto finish_tasks = [&](std::span<const RunningTask> tasks) {
    for (const RunningTask& task : tasks)
      cluster.finish_task(task, {{task.launch.attempt().task_index(), "a"}});
  };
  finish_tasks(cluster.list_tasks(0));
  const std::vector<RunningTask> consumers = cluster.list_tasks(1);
  ASSERT_EQ(consumers.size(), kTaskCount);
  finish_tasks(std::span(consumers).first(kTaskCount - 1));
  ASSERT_OK(cluster.fail_over());
  cluster.advance_time(1s);
  EXPECT_THAT(cluster.list_tasks(0), IsEmpty());
  ASSERT_EQ(cluster.list_tasks(1).size(), 1);
  finish_tasks(cluster.list_tasks(1));
  cluster.advance_time(12s);
  for (int failover_count = 0; failover_count < 2; ++failover_count) {
    EXPECT_EQ(cluster.count_replicas(), 3 * kTaskCount);
    const proto::Manifest output = *cluster.get_output(job_id, 1);
    EXPECT_EQ(output.partition_count(), kTaskCount);
    ASSERT_EQ(output.parts_size(), kTaskCount);
    for (int index = 0; index < output.parts_size(); ++index)
      ASSERT_THAT(output.parts(index).section_keys(), ElementsAre(index));
    ASSERT_OK(cluster.fail_over());
    cluster.advance_time(12s);
  }
  proto::ClientRequest request;
  request.mutable_delete_job_output()->set_job_id(job_id);
  ASSERT_OK(cluster.execute_request(request));
  cluster.advance_time(2s);
  EXPECT_EQ(cluster.count_replicas(), 0);
}

class PagedOutputTest : public testing::Test {
 protected:
  static constexpr size_t kTaskCount = 8400;  // Their pages exceed one transaction.

  /// No commit has begun when it returns.
  explicit PagedOutputTest(const std::string& saved_name = "") {
    proto::JobSpec spec = make_job({{.process_count = kTaskCount, .is_output = true}});
    spec.mutable_stages(0)->set_saved_name(saved_name);
    job_id_ = *cluster_.submit_job(spec);
    const std::vector<RunningTask> tasks = cluster_.list_tasks(0);
    for (const RunningTask& task : std::span(tasks).subspan(1)) finish_task(task);
  }

  void finish_task(const RunningTask& task) {
    cluster_.finish_task(task, {{task.launch.attempt().task_index(), "a"}});
  }

  size_t count_stage_keys() {
    return cluster_.get_database().read_prefix("coordinator/stages/").entries.size();
  }

  void expect_whole_output() {
    proto::ClientRequest request;
    request.mutable_get_output()->set_job_id(job_id_);
    request.mutable_get_output()->set_cursor(0);
    uint64_t part_count = 0;
    do {
      const proto::ClientResponse response = cluster_.execute_request(request).value();
      ASSERT_LT(response.manifest().parts_size(), kTaskCount);
      EXPECT_EQ(response.manifest().partition_count(), kTaskCount);
      for (const proto::Part& part : response.manifest().parts()) {
        ASSERT_THAT(part.section_keys(), ElementsAre(part_count++));
        ASSERT_EQ(part.block().worker_ids_size(), 3);
      }
      request.mutable_get_output()->set_cursor(response.next_cursor());
    } while (request.get_output().cursor() != 0);
    EXPECT_EQ(part_count, kTaskCount);
    // A client of an earlier release asks for no pages.
    EXPECT_EQ(cluster_.get_output(job_id_, 0)->parts_size(), kTaskCount);
  }

  // A dataset that may yet be compacted is not read in pages.
  ScriptedCluster cluster_{
      4,
      kTaskCount / 4,
      {.compaction_bytes_per_second = 0, .job_retention = {.duration = 100s, .minimum_duration = 0s}}};
  uint64_t job_id_ = 0;
};

TEST_F(PagedOutputTest, OutlastsFailoversUntilTheJobExpires) {
  finish_task(cluster_.list_tasks(0).at(0));
  EXPECT_EQ(cluster_.get_job(job_id_).state(), proto::JOB_STATE_SUCCEEDED);
  expect_whole_output();
  ASSERT_OK(cluster_.fail_over());
  cluster_.advance_time(12s);
  expect_whole_output();
  cluster_.advance_time(100s);
  EXPECT_EQ(count_stage_keys(), 0);
  EXPECT_EQ(cluster_.count_replicas(), 0);
}

TEST_F(PagedOutputTest, IsInvisibleUntilTheNextLeaderHasFinishedAnInterruptedCommit) {
  cluster_.hold_transactions(true);
  finish_task(cluster_.list_tasks(0).at(0));
  while (count_stage_keys() == 0) cluster_.execute_held_transaction();
  ASSERT_LT(count_stage_keys(), kTaskCount / 64);
  EXPECT_EQ(cluster_.get_job(job_id_).stages(0).state(), proto::JOB_STATE_RUNNING);
  ASSERT_OK(cluster_.fail_over());
  cluster_.advance_time(12s);
  EXPECT_THAT(cluster_.list_tasks(0), IsEmpty());
  expect_whole_output();
  proto::ClientRequest request;
  request.mutable_delete_job_output()->set_job_id(job_id_);
  ASSERT_OK(cluster_.execute_request(request));
  ASSERT_OK(cluster_.fail_over());
  cluster_.advance_time(12s);
  EXPECT_EQ(count_stage_keys(), 0);
  EXPECT_EQ(cluster_.count_replicas(), 0);
}

class PagedSaveTest : public PagedOutputTest {
 protected:
  PagedSaveTest() : PagedOutputTest("saved") {
    cluster_.hold_transactions(true);
    finish_task(cluster_.list_tasks(0).at(0));
  }

  size_t count_dataset_keys() {
    return cluster_.get_database().read_prefix("storage/datasets/").entries.size();
  }
};

TEST_F(PagedSaveTest, IsRepeatedAfterAFailoverAndReadInPages) {
  while (count_dataset_keys() == 0) cluster_.execute_held_transaction();
  ASSERT_OK(cluster_.fail_over());
  cluster_.advance_time(12s);
  EXPECT_EQ(cluster_.get_job(job_id_).state(), proto::JOB_STATE_SUCCEEDED);
  EXPECT_EQ(count_stage_keys(), 0);
  expect_whole_output();
  expect_whole_output();  // From the parsed manifest.
  ASSERT_OK(cluster_.fail_over());
  expect_whole_output();
}

TEST(SharedInputTest, WorkerReceivesAShuffleWithSectionTablesOnceAndAgainAfterItsRecomputation) {
  ScriptedCluster cluster(3, 1, {.replication_factor = 1});
  ASSERT_OK(cluster.submit_job(
      make_job({{.process_count = 1, .output_partition_count = 40}, {.input_stages = {0}}})));
  const auto finish_producer = [&] {
    const RunningTask task = cluster.list_tasks(0).at(0);
    Sections sections;
    for (uint64_t key = 0; key < 40; ++key) sections[key] = std::string(100, 'a');
    proto::WorkerEvent event;
    proto::TaskFinished& finished = *event.mutable_task_finished();
    *finished.mutable_attempt() = task.launch.attempt();
    proto::Part& part = *finished.add_parts() =
        cluster.store_block(task.launch.attempt().attempt_id(), sections, task.worker_id, 1);
    EXPECT_FALSE(storage::make_section_table(part).empty());
    storage::remove_indexed_sections({&part, 1});
    cluster.get_worker(task.worker_id).tasks.clear();
    cluster.send_event(task.worker_id, event);
    return task.worker_id;
  };
  const auto finish_consumers = [&] {
    for (const RunningTask& task : cluster.list_tasks(1)) {
      EXPECT_EQ(task.launch.inputs(0).parts_size(), 0);
      cluster.finish_task(task);
    }
  };
  const uint32_t first_holder_id = finish_producer();
  finish_consumers();
  finish_consumers();
  cluster.crash_worker(first_holder_id);
  finish_consumers();
  const uint32_t second_holder_id = finish_producer();
  finish_consumers();

  std::vector<uint32_t> holder_ids;
  for (const proto::Command& command : cluster.get_worker(second_holder_id).commands) {
    for (const proto::Manifest& input : command.define_stage().shared_inputs())
      holder_ids.push_back(input.parts(0).block().worker_ids(0));
  }
  EXPECT_THAT(holder_ids, ElementsAre(first_holder_id, second_holder_id));
}

TEST_F(TaskStageTest, PublishesOutputOnlyWhenItsCommitIsDurable) {
  const uint64_t job_id = *cluster_.submit_job(make_job({{.process_count = 1, .is_output = true}}));
  cluster_.hold_transactions(true);
  finish_first_task(0, {{0, "a"}});
  EXPECT_EQ(cluster_.get_job(job_id).state(), proto::JOB_STATE_RUNNING);
  EXPECT_FALSE(cluster_.get_output(job_id, 0).ok());
  cluster_.hold_transactions(false);
  EXPECT_EQ(cluster_.get_job(job_id).state(), proto::JOB_STATE_SUCCEEDED);
  EXPECT_EQ(cluster_.get_output(job_id, 0)->parts(0).block().worker_ids_size(), 3);
}

TEST_F(TaskStageTest, FailsJobAtUserFailureLimitAndKillsOtherTasks) {
  const uint64_t job_id = *cluster_.submit_job(make_job({{.process_count = 2}}));
  for (uint32_t attempt_number = 1; attempt_number <= 3; ++attempt_number) {
    EXPECT_EQ(get_first_task(0).launch.attempt().attempt_number(), attempt_number);
    cluster_.fail_task(get_first_task(0), {ErrorCode::kInternal, "division by zero"}, true);
    cluster_.advance_time(200ms);
  }
  EXPECT_EQ(cluster_.get_job(job_id).state(), proto::JOB_STATE_FAILED);
  EXPECT_THAT(cluster_.get_job(job_id).error().message(), HasSubstr("division by zero"));
  EXPECT_THAT(list_task_indices(0), IsEmpty());
}

TEST_F(TaskStageTest, DiscardsLateDuplicateOfPausedWorker) {
  const uint64_t job_id = *cluster_.submit_job(make_job({{.process_count = 1, .is_output = true}}));
  const RunningTask paused_task = get_first_task(0);
  cluster_.get_worker(paused_task.worker_id).is_silent = true;
  cluster_.advance_time(3s);
  const RunningTask retry = get_first_task(0);
  cluster_.connect_worker(paused_task.worker_id);
  cluster_.finish_task(paused_task, {{0, "late"}});
  EXPECT_EQ(cluster_.get_job(job_id).state(), proto::JOB_STATE_RUNNING);
  cluster_.finish_task(retry, {{0, "accepted"}});
  const proto::Manifest output = *cluster_.get_output(job_id, 0);
  ASSERT_EQ(output.parts_size(), 1);
  EXPECT_EQ(output.parts(0).block().id().writer_id(), retry.launch.attempt().attempt_id());
}

TEST_F(TaskStageTest, KeepsConsumerResultsIfRecomputedOutputIsEqual) {
  submit_shuffle();
  const uint32_t holder_id = finish_first_task(0, {{0, "a"}, {1, "b"}});
  finish_first_task(1, {{0, "A"}});
  cluster_.crash_worker(holder_id);
  finish_first_task(0, {{0, "a"}, {1, "b"}});
  EXPECT_THAT(list_task_indices(1), ElementsAre(1));
}

TEST_F(TaskStageTest, RerunsAllConsumersIfRecomputedOutputDiffers) {
  submit_shuffle();
  const uint32_t holder_id = finish_first_task(0, {{0, "a"}, {1, "b"}});
  finish_first_task(1, {{0, "A"}});
  cluster_.crash_worker(holder_id);
  finish_first_task(0, {{0, "b"}, {1, "a"}});
  ASSERT_THAT(list_task_indices(1), ElementsAre(0, 1));
  EXPECT_EQ(cluster_.list_tasks(1).at(1).launch.attempt().attempt_number(), 2);
}

TEST_F(TaskStageTest, NamesNondeterministicStageBehindCommitAfterFailover) {
  const uint64_t job_id = *cluster_.submit_job(make_job({{.process_count = 1},
                                                         {.input_stages = {0}, .is_output = true},
                                                         {.input_stages = {0}, .is_output = true}}));
  const uint32_t holder_id = finish_first_task(0, {{0, "first"}});
  finish_first_task(1, {{0, "FIRST"}});
  cluster_.crash_worker(holder_id);
  ASSERT_OK(cluster_.fail_over());
  finish_first_task(0, {{0, "second"}});
  cluster_.advance_time(31s);
  EXPECT_EQ(cluster_.get_job(job_id).state(), proto::JOB_STATE_FAILED);
  EXPECT_THAT(cluster_.get_job(job_id).error().message(), HasSubstr("\"stage0\" is nondeterministic"));
  EXPECT_OK(cluster_.get_output(job_id, 1));
}

TEST_F(TaskStageTest, RecomputesInputThatReadersRepeatedlyCannotFetch) {
  submit_shuffle();
  finish_first_task(0, {{0, "a"}, {1, "b"}});
  for (int failure_count = 0; failure_count < 3; ++failure_count) {
    EXPECT_THAT(list_task_indices(0), IsEmpty());
    cluster_.fail_task(get_first_task(1), {ErrorCode::kUnavailable, "no replica answers"}, false);
    cluster_.advance_time(500ms);
  }
  EXPECT_THAT(list_task_indices(0), ElementsAre(0));
}

TEST_F(TaskStageTest, KeepsFinishedAndRunningTasksAcrossFailover) {
  const uint64_t job_id = submit_shuffle();
  finish_first_task(0, {{0, "a"}, {1, "b"}});
  finish_first_task(1, {{0, "A"}});
  const RunningTask running_task = get_first_task(1);
  ASSERT_OK(cluster_.fail_over());
  cluster_.finish_task(running_task, {{1, "B"}});
  EXPECT_EQ(cluster_.get_job(job_id).state(), proto::JOB_STATE_SUCCEEDED);
  EXPECT_EQ(cluster_.get_output(job_id, 1)->parts_size(), 2);
}

TEST_F(TaskStageTest, RerunsConsumersWhoseLineageIsUnverifiableAfterFailover) {
  submit_shuffle();
  const uint32_t holder_id = finish_first_task(0, {{0, "a"}, {1, "b"}});
  finish_first_task(1, {{0, "A"}});
  cluster_.get_worker(holder_id).finished_tasks.erase(cluster_.get_worker(holder_id).finished_tasks.begin());
  ASSERT_OK(cluster_.fail_over());
  EXPECT_THAT(list_task_indices(1), IsEmpty());
  finish_first_task(0, {{0, "b"}, {1, "a"}});
  EXPECT_THAT(list_task_indices(1), ElementsAre(0, 1));
}

TEST_F(TaskStageTest, DoesNotCountEvictionAsFailure) {
  proto::JobSpec tasks = make_job({{.process_count = 10}});
  tasks.mutable_stages(0)->set_max_attempts(1);
  ASSERT_OK(cluster_.submit_job(tasks));
  proto::JobSpec urgent_gang = make_job({{.kind = proto::STAGE_KIND_GANG, .process_count = 10}});
  urgent_gang.set_priority(1);
  ASSERT_OK(cluster_.submit_job(urgent_gang));
  EXPECT_THAT(list_task_indices(0), IsEmpty());
  const proto::LaunchGang gang = cluster_.find_gang().value();
  ASSERT_OK(cluster_.send_commit(gang, cluster_.prepare_commit(gang, 1, std::nullopt)));
  EXPECT_EQ(list_task_indices(0).size(), 10);
}

TEST_F(TaskStageTest, ConsecutiveScansEvictNoTaskMoreThanTwice) {
  proto::JobSpec scan = make_job(
      {{.process_count = 1}, {.kind = proto::STAGE_KIND_GANG, .process_count = 10, .input_stages = {0}}});
  scan.mutable_stages(1)->set_reserves_slots(true);
  ASSERT_OK(cluster_.submit_job(scan));
  const uint64_t job_id = *cluster_.submit_job(make_job({{.process_count = 12}}));
  std::map<uint32_t, int> start_counts;
  for (int scan_index = 0; scan_index < 6; ++scan_index) {
    for (const RunningTask& task : cluster_.list_tasks(0)) {
      if (task.launch.attempt().job_id() == job_id) {
        ++start_counts[task.launch.attempt().task_index()];
      } else {
        cluster_.finish_task(task, {{0, "frames"}});
      }
    }
    ASSERT_OK(cluster_.submit_job(scan));
    const proto::LaunchGang gang = cluster_.find_gang().value();
    ASSERT_OK(cluster_.send_commit(gang, cluster_.prepare_commit(gang, 1, std::nullopt)));
    for (uint32_t worker_id = 1; worker_id <= 5; ++worker_id)
      cluster_.get_worker(worker_id).gangs.erase(gang.attempt_id());
  }
  EXPECT_THAT(start_counts, testing::AllOf(testing::SizeIs(12), testing::Each(testing::Pair(testing::_, 2))));
}

TEST_F(TaskStageTest, ReplacesServiceInstanceOfLostWorker) {
  const uint64_t job_id =
      *cluster_.submit_job(make_job({{.kind = proto::STAGE_KIND_SERVICE, .process_count = 2}}));
  EXPECT_EQ(cluster_.get_job(job_id).used_slot_count(), 0);
  cluster_.crash_worker(get_first_task(0).worker_id);
  EXPECT_THAT(list_task_indices(0), ElementsAre(0, 1));
}

TEST_F(TaskStageTest, RunsTaskForSealedSegmentWhileStreamIsOpen) {
  storage::wire::CatalogRequest request;
  request.mutable_create_stream();
  send_stream_request(request);
  proto::JobSpec spec = make_job({{.is_output = true}});
  spec.mutable_stages(0)->add_inputs()->set_stream_name("frames");
  const uint64_t job_id = *cluster_.submit_job(spec);
  request.mutable_open_writer()->set_writer_name("receiver");
  request.mutable_open_writer()->set_stream_writer_id(7);
  send_stream_request(request);
  storage::wire::UpdateWriter& update = *request.mutable_update_writer();
  update.set_writer_name("receiver");
  update.set_stream_writer_id(7);
  update.set_open_segment_count(1);
  const storage::wire::OpenSegment segment = send_stream_request(request).assignment().segments().at(0);
  for (const auto& replica : segment.replicas()) {
    proto::BlockRef& block =
        cluster_.get_worker(replica.address().worker_id()).blocks[segment.id().unique_id()];
    *block.mutable_id() = segment.id();
    block.set_size_bytes(8);
  }
  storage::wire::SegmentSeal& seal = *update.add_seals();
  seal.set_index(segment.index());
  seal.mutable_prefix()->set_record_count(1);
  seal.mutable_prefix()->set_size_bytes(8);
  update.set_is_closing(true);
  send_stream_request(request);

  EXPECT_EQ(get_first_task(0).launch.task_count(), 0);
  ASSERT_OK(cluster_.fail_over());
  finish_first_task(0, {{0, "filtered"}});
  EXPECT_EQ(cluster_.get_job(job_id).state(), proto::JOB_STATE_RUNNING);
  request.set_seal_stream(true);
  send_stream_request(request);
  EXPECT_EQ(cluster_.get_job(job_id).state(), proto::JOB_STATE_SUCCEEDED);
}

}  // namespace
}  // namespace lockstep
