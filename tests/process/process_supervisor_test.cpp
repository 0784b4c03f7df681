#include "process/process_supervisor.h"

#include <unistd.h>

#include <csignal>

#include "process/line_reader.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

class ProcessSupervisorTest : public testing::Test {
 protected:
  void fork_program(std::vector<std::string> arguments) {
    DescriptorPair pipe = create_pipe().value();
    const std::array descriptors{pipe.child_end.duplicate().value(), std::move(pipe.child_end)};
    ProcessImage image{std::move(arguments), {"/nonexistent", "/usr"}};
    scope_->mark_image(image);
    process_ = ForkedProcess::fork_child(image, descriptors).value();
    child_ =
        supervisor_
            ->supervise_process(process_.pid(), {.inspection_interval = 500ms,
                                                 .on_exit = [this](ProcessExit exit) { exit_ = exit; },
                                                 .on_suspended = [this](pid_t pid) { suspended_pid_ = pid; }})
            .value();
    reader_.emplace(
        loop_, std::move(pipe.parent_end),
        LineReader::Callbacks{[this](const std::string& lines) { output_ += lines; }, [] { return false; }});
  }

  void execute_program() {
    const Environment environment{{"PATH", "/usr/bin:/bin"}, {"NAME", "value"}};
    ASSERT_OK(process_.execute_program(environment));
  }

  void run_script(const std::string& script) {
    fork_program({"sh", "-c", script});
    execute_program();
  }

  bool wait_until(const std::function<bool()>& condition) {
    Timer poll_timer(loop_);
    poll_timer.start_periodic(2ms, [] {});
    return loop_.run_until(condition, 60s);
  }

  ProcessExit wait_for_exit() {
    EXPECT_TRUE(wait_until([this] { return exit_.has_value(); }));
    reader_->flush_lines();
    return exit_.value();
  }

  pid_t read_printed_pid() {
    EXPECT_TRUE(wait_until([this] { return !output_.empty(); }));
    return std::stoi(output_);
  }

  bool wait_until_reaped(pid_t pid) {
    return wait_until([pid] { return kill(pid, 0) != 0; });
  }

  void stop_process(pid_t pid) {
    kill(pid, SIGSTOP);
    ASSERT_TRUE(wait_until([pid] { return find_suspended_process(pid).has_value(); }));
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;)
      supervisor_->handle_tick(now_ += 250ms);
  }

  EventLoop loop_;
  std::unique_ptr<ProcessSupervisor> supervisor_ = ProcessSupervisor::create(loop_).value();
  TimePoint now_ = Clock::now();
  std::optional<ProcessScope> scope_{std::in_place, *supervisor_};
  ForkedProcess process_;
  std::unique_ptr<ChildProcess> child_;
  std::optional<LineReader> reader_;
  std::string output_;
  std::optional<ProcessExit> exit_;
  pid_t suspended_pid_ = 0;
};

TEST_F(ProcessSupervisorTest, RunsAProgramWithItsEnvironmentAndTheFirstExistingDirectory) {
  run_script("echo $NAME; pwd >&2; printf incomplete; exit 3");
  EXPECT_EQ(wait_for_exit().to_string(), "exited with status 3");
  EXPECT_EQ(output_, "value\n/usr\nincomplete\n");
}

TEST_F(ProcessSupervisorTest, PassesNoOtherDescriptor) {
  const FileDescriptor inheritable_descriptor(dup(STDERR_FILENO));
  run_script("ls /proc/$$/fd; true");
  wait_for_exit();
  EXPECT_EQ(output_, "0\n1\n2\n");
}

TEST_F(ProcessSupervisorTest, DeliversLinesBeyondTheLineLimitUnchanged) {
  run_script("head -c 300000 /dev/zero; echo");
  wait_for_exit();
  EXPECT_TRUE(output_ == std::string(300000, '\0') + '\n');
}

TEST_F(ProcessSupervisorTest, ExplainsAFailedExec) {
  fork_program({"no-such-program"});
  execute_program();
  EXPECT_EQ(wait_for_exit().exit_status, kExecFailureExitStatus);
  EXPECT_EQ(output_, "lockstep: cannot execute no-such-program: No such file or directory\n");
}

TEST_F(ProcessSupervisorTest, KillsAProcessThatHasNotCalledExec) {
  fork_program({"echo", "started"});
  child_->kill_group();
  EXPECT_EQ(wait_for_exit().to_string(), "was killed by signal 9 (SIGKILL)");
  EXPECT_EQ(output_, "");
}

TEST_F(ProcessSupervisorTest, KillsTheGroupWhenItsLeaderExits) {
  run_script("sleep 1000 & echo $!");
  EXPECT_TRUE(wait_until_reaped(read_printed_pid()));
}

TEST_F(ProcessSupervisorTest, KillsADaemonWhenItsScopeEnds) {
  const ProcessScope other_scope(*supervisor_);
  run_script("setsid env -i /bin/sh -c 'echo $$; exec /bin/sleep 1000' & wait");
  const pid_t daemon_pid = read_printed_pid();
  child_->kill_group();
  wait_for_exit();
  EXPECT_TRUE(scope_->has_orphans());
  EXPECT_FALSE(other_scope.has_orphans());
  scope_.reset();
  EXPECT_TRUE(wait_until_reaped(daemon_pid));
}

TEST_F(ProcessSupervisorTest, ReportsAStoppedDescendant) {
  run_script("sleep 1000 & echo $!; wait");
  const pid_t descendant_pid = read_printed_pid();
  advance_time(10s);
  EXPECT_EQ(suspended_pid_, 0);
  stop_process(descendant_pid);
  EXPECT_TRUE(wait_until([&] {
    advance_time(250ms);
    return suspended_pid_ == descendant_pid;
  }));
}

TEST_F(ProcessSupervisorTest, ToleratesRepeatedShortStopsThatEverySampleSees) {
  run_script("echo $$; exec sleep 1000");
  const pid_t pid = read_printed_pid();
  for (int repeat_index = 0; repeat_index < 10; ++repeat_index) {
    stop_process(pid);
    advance_time(500ms);
    kill(pid, SIGCONT);
  }
  EXPECT_EQ(suspended_pid_, 0);
}

}  // namespace
}  // namespace lockstep
