#include "worker/server/user_process.h"

#include <sys/socket.h>

#include <csignal>

#include "cluster/configuration.h"
#include "common/error_message.h"
#include "common/runtime_protocol.h"
#include "process/process_inspection.h"
#include "worker/core/failure.h"
#include "worker/server/output_forwarder.h"

namespace lockstep {
namespace {

constexpr size_t kLogTailSizeBytes = 4096;
constexpr Duration kFileSystemTimeout = std::chrono::seconds(15);

/// These signals come from an operator or from the kernel's out-of-memory killer, not from a defect.
bool is_external_signal(int signal_number) {
  return signal_number == SIGKILL || signal_number == SIGTERM || signal_number == SIGHUP;
}

std::string_view get_last_line(std::string_view text) {
  if (text.ends_with('\n')) text.remove_suffix(1);
  return text.substr(text.rfind('\n') + 1);
}

proto::LogChunk make_chunk(const ProcessAssignment& assignment, std::string text) {
  proto::LogChunk chunk;
  chunk.set_stage_index(assignment.stage_index);
  chunk.set_attempt_number(assignment.attempt_number);
  chunk.set_process_index(assignment.process_index);
  chunk.set_text(std::move(text));
  return chunk;
}

}  // namespace

UserProcess::UserProcess(WorkerContext& context, ProcessAssignment assignment, Duration inspection_interval)
    : context_(context), inspection_interval_(inspection_interval), startup_timer_(context.loop) {
  assign_work(std::move(assignment));
}

void UserProcess::assign_work(ProcessAssignment assignment) {
  assignment_ = std::make_shared<const ProcessAssignment>(std::move(assignment));
  log_tail_.clear();
}

Status UserProcess::fork_process(const ProcessImage& image, FileDescriptor extra_descriptor) {
  LOCKSTEP_ASSIGN_OR_RETURN(ChildDescriptors channels, create_channels());
  std::vector<FileDescriptor> descriptors = std::move(channels).list_by_number();
  if (extra_descriptor.is_valid()) descriptors.push_back(std::move(extra_descriptor));
  LOCKSTEP_ASSIGN_OR_RETURN(forked_process_, ForkedProcess::fork_child(image, descriptors));
  const Status status = adopt_process(forked_process_.pid());
  if (!status.ok()) kill(forked_process_.pid(), SIGKILL);
  watch_startup();
  return status;
}

Status UserProcess::execute_program(const Environment& environment) {
  // The deadline of an earlier step continues.
  if (forked_process_.is_ready()) watch_startup();
  return forked_process_.execute_program(environment);
}

void UserProcess::watch_startup() {
  startup_timer_.start(kFileSystemTimeout, [this] {
    const std::optional<std::string> operation = forked_process_.describe_file_operation();
    if (!operation) return forked_process_.release_unused_memory();
    // It may only lack a CPU.
    if (const auto usage = read_main_thread_usage(pid_); usage && usage->is_runnable) return watch_startup();
    const Status status = make_error(
        ErrorCode::kDeadlineExceeded, "{} cannot {} on worker {}: the file system has not answered for {} s",
        name(), *operation, context_.configuration.worker_id, to_seconds(kFileSystemTimeout));
    std::shared_ptr(assignment_)->on_failure(make_failure(status, /*is_user_failure=*/false));
  });
}

std::vector<FileDescriptor> UserProcess::ChildDescriptors::list_by_number() && {
  std::vector<FileDescriptor> descriptors;
  for (FileDescriptor* descriptor : {&standard_output, &standard_error, &socket})
    descriptors.push_back(std::move(*descriptor));
  return descriptors;
}

Result<UserProcess::ChildDescriptors> UserProcess::create_channels() {
  output_readers_.clear();
  ChildDescriptors child_ends;
  for (const bool is_standard_error : {false, true}) {
    LOCKSTEP_ASSIGN_OR_RETURN(DescriptorPair pipe, create_pipe());
    (is_standard_error ? child_ends.standard_error : child_ends.standard_output) = std::move(pipe.child_end);
    LineReader::Callbacks callbacks{
        .on_lines = [=, this](std::string lines) { forward_lines(std::move(lines), is_standard_error); },
        .is_congested = [this] { return context_.output.is_congested(); }};
    output_readers_.emplace_back(context_.loop, std::move(pipe.parent_end), std::move(callbacks));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(DescriptorPair sockets, create_socket_pair());
  child_ends.socket = std::move(sockets.child_end);
  socket_ = sockets.parent_end.get();
  connection_ =
      Connection::create(context_.loop, std::move(sockets.parent_end),
                         {.on_frame = [this](Frame frame) { handle_frame(std::move(frame)); },
                          .on_closed = [this](const Status& reason) { handle_socket_closed(reason); }});
  return child_ends;
}

Status UserProcess::adopt_process(pid_t pid) {
  ChildProcess::Options options{
      .inspection_interval = inspection_interval_,
      .on_exit = [this](ProcessExit exit) { handle_exit(exit); },
      .on_suspended = [this](pid_t suspended_pid) { handle_suspension(suspended_pid); }};
  LOCKSTEP_ASSIGN_OR_RETURN(child_, context_.supervisor.supervise_process(pid, std::move(options)));
  pid_ = pid;
  return {};
}

void UserProcess::send_message(proto::SupervisorMessage message, std::vector<FileDescriptor> descriptors) {
  message.set_protocol_version(kRuntimeProtocolVersion);
  connection_->send(message.SerializeAsString(), std::move(descriptors));
}

void UserProcess::send_reply(uint64_t request_id, proto::Reply reply, FileDescriptor memory_file) {
  proto::SupervisorMessage message;
  *message.mutable_reply() = std::move(reply);
  message.mutable_reply()->set_request_id(request_id);
  std::vector<FileDescriptor> descriptors;
  if (memory_file.is_valid()) descriptors.push_back(std::move(memory_file));
  send_message(std::move(message), std::move(descriptors));
}

void UserProcess::send_error(uint64_t request_id, const Status& error) {
  proto::Reply reply;
  *reply.mutable_error() = to_proto(error);
  send_reply(request_id, std::move(reply));
}

void UserProcess::kill_process() {
  if (child_) child_->kill_group();
}

void UserProcess::signal_process(int signal_number) {
  if (child_ && !exit_) kill(pid_, signal_number);
}

void UserProcess::flush_output() {
  for (LineReader& reader : output_readers_) reader.flush_lines();
}

proto::Failure UserProcess::make_failure(const Status& status, bool is_user_failure) {
  flush_output();
  proto::Failure failure = make_user_failure(status, assignment_->process_index);
  failure.set_is_user_failure(is_user_failure);
  failure.set_log_tail(log_tail_);
  return failure;
}

proto::Failure UserProcess::make_exit_failure(ProcessExit exit) {
  std::string message = fmt::format("{} {}", name(), exit.to_string());
  if (exit.is_success()) message += " before its stage function returned";
  if (exit.exit_status == kExecFailureExitStatus && !log_tail_.empty())
    message += fmt::format(": {}", get_last_line(log_tail_));
  const bool is_killed = is_external_signal(exit.signal_number);
  proto::Failure failure = make_failure({ErrorCode::kInternal, message}, /*is_user_failure=*/!is_killed);
  failure.set_is_killed(is_killed);
  return failure;
}

void UserProcess::handle_frame(Frame frame) {
  proto::ProcessMessage message;
  if (!message.ParseFromString(frame.bytes))
    return report_protocol_error("a malformed message, or a metric or preview name that is not UTF-8");
  if (const uint32_t version = get_protocol_version(message.protocol_version());
      version != kRuntimeProtocolVersion) {
    const Status status = make_error(
        ErrorCode::kInvalidArgument,
        "{} has runtime protocol version {}, but worker {} has version {}; link the program with the "
        "cluster's release of Lockstep, or install that release's Python package, and submit the job again",
        name(), version, context_.configuration.worker_id, kRuntimeProtocolVersion);
    proto::Failure failure = make_failure(status, /*is_user_failure=*/true);
    failure.set_is_permanent(true);
    return std::shared_ptr(assignment_)->on_failure(std::move(failure));
  }
  if (message.has_progress() || message.has_preview() || message.has_work()) {
    proto::ProcessOutput output = make_output();
    output.set_allocated_progress(message.release_progress());
    output.set_allocated_preview(message.release_preview());
    output.set_allocated_work(message.release_work());
    return context_.output.forward_output(std::move(output));
  }
  if (message.has_span_batch()) {
    proto::ProcessOutput output = make_output();
    *output.mutable_span_batch() = make_chunk(*assignment_, std::move(*message.mutable_span_batch()));
    return context_.output.forward_output(std::move(output));
  }
  std::shared_ptr(assignment_)->on_message(message, std::move(frame.descriptors));
}

void UserProcess::report_protocol_error(std::string_view reason) {
  const Status status = make_error(ErrorCode::kInvalidArgument,
                                   "{} wrote invalid data to LOCKSTEP_RUNTIME_FD: {}", name(), reason);
  std::shared_ptr(assignment_)->on_failure(make_failure(status, /*is_user_failure=*/true));
}

void UserProcess::handle_socket_closed(const Status& reason) {
  socket_ = -1;
  if (exit_) return report_exit();
  if (reason.code() == ErrorCode::kInternal) {
    const Status status =
        reason.with_context(fmt::format("the worker cannot receive a message of {}", name()));
    return std::shared_ptr(assignment_)->on_failure(make_failure(status, /*is_user_failure=*/false));
  }
  if (reason.code() != ErrorCode::kUnavailable) report_protocol_error(reason.message());
}

void UserProcess::handle_exit(ProcessExit exit) {
  exit_ = exit;
  if (socket_ < 0) return report_exit();
  // The connection delivers the remaining messages and then closes, even if a descendant holds the other end.
  shutdown(socket_, SHUT_RD);
}

void UserProcess::report_exit() {
  flush_output();
  child_.reset();
  std::shared_ptr(assignment_)->on_exit(*exit_);
}

void UserProcess::handle_suspension(pid_t pid) {
  const Status status =
      make_error(ErrorCode::kUnavailable, "{} was stopped or frozen for more than {} s (pid {})", name(),
                 to_seconds(kSuspensionTimeout), pid);
  std::shared_ptr(assignment_)->on_failure(make_failure(status, /*is_user_failure=*/false));
}

void UserProcess::forward_lines(std::string lines, bool is_standard_error) {
  log_tail_.append(lines, lines.size() - std::min(lines.size(), kLogTailSizeBytes));
  log_tail_.erase(0, log_tail_.size() - std::min(log_tail_.size(), kLogTailSizeBytes));
  if (assignment_->job_id == 0) return;
  proto::ProcessOutput output = make_output();
  proto::LogChunk& chunk = *output.add_logs();
  chunk = make_chunk(*assignment_, std::move(lines));
  chunk.set_is_standard_error(is_standard_error);
  context_.output.forward_output(std::move(output));
}

proto::ProcessOutput UserProcess::make_output() const {
  proto::ProcessOutput output;
  output.set_job_id(assignment_->job_id);
  output.set_stage_index(assignment_->stage_index);
  output.set_attempt_id(assignment_->attempt_id);
  return output;
}

}  // namespace lockstep
