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

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;)
      machine_.handle_tick(now_ += machine_.get_tick_interval());
  }

  TimePoint now_;
  uint64_t epoch_ = 5;
  size_t coordinator_index_ = 0;
  int started_task_count_ = 0;
  proto::WorkerEvent last_event_;
  WorkerMachine machine_{*this, {.incarnation = kIncarnation, .coordinator_count = 3}, now_};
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

TEST_F(WorkerMachineTest, SkipsASilentLeaderWhileItsSuccessorIsElected) {
  advance_time(kCoordinatorSilenceTimeout);
  EXPECT_EQ(coordinator_index_, 1);
  machine_.handle_disconnected();
  machine_.handle_disconnected();
  EXPECT_EQ(coordinator_index_, 1);
}

TEST_F(WorkerMachineTest, KeepsItsLeaderAfterItsOwnPause) {
  machine_.handle_tick(now_ + 1min);
  EXPECT_TRUE(machine_.is_registered());
  EXPECT_TRUE(last_event_.has_heartbeat());
}

}  // namespace
}  // namespace lockstep
