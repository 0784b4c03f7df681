#pragma once

#include <list>

#include "worker/server/program_copy.h"
#include "worker/server/slot_table.h"
#include "worker/server/user_process.h"

namespace lockstep {

/// The process of a task or service instance, and what it holds.
struct Executor {
  Executor(WorkerContext& context, ProcessAssignment assignment);

  PendingOperation program_lease;
  std::filesystem::path program_directory;
  ModificationTimes program_modification_times;
  std::optional<SlotTable::Lease> slot;
  ProcessScope scope;
  UserProcess process;
};

/// Keeps the executors of finished tasks for the next tasks of the same job and program. An idle executor
/// keeps its slot until another process needs it, so that a worker never has more of them than slots.
class ExecutorPool {
 public:
  explicit ExecutorPool(SlotTable& slots) : slots_(slots) {}

  /// Returns nullptr if no idle executor can run the stage.
  std::unique_ptr<Executor> take_executor(const proto::DefineStage& definition);
  /// Kills the executor instead if its task has left a descendant.
  void return_executor(const proto::DefineStage& definition, std::unique_ptr<Executor> executor);

  /// Kills the longest idle executors until `slot_count` slots are free, or none is left.
  void free_slots(size_t slot_count);
  void release_job(JobId job_id);
  void kill_expired_executors(TimePoint now);

 private:
  struct IdleExecutor {
    JobId job_id;
    uint32_t program_index = 0;
    TimePoint expiry_time;
    std::unique_ptr<Executor> executor;
  };

  SlotTable& slots_;
  std::list<IdleExecutor> idle_executors_;  ///< The most recently returned comes first.
};

}  // namespace lockstep
