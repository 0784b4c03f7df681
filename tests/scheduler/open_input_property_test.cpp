// Random histories of gangs whose input depends on their own tasks and on earlier jobs, with and without
// accounts and checkpoints.
#include <random>

#include "proto/account.pb.h"
#include "scheduler/scheduler_fixture.h"

namespace lockstep {
namespace {

/// Each job has tasks in stage 0, and a gang in stage 1. The gang can end only after the tasks. A loading
/// gang also lacks its input until the earlier jobs of its user have ended, as in a pipeline.
class OpenInputModel {
 public:
  OpenInputModel(uint32_t seed, bool has_accounts) : random_(seed), has_accounts_(has_accounts) {
    for (uint32_t index = 1, count = 2 + draw_below(5); index <= count; ++index) {
      const WorkerResources& worker =
          workers_[{index}] = {1 + draw_below(6), {}, draw_below(4), draw_below(100)};
      scheduler_.set_worker({index}, worker);
      scheduler_.set_worker_live({index}, true);
    }
    if (has_accounts) change_accounts();
  }

  void apply_random_operation() {
    const uint32_t choice = draw_below(20);
    const WorkerId worker_id{1 + draw_below(workers_.size())};
    if (choice < 4) {
      submit_job();
    } else if (choice < 6 && has_accounts_ && !jobs_.empty()) {
      if (draw_below(10) == 0) change_accounts();
      save_checkpoint(std::next(jobs_.begin(), draw_below(jobs_.size()))->second);
    } else if (choice < 15) {
      finish_work(/*probability=*/0.3);
    } else if (choice < 17 && !jobs_.empty()) {
      fence_attempt(std::next(jobs_.begin(), draw_below(jobs_.size()))->second);
    } else if (choice < 18) {
      scheduler_.set_worker_live(worker_id, draw_below(3) > 0);
    } else if (choice < 19) {
      scheduler_.set_worker_draining(worker_id, draw_below(4) == 0);
    } else {
      scheduler_.set_worker_condition(worker_id,
                                      std::array{WorkerCondition{}, kDegraded, kQuarantined}[draw_below(3)]);
    }
    check_decisions();
  }

  /// A job within its guarantee finishes although no other work ends, and the others stop being preempted.
  void check_guarantee() {
    repair_workers();
    guarantees_ = {{kGuaranteedUserIndex, 1 + draw_below(count_slots())}};
    apply_accounts();
    const Job job{.job_id = {++job_count_},
                  .user_index = kGuaranteedUserIndex,
                  .mode = draw_below(2) == 0 ? Mode::kSealedInput : Mode::kLoading,
                  .request = {.rank_count = 1 + draw_below(guarantees_[kGuaranteedUserIndex])},
                  .waiting_task_count = draw_below(5)};
    scheduler_.add_job(job.job_id, {std::to_string(job.user_index), static_cast<int32_t>(draw_below(3)) - 1});
    Job& entry = jobs_[job.job_id] = job;
    for (int step = 0; step < 100 && !entry.is_running(); ++step) {
      if (!entry.tasks.empty()) scheduler_.release_allocation(entry.tasks.extract(entry.tasks.begin()).key());
      check_decisions();
    }
    EXPECT_TRUE(entry.is_running()) << scheduler_.get_wait_reason({job.job_id, 1});
    for (int step = 0; step < 60; ++step) check_decisions();
    const int settled_count = preemption_count_;
    for (int step = 0; step < 20; ++step) check_decisions();
    EXPECT_EQ(preemption_count_, settled_count);
  }

  void check_liveness() {
    repair_workers();
    for (int step = 0; step < 3000 && !jobs_.empty(); ++step) {
      finish_work(/*probability=*/1);
      check_decisions();
    }
    for (const auto& [job_id, job] : jobs_)
      ADD_FAILURE() << job_id.value << ": " << scheduler_.get_wait_reason({job_id, 1});
  }

 private:
  enum class Mode { kSealedInput, kOpenInput, kLoading };

  static constexpr uint32_t kGuaranteedUserIndex = 9;

  struct Job {
    JobId job_id;
    uint32_t user_index = 0;
    Mode mode = Mode::kSealedInput;
    GangRequest request;
    uint32_t producer_slot_count = 0;
    uint32_t waiting_task_count = 0;
    std::map<AllocationId, WorkerId> tasks;
    std::optional<GangPlacement> attempt;

    bool has_tasks() const { return waiting_task_count > 0 || !tasks.empty(); }
    bool is_running() const { return attempt && attempt->allocation_id.value != 0; }
  };

  uint32_t draw_below(size_t limit) { return random_() % limit; }

  uint32_t count_slots() const {
    uint32_t count = 0;
    for (const auto& [worker_id, worker] : workers_) count += worker.slot_count;
    return count;
  }

  void repair_workers() {
    for (const auto& [worker_id, worker] : workers_) {
      scheduler_.set_worker_live(worker_id, true);
      scheduler_.set_worker_draining(worker_id, false);
    }
  }

  void change_accounts() {
    guarantees_.clear();
    for (uint32_t user_index = 0, remaining_count = count_slots(); user_index < 3; ++user_index) {
      if (draw_below(4) > 0) remaining_count -= guarantees_[user_index] = draw_below(remaining_count + 1);
    }
    apply_accounts();
  }

  void apply_accounts() {
    proto::AccountsRecord record;
    for (const auto& [user_index, slot_count] : guarantees_) {
      proto::Account& account = *record.add_accounts();
      account.add_users(std::to_string(user_index));
      account.set_guaranteed_slot_count(slot_count);
    }
    scheduler_.set_accounts(record);
  }

  void save_checkpoint(Job& job) {
    if (!job.is_running()) return;
    job.request.progress = {.has_checkpoint = true};
    scheduler_.record_gang_checkpoint({job.job_id, 1});
  }

  /// Whether all that the user's jobs could ever use at once is within its guarantee.
  bool is_within_guarantee(uint32_t user_index) const {
    uint32_t count = 0;
    for (const auto& [job_id, job] : jobs_) {
      if (job.user_index != user_index) continue;
      count += job.request.rank_count * job.request.rank_resources.core_count + job.waiting_task_count +
               job.tasks.size();
    }
    return guarantees_.contains(user_index) && count <= guarantees_.at(user_index);
  }

  void submit_job() {
    Job job{.job_id = {++job_count_},
            .user_index = draw_below(3),
            .mode = static_cast<Mode>(draw_below(3)),
            .request = {.rank_count = 1 + draw_below(1 + draw_below(20))},
            .waiting_task_count = draw_below(5)};
    if (draw_below(2) == 0) job.request.rank_resources = {1 + draw_below(2), draw_below(2), draw_below(40)};
    if (draw_below(4) == 0) job.request.minimum_rank_count = 1 + draw_below(job.request.rank_count);
    job.request.shrinks_at_once = has_accounts_ && draw_below(2) == 0;
    if (job.mode == Mode::kOpenInput) job.producer_slot_count = 1 + draw_below(2);
    if (!scheduler_
             .check_gang_size(job.request.rank_count, {}, job.request.rank_resources, job.producer_slot_count)
             .ok())
      return;
    scheduler_.add_job(job.job_id, {std::to_string(job.user_index), job.user_index == 0 ? 1 : 0});
    jobs_[job.job_id] = job;
  }

  bool has_complete_input(const Job& job) const {
    return !job.has_tasks() && (job.mode != Mode::kLoading ||
                                std::none_of(jobs_.begin(), jobs_.find(job.job_id), [&](const auto& entry) {
                                  return entry.second.user_index == job.user_index;
                                }));
  }

  void update_demand(Job& job) {
    const StageKey stage{job.job_id, 1};
    scheduler_.set_task_demand({job.job_id, 0}, job.waiting_task_count);
    GangRequest& request = job.request;
    request.is_ready = job.mode == Mode::kOpenInput || has_complete_input(job);
    request.reserves_slots = request.defers_slots = job.mode == Mode::kLoading;
    request.can_load = request.defers_slots && !job.attempt;
    request.loading_nodes = job.attempt ? job.attempt->workers : std::vector<WorkerSlots>();
    if (!job.is_running()) scheduler_.request_gang(stage, request);
    scheduler_.set_producer_slot_count(stage, job.has_tasks() ? job.producer_slot_count : 0);
  }

  void finish_work(double probability) {
    std::bernoulli_distribution is_finished(probability);
    for (auto entry = jobs_.begin(); entry != jobs_.end();) {
      Job& job = (entry++)->second;
      if (job.is_running() && !job.has_tasks() && is_finished(random_)) {
        scheduler_.remove_job(job.job_id);
        jobs_.erase(JobId(job.job_id));
      } else if (!job.tasks.empty() && is_finished(random_)) {
        scheduler_.release_allocation(job.tasks.extract(job.tasks.begin()).key());
      }
    }
  }

  void fence_attempt(Job& job) {
    if (!job.attempt) return;
    scheduler_.release_allocation(job.attempt->allocation_id);
    job.request.is_retry = true;
    job.request.previous_nodes = std::exchange(job.attempt, std::nullopt)->workers;
  }

  void apply_placement(const GangPlacement& placement) {
    Job& job = jobs_.at(placement.stage.job_id);
    EXPECT_FALSE(job.is_running());
    if (job.attempt) {
      EXPECT_EQ(placement.workers, job.attempt->workers);
    }
    job.attempt = placement;
    EXPECT_EQ(job.is_running(), job.request.is_ready);
    uint32_t rank_count = 0;
    for (const WorkerSlots& node : placement.workers) rank_count += node.slot_count;
    EXPECT_LE(rank_count, job.request.rank_count);
    EXPECT_GE(rank_count,
              job.request.minimum_rank_count > 0 ? job.request.minimum_rank_count : job.request.rank_count);
  }

  void check_decisions() {
    for (auto& [job_id, job] : jobs_) update_demand(job);
    const SchedulingDecisions decisions =
        scheduler_.make_decisions(now_ += std::chrono::milliseconds(draw_below(800)));
    for (const ProcessPlacement& task : decisions.evictions) {
      EXPECT_FALSE(is_within_guarantee(jobs_.at(task.stage.job_id).user_index));
      EXPECT_EQ(jobs_.at(task.stage.job_id).tasks.erase(task.allocation_id), 1U);
      ++jobs_.at(task.stage.job_id).waiting_task_count;
    }
    for (const GangPlacement& placement : decisions.gangs) apply_placement(placement);
    for (const GangPreemption& preemption : decisions.preemptions) {
      Job& job = jobs_.at(preemption.stage.job_id);
      ASSERT_TRUE(job.attempt) << preemption.reason;
      if (job.is_running() && !(job.has_tasks() && preemption.reason.starts_with("gangs hold all slots"))) {
        EXPECT_TRUE(has_accounts_ && !is_within_guarantee(job.user_index)) << preemption.reason;
        ++preemption_count_;
      }
      job.request.progress.preemption_count += job.is_running() ? 1 : 0;
      fence_attempt(job);
    }
    for (const ProcessPlacement& task : decisions.processes) {
      jobs_.at(task.stage.job_id).tasks[task.allocation_id] = task.worker_id;
      --jobs_.at(task.stage.job_id).waiting_task_count;
    }
    check_resources();
  }

  void check_resources() const {
    std::map<WorkerId, WorkerResources> used;
    for (const auto& [job_id, job] : jobs_) {
      for (const auto& [allocation_id, worker_id] : job.tasks) ++used[worker_id].slot_count;
      if (!job.attempt) continue;
      const RankResources& rank = job.request.rank_resources;
      for (const auto& [worker_id, rank_count] : job.attempt->workers) {
        used[worker_id].slot_count += job.is_running() ? rank_count * rank.core_count : 0;
        used[worker_id].gpu_count += rank_count * rank.gpu_count;
        used[worker_id].memory_bytes += rank_count * rank.memory_bytes;
      }
    }
    for (const auto& [worker_id, worker] : workers_) {
      EXPECT_LE(used[worker_id].slot_count, worker.slot_count);
      EXPECT_LE(used[worker_id].gpu_count, worker.gpu_count);
      EXPECT_LE(used[worker_id].memory_bytes, worker.memory_bytes);
      EXPECT_EQ(scheduler_.get_free_slot_count(worker_id), worker.slot_count - used[worker_id].slot_count);
    }
  }

  std::mt19937 random_;
  bool has_accounts_;
  std::map<uint32_t, uint32_t> guarantees_;  ///< By user index.
  int preemption_count_ = 0;
  Scheduler scheduler_;
  TimePoint now_;
  uint64_t job_count_ = 0;
  std::map<WorkerId, WorkerResources> workers_;
  std::map<JobId, Job> jobs_;
};

TEST(OpenInputPropertyTest, RandomHistoriesAreSafeAndLive) {
  for (uint32_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    OpenInputModel model(seed, /*has_accounts=*/seed >= 2000);
    for (int step = 0; step < 120; ++step) model.apply_random_operation();
    if (seed >= 2000) model.check_guarantee();
    model.check_liveness();
  }
}

}  // namespace
}  // namespace lockstep
