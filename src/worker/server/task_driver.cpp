#include "worker/server/task_driver.h"

#include "worker/core/failure.h"
#include "worker/server/job_isolation.h"
#include "worker/server/process_setup.h"
#include "worker/server/program_cache.h"
#include "worker/server/warm_templates.h"

namespace lockstep {

TaskDriver::TaskDriver(WorkerContext& context, ExecutorPool& pool, proto::LaunchTask launch,
                       std::shared_ptr<const proto::DefineStage> definition, Callbacks callbacks,
                       std::filesystem::path state_directory, int stop_signal)
    : context_(context),
      pool_(pool),
      launch_(std::move(launch)),
      definition_(std::move(definition)),
      callbacks_(std::move(callbacks)),
      state_directory_(std::move(state_directory)),
      stop_signal_(stop_signal),
      deferred_(context.loop) {
  const auto& labels = definition_->required_labels();
  output_.emplace(
      context_.loop, context_.storage,
      PartWriter::Options{.writer_id = launch_.attempt().attempt_id(),
                          .replication_factor = launch_.output_replication_factor(),
                          .required_labels = {labels.begin(), labels.end()},
                          .on_complete = std::bind_front(&TaskDriver::handle_output_stored, this)});
  if (can_reuse_executor()) executor_ = pool_.take_executor(*definition_);
  if (executor_) {
    executor_->process.assign_work(make_assignment());
    run_task();
    return;
  }
  executor_ = std::make_unique<Executor>(context_, make_assignment());
  executor_->program_lease = context_.programs.acquire_program(
      *definition_, nullptr, [this](const Result<std::filesystem::path>& directory) {
        const Status status = directory.ok() ? start_process(*directory) : directory.status();
        if (!status.ok()) handle_started(status);
      });
}

void TaskDriver::handle_started(const Status& status) {
  if (status.ok()) return run_task();
  proto::Failure failure = make_infrastructure_failure(status.with_context("start the task"));
  failure.set_is_user_failure(!context_.isolation.check_user(*definition_).ok());
  fail_task(std::move(failure));
}

void TaskDriver::kill_task() {
  fail_task(make_infrastructure_failure({ErrorCode::kAborted, "the coordinator killed the task"}));
}

void TaskDriver::send_stop_signal(int signal_number) {
  stop_signal_ = signal_number;
  if (executor_) executor_->process.signal_process(signal_number);
}

ProcessAssignment TaskDriver::make_assignment() {
  const proto::TaskAttempt& attempt = launch_.attempt();
  const bool is_service = definition_->stage().kind() == proto::STAGE_KIND_SERVICE;
  return {.job_id = attempt.job_id(),
          .stage_index = attempt.stage_index(),
          .attempt_id = attempt.attempt_id(),
          .attempt_number = attempt.attempt_number(),
          .process_index = attempt.task_index(),
          .name = fmt::format("{} {}", is_service ? "service instance" : "task", attempt.task_index()),
          .on_message = std::bind_front(&TaskDriver::handle_message, this),
          .on_exit = std::bind_front(&TaskDriver::handle_exit, this),
          .on_failure = std::bind_front(&TaskDriver::handle_process_failure, this)};
}

Status TaskDriver::start_process(const std::filesystem::path& program_directory) {
  executor_->program_directory = program_directory;
  executor_->program_modification_times = list_modification_times(program_directory);
  Environment environment = make_stage_environment(context_.configuration, *definition_, program_directory);
  if (definition_->stage().kind() == proto::STAGE_KIND_TASK) {
    pool_.free_slots(1);
    if (const auto gpus = executor_->slot.emplace(context_.slots).get_visible_gpus())
      environment[kGpuVariable] = *gpus;
  }
  if (!definition_->program().uses_runtime()) {
    environment["LOCKSTEP_TASK_INDEX"] = std::to_string(launch_.attempt().task_index());
    environment["LOCKSTEP_TASK_COUNT"] = std::to_string(launch_.task_count());
    environment["LOCKSTEP_ATTEMPT_NUMBER"] = std::to_string(launch_.attempt().attempt_number());
  }
  ProcessImage image = make_process_image(context_.configuration, *definition_, program_directory);
  executor_->scope.mark_image(image);
  if (definition_->stage().kind() == proto::STAGE_KIND_SERVICE) {
    LOCKSTEP_ASSIGN_OR_RETURN(environment["LOCKSTEP_CLUSTER"],
                              context_.isolation.isolate_service(*definition_, state_directory_, image));
  } else {
    LOCKSTEP_RETURN_IF_ERROR(context_.isolation.isolate_process(*definition_, image));
  }
  process_start_ = context_.warm_templates->start_process(
      executor_->process, {*definition_,
                           std::move(image),
                           std::move(environment),
                           {},
                           std::bind_front(&TaskDriver::handle_started, this)});
  return {};
}

void TaskDriver::run_task() {
  deferred_.post([this, pid = executor_->process.pid()] { callbacks_.on_started(pid); });
  reads_.emplace(context_.storage, executor_->process, std::bind_front(&TaskDriver::fail_task, this));
  if (!definition_->program().uses_runtime()) return;
  proto::SupervisorMessage message;
  proto::RunTask& command = *message.mutable_run_task();
  command.set_job_id(launch_.attempt().job_id());
  command.set_task_index(launch_.attempt().task_index());
  command.set_task_count(launch_.task_count());
  command.set_attempt_number(launch_.attempt().attempt_number());
  *command.mutable_stage() = definition_->stage();
  command.set_user(definition_->user());
  command.set_state_directory(state_directory_);
  command.set_stop_signal(stop_signal_);
  executor_->process.send_message(message);
}

void TaskDriver::handle_message(proto::ProcessMessage& message, std::span<const FileDescriptor> descriptors) {
  if (state_ != State::kRunning) return;
  if (message.has_read()) return handle_read(message.request_id(), *message.mutable_read());
  if (message.has_finish()) return handle_finish(message.finish());
  UserProcess& process = executor_->process;
  if (!message.has_write() || message.write().is_checkpoint()) {
    const Status status = make_error(ErrorCode::kInvalidArgument,
                                     "{} sent a request that only a rank may send", process.name());
    return fail_task(process.make_failure(status, /*is_user_failure=*/true));
  }
  Result<MappedWrite> write = MappedWrite::map_write(std::move(*message.mutable_write()), descriptors);
  if (!write.ok()) return fail_task(process.make_failure(write.status(), /*is_user_failure=*/true));
  output_->add_write(0, std::move(*write), [this, request_id = message.request_id()] {
    if (state_ == State::kRunning) executor_->process.send_reply(request_id);
  });
}

void TaskDriver::handle_read(uint64_t request_id, proto::Read& read) {
  const auto& inputs = definition_->stage().inputs();
  if (read.keys().empty() && std::cmp_less(read.input_index(), inputs.size()) &&
      inputs[static_cast<int>(read.input_index())].edge() != proto::EDGE_KIND_BROADCAST) {
    read.add_keys(launch_.attempt().task_index());
  }
  const auto& shared_inputs = definition_->shared_inputs();
  const bool is_shared = std::cmp_less(read.input_index(), shared_inputs.size()) &&
                         !shared_inputs[static_cast<int>(read.input_index())].parts().empty();
  reads_->serve_read(request_id, read, is_shared ? shared_inputs : launch_.inputs(), nullptr);
}

void TaskDriver::handle_finish(const proto::Finish& finish) {
  if (const Status status = to_status(finish.error()); !status.ok()) {
    return fail_task(executor_->process.make_failure(status, /*is_user_failure=*/true));
  }
  state_ = State::kStoringOutput;
  outcome_.mutable_attempt()->set_is_stopping(finish.had_stop_request());
  executor_->process.flush_output();
  reads_.reset();
  std::unique_ptr<Executor> executor = std::move(executor_);
  if (can_reuse_executor()) pool_.return_executor(*definition_, std::move(executor));
  output_->finish_parts();
}

void TaskDriver::handle_process_failure(proto::Failure failure) {
  // A suspended instance of a stateful service may hold data that exists nowhere else.
  if (failure.is_user_failure() || !definition_->stage().has_stateful_service())
    fail_task(std::move(failure));
}

void TaskDriver::handle_exit(ProcessExit exit) {
  if (state_ == State::kFinished) return report_outcome();
  if (exit.is_success() && !definition_->program().uses_runtime()) return handle_finish({});
  fail_task(executor_->process.make_exit_failure(exit));
}

void TaskDriver::handle_output_stored(Result<std::vector<proto::Part>> parts) {
  if (!parts.ok()) {
    proto::Failure failure =
        make_infrastructure_failure(parts.status().with_context("store the task's output"));
    // No other worker answers, so they cannot read this worker's earlier output either.
    if (parts.status().code() == ErrorCode::kUnavailable)
      failure.set_suspect_worker_id(context_.configuration.worker_id);
    return fail_task(std::move(failure));
  }
  state_ = State::kFinished;
  for (proto::Part& part : *parts) outcome_.mutable_parts()->Add(std::move(part));
  report_outcome();
}

void TaskDriver::fail_task(proto::Failure failure) {
  if (std::exchange(state_, State::kFinished) == State::kFinished) return;
  *outcome_.mutable_failure() = std::move(failure);
  reads_.reset();
  output_.reset();
  if (!executor_ || !executor_->process.is_running()) return report_outcome();
  executor_->slot.reset();
  executor_->process.kill_process();
}

void TaskDriver::report_outcome() {
  process_start_.reset();
  executor_.reset();
  deferred_.post([this] { std::exchange(callbacks_.on_finished, nullptr)(std::move(outcome_)); });
}

bool TaskDriver::can_reuse_executor() const {
  return definition_->program().uses_runtime() && definition_->stage().kind() == proto::STAGE_KIND_TASK;
}

}  // namespace lockstep
