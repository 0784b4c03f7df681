#pragma once

#include <list>

#include "net/connection.h"
#include "process/line_reader.h"
#include "process/process_supervisor.h"
#include "proto/runtime.pb.h"
#include "proto/worker.pb.h"
#include "worker/server/worker_context.h"

namespace lockstep {

/// What a process currently runs. A callback may destroy or reassign the process.
struct ProcessAssignment {
  uint64_t job_id = 0;  ///< With 0, no log is forwarded.
  uint32_t stage_index = 0;
  uint64_t attempt_id = 0;
  uint32_t attempt_number = 0;
  uint32_t process_index = 0;
  std::string name;  ///< The subject of error messages, such as "rank 3".

  std::function<void(proto::ProcessMessage&, std::vector<FileDescriptor>)> on_message;
  /// Follows all of the process's messages and output.
  std::function<void(ProcessExit)> on_exit;
  /// The process is suspended, waits for a file system at its start, or has sent an invalid message.
  std::function<void(proto::Failure)> on_failure;
};

/// A process that runs user code, with its socket to the worker and its captured output. It forwards logs,
/// progress and previews to the coordinator. Destruction kills the process group.
class UserProcess {
 public:
  UserProcess(WorkerContext& context, ProcessAssignment assignment, Duration inspection_interval);
  UserProcess(const UserProcess&) = delete;

  void assign_work(ProcessAssignment assignment);

  /// Creates the process, which then waits for execute_program. A valid `extra_descriptor` follows
  /// kRuntimeDescriptor.
  Status fork_process(const ProcessImage& image, FileDescriptor extra_descriptor = {});
  Status execute_program(const Environment& environment);
  /// False while a process of fork_process enters its working directory and opens its program.
  bool is_ready() const { return forked_process_.is_ready(); }

  /// The child's ends of the channels of a process.
  struct ChildDescriptors {
    /// Returns the descriptors from 1 on.
    std::vector<FileDescriptor> list_by_number() &&;

    FileDescriptor socket;
    FileDescriptor standard_output;
    FileDescriptor standard_error;
  };
  /// With adopt_process, the alternative to fork_process for a process that a template forks. It closes
  /// the channels of an earlier call.
  Result<ChildDescriptors> create_channels();
  Status adopt_process(pid_t pid);

  void send_message(proto::SupervisorMessage message, std::vector<FileDescriptor> descriptors = {});
  /// `memory_file` may be invalid.
  void send_reply(uint64_t request_id, proto::Reply reply = {}, FileDescriptor memory_file = {});
  void send_error(uint64_t request_id, const Status& error);
  /// Leads to on_exit if is_running().
  void kill_process();
  /// Signals the process alone, not its group. Does nothing unless it runs.
  void signal_process(int signal_number);
  /// Forwards all output that the process has written.
  void flush_output();

  /// Returns a failure of this process, with the end of its log.
  proto::Failure make_failure(const Status& status, bool is_user_failure);
  /// Describes an exit before the process's work was complete.
  proto::Failure make_exit_failure(ProcessExit exit);

  /// Whether the process has been created and on_exit has not been called.
  bool is_running() const { return child_ != nullptr; }
  pid_t pid() const { return pid_; }
  const std::string& name() const { return assignment_->name; }

 private:
  /// Reports a failure if the process is still waiting for a file system after the timeout.
  void watch_startup();
  void handle_frame(Frame frame);
  void report_protocol_error(std::string_view reason);
  void handle_socket_closed(const Status& reason);
  void handle_exit(ProcessExit exit);
  void report_exit();
  void handle_suspension(pid_t pid);
  void forward_lines(std::string lines, bool is_standard_error);
  proto::ProcessOutput make_output() const;

  WorkerContext& context_;
  std::shared_ptr<const ProcessAssignment> assignment_;  ///< Shared, so that it outlives its own callback.
  Duration inspection_interval_;
  std::unique_ptr<Connection> connection_;
  int socket_ = -1;  ///< Owned by connection_, and -1 once that has closed it.
  std::list<LineReader> output_readers_;
  std::string log_tail_;
  ForkedProcess forked_process_;
  Timer startup_timer_;
  pid_t pid_ = 0;
  std::optional<ProcessExit> exit_;
  std::unique_ptr<ChildProcess> child_;
};

}  // namespace lockstep
