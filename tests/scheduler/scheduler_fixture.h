#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <set>

#include "scheduler/scheduler.h"

namespace lockstep {

inline constexpr WorkerCondition kDegraded{HealthState::kDegraded, 1};
inline constexpr WorkerCondition kQuarantined{HealthState::kQuarantined, 8};
inline constexpr WorkerCondition kUnreachable{HealthState::kQuarantined, 9, true};

class SchedulerFixture : public testing::Test {
 protected:
  void add_workers(const std::vector<uint32_t>& slot_counts, const std::vector<std::string>& labels = {}) {
    for (const uint32_t slot_count : slot_counts) {
      scheduler_.set_worker({++worker_count_}, {slot_count, labels});
      scheduler_.set_worker_live({worker_count_}, true);
    }
  }

  /// Returns the job's first stage.
  StageKey add_job(const JobPolicy& policy = {}) {
    scheduler_.add_job({++job_count_}, policy);
    return {{job_count_}, 0};
  }

  StageKey submit_tasks(uint32_t task_count, const JobPolicy& policy = {}) {
    const StageKey stage = add_job(policy);
    scheduler_.set_task_demand(stage, task_count);
    return stage;
  }

  StageKey submit_gang(const GangRequest& request, const JobPolicy& policy = {}) {
    const StageKey stage = add_job(policy);
    scheduler_.request_gang(stage, request);
    return stage;
  }

  SchedulingDecisions make_decisions(Duration elapsed = {}) {
    return scheduler_.make_decisions(now_ += elapsed);
  }

  /// Expects that the next decisions start exactly the gang of `stage`.
  GangPlacement expect_gang_start(StageKey stage) {
    const SchedulingDecisions decisions = make_decisions();
    EXPECT_EQ(decisions.gangs.size(), 1U);
    EXPECT_EQ(decisions.gangs.at(0).stage, stage);
    return decisions.gangs.at(0);
  }

  void release_tasks(std::span<const ProcessPlacement> tasks) {
    for (const ProcessPlacement& task : tasks) scheduler_.release_allocation(task.allocation_id);
  }

  static std::vector<uint32_t> list_worker_ids(const auto& placements) {
    std::vector<uint32_t> worker_ids;
    for (const auto& placement : placements) worker_ids.push_back(placement.worker_id.value);
    return worker_ids;
  }

  static int64_t count_processes(const SchedulingDecisions& decisions, StageKey stage) {
    return std::ranges::count(decisions.processes, stage, &ProcessPlacement::stage);
  }

  Scheduler scheduler_;
  TimePoint now_;
  uint32_t worker_count_ = 0;
  uint64_t job_count_ = 0;
};

}  // namespace lockstep
