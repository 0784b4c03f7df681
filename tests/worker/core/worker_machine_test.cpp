#include "worker/core/worker_machine.h"

#include <gtest/gtest.h>

#include "worker/core/in_memory_gang.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kIncarnation = 99;

class WorkerMachineTest : public testing::Test, public WorkerHost {
 protected:
  WorkerMachineTest() {
    machine_.start_connecting();
    machine_.handle_connected();
    accept_worker();
    proto::Command command;
    command.mutable_define_stage()->set_job_id(1);
    send_command(command);
  }

  void connect_to_coordinator(size_t coordinator_index, Duration) override {
    coordinator_index_ = coordinator_index;
  }
  void send_to_coordinator(const proto::WorkerMessage& message) override { last_event_ = message.events(0); }
  void send_datagram_to_coordinator(size_t coordinator_index, const proto::Datagram& datagram) override {
    leader_probes_[coordinator_index] = datagram.leader_probe();
  }
  void send_datagram_to_worker(const proto::WorkerAddress&, const proto::Datagram&) override {}
  uint32_t count_received_bytes() override { return received_size_bytes_ += received_bytes_per_tick_; }
  Duration get_run_queue_time() override { return run_queue_time_; }
  void measure_throughput(std::vector<proto::WorkerAddress> peers) override {
    throughput_peers_ = std::move(peers);
  }
  void measure_machine() override { ++machine_measurement_count_; }
  void handle_registration_changed(bool) override {}
  void handle_storage_command(const proto::StorageCommand&) override {}
  void persist_write_position(const proto::WritePosition&) override {}
  std::unique_ptr<GangHost> create_gang_host(GangMachine&) override {
    return std::make_unique<RecordingGangHost>();
  }
  void start_task(proto::LaunchTask, std::shared_ptr<const proto::DefineStage>) override {
    ++started_task_count_;
  }
  void kill_task(AttemptId) override {}
  void release_job(JobId) override {}

  void send_command(const proto::Command& command, uint64_t incarnation = kIncarnation) {
    proto::CoordinatorMessage message;
    message.set_epoch(epoch_);
    message.set_incarnation(incarnation);
    *message.add_commands() = command;
    machine_.handle_message(message, now_);
  }

  void accept_worker() {
    proto::Command command;
    command.mutable_worker_accepted();
    send_command(command);
  }

  void reconnect() {
    machine_.handle_disconnected();
    machine_.handle_connected();
  }

  void launch_task(uint64_t attempt_id, uint64_t incarnation = kIncarnation) {
    proto::Command command;
    command.mutable_launch_task()->mutable_attempt()->set_job_id(1);
    command.mutable_launch_task()->mutable_attempt()->set_attempt_id(attempt_id);
    send_command(command, incarnation);
  }

  GangMachine* launch_gang() {
    proto::Command command;
    *command.mutable_launch_gang() = make_test_launch({1}, 0);
    send_command(command);
    return machine_.find_gang({kTestAttemptId});
  }

  void answer_probe(size_t coordinator_index, uint64_t epoch, bool needs_registration = true) {
    proto::Datagram datagram;
    datagram.mutable_leader_answer()->set_epoch(epoch);
    *datagram.mutable_leader_answer()->mutable_probe() = leader_probes_.at(coordinator_index);
    datagram.mutable_leader_answer()->set_needs_registration(needs_registration);
    machine_.handle_datagram(datagram);
  }

  void start_test(const std::vector<std::string>& peer_hosts) {
    proto::Command command;
    proto::TestWorker& test = *command.mutable_test_worker();
    test.set_test_id(7);
    test.set_throughput_peer_count(1);
    test.set_measures_machine(true);
    for (const std::string& host : peer_hosts) {
      proto::WorkerAddress& peer = *test.add_peers();
      peer.set_host(host);
      peer.set_worker_id(test.peers_size());
    }
    send_command(command);
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;)
      machine_.handle_tick(now_ += machine_.get_tick_interval());
  }

  TimePoint now_;
  uint64_t epoch_ = 5;
  size_t coordinator_index_ = 0;
  int started_task_count_ = 0;
  proto::WorkerEvent last_event_;
  std::map<size_t, proto::Datagram::LeaderProbe> leader_probes_;
  std::vector<proto::WorkerAddress> throughput_peers_;
  int machine_measurement_count_ = 0;
  uint32_t received_size_bytes_ = 0;
  Duration run_queue_time_{};
  uint32_t received_bytes_per_tick_ = 0;
  LinkMonitor monitor_{/*seed=*/2, now_};
  WorkerMachine machine_{*this, monitor_, {.incarnation = kIncarnation, .coordinator_count = 3}, now_};
};

TEST_F(WorkerMachineTest, RejectsCommandsForAnotherIncarnation) {
  launch_task(1, kIncarnation + 1);
  EXPECT_EQ(started_task_count_, 0);
}

TEST_F(WorkerMachineTest, LeavesALeaderWithAnOlderEpoch) {
  reconnect();
  --epoch_;
  accept_worker();
  launch_task(1);
  EXPECT_EQ(started_task_count_, 0);
  EXPECT_EQ(coordinator_index_, 2);
}

TEST_F(WorkerMachineTest, RefusesALaunchThatFollowsItsAbort) {
  proto::Command command;
  command.mutable_abort_gang()->set_attempt_id(kTestAttemptId);
  send_command(command);
  EXPECT_TRUE(last_event_.has_gang_released());
  EXPECT_EQ(launch_gang(), nullptr);
  EXPECT_TRUE(machine_.has_attempt_ended({kTestAttemptId}));
}

TEST_F(WorkerMachineTest, StartsATaskAttemptOnlyOnce) {
  launch_task(1);
  launch_task(1);
  machine_.handle_task_finished({1}, {});
  launch_task(1);
  EXPECT_EQ(started_task_count_, 1);
}

TEST_F(WorkerMachineTest, RegistersTheWorkThatContinuedWithoutACoordinator) {
  launch_task(1);
  launch_task(2);
  launch_gang()->handle_ranks_launched({1234}, {});
  machine_.handle_disconnected();
  machine_.handle_task_finished({2}, {});
  advance_time(1min);
  machine_.handle_connected();
  const proto::RegisterWorker& registration = last_event_.register_worker();
  EXPECT_EQ(registration.running_tasks().at(0).attempt_id(), 1);
  EXPECT_EQ(registration.finished_tasks().at(0).attempt().attempt_id(), 2);
  EXPECT_EQ(registration.gangs().at(0).pids(0), 1234);
  EXPECT_TRUE(machine_.find_gang({kTestAttemptId})->is_active());
}

TEST_F(WorkerMachineTest, KeepsAGangsFailureUntilItsJobIsReleased) {
  GangMachine& gang = *launch_gang();
  machine_.handle_disconnected();
  gang.handle_failure({});
  gang.handle_ranks_stopped();
  advance_time(3s);
  machine_.handle_connected();
  EXPECT_EQ(last_event_.register_worker().gangs_size(), 0);
  EXPECT_EQ(last_event_.register_worker().aborted_gangs_size(), 1);
  accept_worker();
  proto::Command command;
  command.mutable_heartbeat();
  send_command(command);
  EXPECT_EQ(machine_.find_gang({kTestAttemptId}), nullptr);
  reconnect();
  EXPECT_EQ(last_event_.register_worker().aborted_gangs_size(), 1);
  accept_worker();
  command.mutable_release_job()->set_job_id(1);
  send_command(command);
  reconnect();
  EXPECT_EQ(last_event_.register_worker().aborted_gangs_size(), 0);
}

TEST_F(WorkerMachineTest, ReportsATaskThatFinishesDuringRegistration) {
  launch_task(1);
  reconnect();
  machine_.handle_task_finished({1}, {});
  accept_worker();
  EXPECT_EQ(last_event_.task_finished().attempt().attempt_id(), 1);
}

TEST_F(WorkerMachineTest, RepeatsAnUnansweredCommitToTheNextLeader) {
  GangMachine& gang = *launch_gang();
  gang.handle_ranks_launched({1234}, {});
  gang.handle_rank_finished(0, std::nullopt);
  gang.handle_blocks_stored({});
  reconnect();
  ++epoch_;
  accept_worker();
  EXPECT_TRUE(last_event_.commit_gang().is_output());
}

TEST_F(WorkerMachineTest, KeepsASilentLeaderUntilTheLinkTimeout) {
  advance_time(1s);
  EXPECT_TRUE(leader_probes_.empty());
  advance_time(6750ms);
  EXPECT_EQ(leader_probes_.size(), 3);
  EXPECT_TRUE(machine_.is_registered());
  advance_time(kProbeInterval);
  EXPECT_EQ(coordinator_index_, 1);
}

TEST_F(WorkerMachineTest, MovesToANewLeaderThatAnswersItsDatagram) {
  advance_time(1500ms);
  answer_probe(1, epoch_ - 1);
  EXPECT_TRUE(machine_.is_registered());
  answer_probe(2, ++epoch_);
  EXPECT_EQ(coordinator_index_, 2);
  machine_.handle_connected();
  accept_worker();
  answer_probe(2, epoch_);  // A delayed duplicate.
  EXPECT_TRUE(machine_.is_registered());
}

TEST_F(WorkerMachineTest, ProbesTheLeaderIfCommandsArriveButNoAnswersToHeartbeats) {
  proto::Command command;
  command.mutable_storage();
  for (int count = 0; count < 4; ++count) {
    advance_time(500ms);
    send_command(command);
  }
  ASSERT_TRUE(leader_probes_.contains(0));
  EXPECT_FALSE(leader_probes_.at(0).is_cut_off());
}

TEST_F(WorkerMachineTest, IsCutOffOnlyWithoutAnswersAndInboundTraffic) {
  received_bytes_per_tick_ = 300'000;
  advance_time(3s);
  EXPECT_FALSE(leader_probes_.at(0).is_cut_off());
  received_bytes_per_tick_ = 1000;
  advance_time(1500ms);
  EXPECT_TRUE(leader_probes_.at(0).is_cut_off());
  answer_probe(0, epoch_, /*needs_registration=*/false);
  advance_time(kProbeInterval);
  EXPECT_FALSE(leader_probes_.at(0).is_cut_off());
  EXPECT_TRUE(machine_.is_registered());
}

TEST_F(WorkerMachineTest, RepeatsOnlyTheClockOfItsCurrentLeader) {
  proto::Command command;
  command.mutable_heartbeat()->set_leader_seconds(90);
  send_command(command);
  advance_time(kHeartbeatInterval);
  EXPECT_EQ(last_event_.heartbeat().leader_seconds(), 90);
  reconnect();
  accept_worker();
  advance_time(kHeartbeatInterval);
  EXPECT_EQ(last_event_.heartbeat().leader_seconds(), 0);
}

TEST_F(WorkerMachineTest, UsesTheLeadersTimeouts) {
  reconnect();
  proto::Command command;
  command.mutable_worker_accepted()->set_worker_timeout_seconds(4);
  command.mutable_worker_accepted()->set_link_timeout_seconds(5);
  send_command(command);
  EXPECT_EQ(monitor_.get_timeouts().worker_timeout, 4s);
  advance_time(5s);
  EXPECT_FALSE(machine_.is_registered());
}

TEST_F(WorkerMachineTest, FinishesATestOnlyWithAllItsResults) {
  start_test({"host-1", "host-2"});
  EXPECT_EQ(throughput_peers_.size(), 1);
  advance_time(3s);
  EXPECT_EQ(last_event_.heartbeat().report().finished_test_id(), 0);
  proto::MachineReport measurement;
  measurement.set_cpu_share(0.5);
  machine_.handle_machine_measured(measurement);
  advance_time(kHeartbeatInterval);
  const proto::HealthReport& report = last_event_.heartbeat().report();
  EXPECT_EQ(report.finished_test_id(), 7);
  EXPECT_EQ(report.machine().cpu_share(), 0.5);
  EXPECT_EQ(report.links().at(1).state(), proto::LINK_STATE_SILENT);
}

TEST_F(WorkerMachineTest, MeasuresNothingThatItSharesWithAPeer) {
  start_test({""});
  EXPECT_TRUE(throughput_peers_.empty());
  EXPECT_EQ(machine_measurement_count_, 0);
}

TEST_F(WorkerMachineTest, KeepsItsLeaderAfterItsOwnPause) {
  machine_.handle_tick(now_ + 1min);
  EXPECT_TRUE(machine_.is_registered());
  EXPECT_TRUE(last_event_.has_heartbeat());
}

TEST_F(WorkerMachineTest, ReportsAPauseButNoWaitForACpu) {
  machine_.handle_tick(now_ += 3s);
  EXPECT_GT(last_event_.heartbeat().report().machine().pause_seconds(), 2);
  run_queue_time_ = 2900ms;
  machine_.handle_tick(now_ += 3s);
  EXPECT_EQ(last_event_.heartbeat().report().machine().pause_seconds(), 0);
}

proto::TaskFinished make_task_result(int manifest_size_bytes) {
  proto::TaskFinished result;
  result.add_parts()->mutable_section_crc32cs()->Resize(manifest_size_bytes / 4, 0);
  return result;
}

TEST_F(WorkerMachineTest, ReportsLargeFinishedTasksInPagesAfterItsRegistration) {
  for (uint64_t attempt_id = 1; attempt_id <= 3; ++attempt_id) {
    launch_task(attempt_id);
    machine_.handle_task_finished({attempt_id}, make_task_result(3 << 20));
  }
  reconnect();
  ASSERT_EQ(last_event_.register_worker().finished_tasks_size(), 1);
  EXPECT_EQ(last_event_.register_worker().finished_tasks(0).attempt().attempt_id(), 3);
  EXPECT_TRUE(last_event_.register_worker().has_more_finished_tasks());
  accept_worker();
  proto::Command command;
  command.set_request_finished_tasks(true);
  for (const uint64_t attempt_id : {2, 1}) {
    send_command(command);
    ASSERT_EQ(last_event_.finished_task_page().tasks_size(), 1);
    EXPECT_EQ(last_event_.finished_task_page().tasks(0).attempt().attempt_id(), attempt_id);
    EXPECT_EQ(last_event_.finished_task_page().has_more(), attempt_id > 1);
  }
}

TEST_F(WorkerMachineTest, ResultThatExceedsAFrameFailsItsAttempt) {
  launch_task(1);
  machine_.handle_task_finished({1}, make_task_result(64 << 20));
  EXPECT_TRUE(last_event_.task_finished().failure().is_user_failure());
  EXPECT_EQ(last_event_.task_finished().parts_size(), 0);

  proto::WorkerEvent event;
  event.mutable_commit_gang()->set_attempt_id(kTestAttemptId);
  *event.mutable_commit_gang()->mutable_manifest()->mutable_parts() = make_task_result(64 << 20).parts();
  machine_.send_event(std::move(event));
  EXPECT_EQ(last_event_.gang_failed().attempt_id(), kTestAttemptId);
  EXPECT_TRUE(last_event_.gang_failed().failure().is_user_failure());
}

}  // namespace
}  // namespace lockstep
