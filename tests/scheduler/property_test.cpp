// Applies random operations to a Scheduler and checks its decisions against an independent model.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "scheduler/scheduler_fixture.h"

namespace lockstep {
namespace {

class SchedulerModel {
 public:
  SchedulerModel(uint32_t seed, bool has_resources) : random_(seed), has_resources_(has_resources) {
    for (uint32_t index = 1, count = 2 + draw_below(8); index <= count; ++index) {
      Worker worker{.slot_count = 1 + draw_below(8), .has_label = index % 2 == 1};
      if (has_resources) worker.free_gpu_count = draw_below(5);
      if (has_resources) worker.free_memory_bytes = draw_below(100);
      workers_[{index}] = worker;
      scheduler_.set_worker({index}, {worker.slot_count, make_labels(worker.has_label),
                                      static_cast<uint32_t>(worker.free_gpu_count),
                                      static_cast<uint64_t>(worker.free_memory_bytes)});
      scheduler_.set_worker_live({index}, true);
    }
  }

  void apply_random_operation() {
    const uint32_t choice = draw_below(20);
    if (choice < 5) {
      submit_job();
    } else if (choice < 13 && !allocations_.empty()) {
      end_allocation(draw_entry(allocations_).first, /*is_failure=*/draw_below(4) == 0);
    } else if (choice < 15 && !gangs_.empty()) {
      auto& [stage, request] = draw_entry(gangs_);
      request.is_ready = !request.is_ready;
      scheduler_.request_gang(stage, request);
    } else if (choice < 18) {
      set_worker_live(draw_entry(workers_).first, draw_below(3) > 0);
    } else if (choice < 19) {
      auto& [worker_id, worker] = draw_entry(workers_);
      worker.condition = std::array{WorkerCondition{}, kDegraded, kQuarantined, kUnreachable}[draw_below(4)];
      scheduler_.set_worker_condition(worker_id, worker.condition);
    } else if (!jobs_.empty()) {
      remove_job(draw_entry(jobs_).first);
    }
    if (draw_below(2) == 0) check_decisions();
  }

  /// Without new jobs or faults, all demand must be served.
  void check_liveness() {
    for (auto& [worker_id, worker] : workers_) {
      set_worker_live(worker_id, true);
      worker.condition = {};
      scheduler_.set_worker_condition(worker_id, worker.condition);
    }
    while (!task_demands_.empty() || !gangs_.empty()) {
      while (!allocations_.empty()) end_allocation(allocations_.begin()->first, /*is_failure=*/false);
      for (auto& [stage, request] : gangs_) {
        request.is_ready = !task_demands_.contains({stage.job_id, 0}) &&
                           gangs_.lower_bound({stage.job_id, 0})->first == stage;
        scheduler_.request_gang(stage, request);
      }
      check_decisions();
      ASSERT_FALSE(allocations_.empty());
    }
  }

 private:
  struct Worker {
    uint32_t slot_count = 0;
    bool has_label = false;
    bool is_live = true;
    uint32_t used_slot_count = 0;
    WorkerCondition condition;
    int64_t free_gpu_count = 0;
    int64_t free_memory_bytes = 0;

    void add_processes(int64_t count, const RankResources& resources) {
      used_slot_count += count * resources.core_count;
      free_gpu_count -= count * resources.gpu_count;
      free_memory_bytes -= count * static_cast<int64_t>(resources.memory_bytes);
    }
  };

  static std::vector<std::string> make_labels(bool has_label) {
    return std::vector<std::string>(has_label ? 1 : 0, "gpu");
  }
  uint32_t draw_below(size_t limit) { return random_() % limit; }
  template <typename Map>
  typename Map::value_type& draw_entry(Map& entries) {
    return *std::next(entries.begin(), draw_below(entries.size()));
  }

  void set_worker_live(WorkerId worker_id, bool is_live) {
    workers_.at(worker_id).is_live = is_live;
    scheduler_.set_worker_live(worker_id, is_live);
  }

  /// Stage 0 has tasks, and stages 1 and 2 are gangs.
  void submit_job() {
    const JobId job_id{++job_count_};
    const JobPolicy policy{std::to_string(draw_below(3)), static_cast<int32_t>(draw_below(5) / 2),
                           make_labels(draw_below(4) == 0)};
    scheduler_.add_job(job_id, jobs_[job_id] = policy);
    if (draw_below(2) == 0) add_task_demand({job_id, 0}, 1 + draw_below(10));
    for (const uint32_t stage_index : {1, 2}) {
      GangRequest request{1 + draw_below(1 + draw_below(24)), draw_below(3) > 0, draw_below(3) == 0};
      if (has_resources_ && draw_below(3) > 0) {
        request.rank_resources = {1 + draw_below(3), draw_below(3), draw_below(2) == 0 ? 0 : draw_below(40)};
        request.minimum_rank_count = draw_below(3) == 0 ? 1 + draw_below(request.rank_count) : 0;
      }
      resources_[{job_id, stage_index}] = request.rank_resources;
      if (draw_below(2) == 0 ||
          !scheduler_.check_gang_size(request.rank_count, policy.required_labels, request.rank_resources)
               .ok())
        continue;
      scheduler_.request_gang({job_id, stage_index}, gangs_[{job_id, stage_index}] = request);
    }
  }

  void add_task_demand(StageKey stage, uint32_t task_count) {
    scheduler_.set_task_demand(stage, task_demands_[stage] += task_count);
  }

  void remove_job(JobId job_id) {
    scheduler_.remove_job(job_id);
    for (const auto& [allocation_id, allocation] : std::map(allocations_)) {
      if (allocation.stage.job_id == job_id) end_allocation(allocation_id, /*is_failure=*/false);
    }
    const auto belongs_to_job = [&](const auto& entry) { return entry.first.job_id == job_id; };
    std::erase_if(task_demands_, belongs_to_job);
    std::erase_if(gangs_, belongs_to_job);
    jobs_.erase(job_id);
  }

  void end_allocation(AllocationId allocation_id, bool is_failure) {
    const GangPlacement allocation = allocations_.at(allocation_id);
    allocations_.erase(allocation_id);
    scheduler_.release_allocation(allocation_id);
    GangRequest retry{.is_retry = true, .rank_resources = resources_[allocation.stage]};
    for (const WorkerSlots& slots : allocation.workers) {
      workers_.at(slots.worker_id).add_processes(-int64_t{slots.slot_count}, retry.rank_resources);
      retry.rank_count += slots.slot_count;
      retry.previous_nodes.push_back(slots);
    }
    if (!is_failure) return;
    if (allocation.stage.stage_index == 0) {
      add_task_demand(allocation.stage, 1);
    } else {
      scheduler_.request_gang(allocation.stage, gangs_[allocation.stage] = retry);
    }
  }

  bool is_eligible(const Worker& worker, StageKey stage) const {
    return worker.is_live && (worker.has_label || jobs_.at(stage.job_id).required_labels.empty());
  }

  /// Returns the allocation's slot count.
  uint32_t add_allocation(const GangPlacement& allocation) {
    EXPECT_TRUE(allocations_.emplace(allocation.allocation_id, allocation).second);
    uint32_t slot_count = 0;
    for (const WorkerSlots& slots : allocation.workers) {
      Worker& worker = workers_.at(slots.worker_id);
      worker.add_processes(slots.slot_count, resources_[allocation.stage]);
      slot_count += slots.slot_count;
      EXPECT_GT(slots.slot_count, 0U);
      EXPECT_LE(worker.used_slot_count, worker.slot_count);
      EXPECT_TRUE(is_eligible(worker, allocation.stage));
    }
    return slot_count;
  }

  void check_decisions() {
    const SchedulingDecisions decisions =
        scheduler_.make_decisions(now_ += std::chrono::milliseconds(draw_below(500)));
    for (const ProcessPlacement& task : decisions.processes) {
      if (--task_demands_.at(task.stage) == 0) task_demands_.erase(task.stage);
    }
    for (const ProcessPlacement& task : decisions.evictions) {
      EXPECT_EQ(allocations_.at(task.allocation_id).stage.stage_index, 0U);
      EXPECT_TRUE(std::ranges::any_of(gangs_, [&](const auto& gang) {
        return jobs_.at(gang.first.job_id).priority >= jobs_.at(task.stage.job_id).priority;
      }));
      end_allocation(task.allocation_id, /*is_failure=*/true);
    }
    for (const GangPlacement& gang : decisions.gangs) {
      EXPECT_TRUE(gangs_.at(gang.stage).is_ready);
      const GangRequest& request = gangs_.at(gang.stage);
      const uint32_t rank_count = add_allocation(gang);
      EXPECT_LE(rank_count, request.rank_count);
      EXPECT_GE(rank_count, request.minimum_rank_count > 0 ? request.minimum_rank_count : request.rank_count);
      gangs_.erase(gang.stage);
    }
    for (const ProcessPlacement& task : decisions.processes)
      add_allocation({task.allocation_id, task.stage, {{task.worker_id, 1}}});
    for (const auto& [worker_id, worker] : workers_) {
      EXPECT_EQ(scheduler_.get_free_slot_count(worker_id), worker.slot_count - worker.used_slot_count);
      EXPECT_EQ(scheduler_.get_free_gpu_count(worker_id), worker.free_gpu_count);
      EXPECT_EQ(scheduler_.get_free_memory_bytes(worker_id), worker.free_memory_bytes);
    }
    if (decisions.evictions.empty()) check_work_conservation();
  }

  void check_work_conservation() const {
    for (const auto& [worker_id, worker] : workers_) {
      if (worker.used_slot_count == worker.slot_count || worker.condition >= kQuarantined) continue;
      for (const auto& [stage, task_count] : task_demands_) EXPECT_FALSE(is_eligible(worker, stage));
    }
  }

  std::mt19937 random_;
  bool has_resources_;
  std::map<StageKey, RankResources> resources_;
  Scheduler scheduler_;
  TimePoint now_;
  uint64_t job_count_ = 0;
  std::map<WorkerId, Worker> workers_;
  std::map<JobId, JobPolicy> jobs_;
  std::map<StageKey, uint32_t> task_demands_;
  std::map<StageKey, GangRequest> gangs_;
  std::map<AllocationId, GangPlacement> allocations_;
};

TEST(SchedulerPropertyTest, RandomHistoriesAreSafeAndLive) {
  for (uint32_t seed = 0; seed < 3500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    SchedulerModel model(seed, /*has_resources=*/seed >= 2000);
    for (int step = 0; step < 300; ++step) model.apply_random_operation();
    model.check_liveness();
  }
}

}  // namespace
}  // namespace lockstep
