#include "worker/server/executor_pool.h"

namespace lockstep {
namespace {

constexpr Duration kIdleExecutorTimeout = std::chrono::seconds(10);
/// Thousands of tasks may share a host, and no peer waits for a frozen one.
constexpr Duration kTaskInspectionInterval = std::chrono::seconds(30);

}  // namespace

Executor::Executor(WorkerContext& context, ProcessAssignment assignment)
    : scope(context.supervisor), process(context, std::move(assignment), kTaskInspectionInterval) {}

std::unique_ptr<Executor> ExecutorPool::take_executor(const proto::DefineStage& definition) {
  // CUDA_VISIBLE_DEVICES cannot change in a running process.
  idle_executors_.remove_if([](const IdleExecutor& idle) {
    return idle.executor->slot && !idle.executor->slot->has_current_gpus();
  });
  const auto entry = std::ranges::find_if(idle_executors_, [&](const IdleExecutor& idle) {
    return idle.job_id.value == definition.job_id() &&
           idle.program_index == definition.stage().program_index();
  });
  if (entry == idle_executors_.end()) return nullptr;
  std::unique_ptr<Executor> executor = std::move(entry->executor);
  idle_executors_.erase(entry);
  return executor;
}

void ExecutorPool::return_executor(const proto::DefineStage& definition, std::unique_ptr<Executor> executor) {
  UserProcess& process = executor->process;
  if (!process.is_running() || !list_children(process.pid()).empty() || executor->scope.has_orphans()) return;
  // The next task must see the files as they were uploaded.
  if (list_modification_times(executor->program_directory) != executor->program_modification_times) return;
  idle_executors_.push_front({{definition.job_id()},
                              definition.stage().program_index(),
                              Clock::now() + kIdleExecutorTimeout,
                              std::move(executor)});
  const auto discard_executor = [this, entry = idle_executors_.begin()](auto&&...) {
    idle_executors_.erase(entry);
  };
  process.assign_work({.job_id = definition.job_id(),
                       .stage_index = definition.stage_index(),
                       .name = "an idle executor",
                       .on_message = discard_executor,
                       .on_exit = discard_executor,
                       .on_failure = discard_executor});
}

void ExecutorPool::free_slots(size_t slot_count) {
  while (!idle_executors_.empty() && slots_.get_free_slot_count() < slot_count) idle_executors_.pop_back();
}

void ExecutorPool::release_job(JobId job_id) {
  idle_executors_.remove_if([job_id](const IdleExecutor& idle) { return idle.job_id == job_id; });
}

void ExecutorPool::kill_expired_executors(TimePoint now) {
  while (!idle_executors_.empty() && idle_executors_.back().expiry_time <= now) idle_executors_.pop_back();
}

}  // namespace lockstep
