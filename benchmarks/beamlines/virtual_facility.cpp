#include "beamlines/virtual_facility.h"

#include <cmath>
#include <ctime>
#include <functional>
#include <map>

#include "proto/account.pb.h"
#include "ptycho/job/rank_range.h"
#include "scheduler/scheduler.h"

namespace lockstep::ptycho {
namespace {

constexpr double kStepSeconds = 0.01;
constexpr double kLaunchSeconds = 0.4;
constexpr double kResultSeconds = 0.2;
constexpr double kFilterIntervalSeconds = 0.25;
constexpr double kFilterTaskSeconds = 0.02;
constexpr double kScanCheckpointCount = 30;

struct VirtualTask {
  double seconds = 0;
  double start_seconds = 0;
  int eviction_count = 0;

  bool is_protected() const { return eviction_count >= 2; }
};

/// Stage 0 has tasks, and stage 1 is a gang. Work is in slot-seconds.
struct VirtualJob {
  std::optional<size_t> beamline_index;
  double input_end_seconds = 0;
  double next_filter_seconds = HUGE_VAL;
  std::vector<VirtualTask> waiting_tasks;
  std::map<AllocationId, VirtualTask> tasks;

  GangRequest request;
  double total_work = 0;
  double checkpoint_work = HUGE_VAL;  ///< Between two checkpoints.
  double saved_work = 0;
  double restored_work = 0;
  double work = 0;
  double unsaved_trace_work = 0;  ///< The part of `work` - `saved_work` that was done during the trace.
  std::optional<GangPlacement> attempt;
  std::optional<std::tuple<bool, bool>> requested_state;
  double launch_end_seconds = 0;

  bool is_running() const { return attempt && attempt->allocation_id.value != 0; }
};

class VirtualFacility {
 public:
  explicit VirtualFacility(const VirtualOptions& options)
      : options_(options),
        scheduler_(options.scheduler),
        slot_count_(options.facility.worker_count * options.facility.slots_per_worker),
        plan_(make_facility_plan(options.facility, slot_count_)) {
    for (WorkerId worker_id{1}; worker_id.value <= options.facility.worker_count; ++worker_id.value) {
      scheduler_.set_worker(worker_id, {options.facility.slots_per_worker});
      scheduler_.set_worker_live(worker_id, true);
      cluster_.workers.push_back({.slot_count = options.facility.slots_per_worker, .state = "live"});
    }
    proto::AccountsRecord accounts;
    for (size_t index = 0; index < plan_.beamlines.size(); ++index) {
      for (const double seconds : plan_.beamlines[index].start_seconds)
        arrivals_.emplace(seconds, [this, index] { submit_scan(index); });
      if (!options.facility.has_accounts) continue;
      proto::Account& account = *accounts.add_accounts();
      account.add_users(get_user(index));
      account.set_guaranteed_slot_count(plan_.beamlines[index].guaranteed_slot_count);
      cluster_.accounts.push_back({{get_user(index), {}, account.guaranteed_slot_count()}});
    }
    scheduler_.set_accounts(accounts);
    for (const ComputeJobPlan& job : plan_.compute_jobs)
      arrivals_.emplace(job.submit_seconds, [this, &job] { submit_compute_job(job); });
  }

  VirtualResult replay_trace() && {
    for (now_ = arrivals_.begin()->first; !arrivals_.empty() || !jobs_.empty(); now_ += kStepSeconds) {
      while (!arrivals_.empty() && arrivals_.begin()->first <= now_)
        arrivals_.extract(arrivals_.begin()).mapped()();
      std::erase_if(jobs_, [this](auto& entry) { return advance_job(entry.first, *entry.second); });
      const std::clock_t start = std::clock();
      const SchedulingDecisions decisions =
          scheduler_.make_decisions(TimePoint() + from_seconds(now_ + 1000));
      result_.pass_seconds.push_back(static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
      apply_decisions(decisions);
    }
    double busy_work = 0;
    for (const auto& [name, work] : result_.shares) busy_work += work;
    const double total_work = slot_count_ * options_.facility.duration_seconds;
    result_.shares["idle"] = total_work - busy_work;
    for (auto& [name, work] : result_.shares) work /= total_work;
    result_.end_seconds = now_;
    return std::move(result_);
  }

 private:
  static std::string get_user(size_t beamline_index) { return fmt::format("beamline-{}", beamline_index); }

  /// Returns the part of the time since `start_seconds` that belongs to the trace.
  double count_trace_seconds(double start_seconds) const {
    return std::max(0.0, std::min(now_, options_.facility.duration_seconds) - std::max(start_seconds, 0.0));
  }

  VirtualJob& add_job(const JobPolicy& policy) {
    scheduler_.add_job({++job_count_}, policy);
    return *(jobs_[{job_count_}] = std::make_unique<VirtualJob>());
  }

  void submit_scan(size_t index) {
    const BeamlinePlan& plan = plan_.beamlines[index];
    cluster_.account_name = get_user(index);
    RankRange ranks = select_rank_range(cluster_, {}, {}, plan.simulation.frame_count);
    if (plan.rank_count > 0) ranks = {0, plan.rank_count};
    VirtualJob& job = add_job({get_user(index), plan.priority, {}, std::chrono::hours(100)});
    job.beamline_index = index;
    job.input_end_seconds = now_ + plan.scan_seconds;
    job.next_filter_seconds = now_ + kFilterIntervalSeconds;
    job.request = {.rank_count = ranks.maximum,
                   .reserves_slots = true,
                   .minimum_rank_count = ranks.minimum,
                   .shrinks_at_once = true,
                   .defers_slots = true};
    job.total_work = plan.slot_seconds;
    job.checkpoint_work = job.total_work / kScanCheckpointCount;
  }

  void submit_compute_job(const ComputeJobPlan& plan) {
    VirtualJob& job = add_job({std::to_string(plan.user_index), 0, {}, std::chrono::hours(100)});
    if (plan.rank_count == 0) {
      for (const double seconds : plan.process_seconds) job.waiting_tasks.push_back({seconds});
      return;
    }
    job.request.rank_count = plan.rank_count;
    job.total_work = plan.rank_count * plan.process_seconds[0];
    if (plan.checkpoint_seconds > 0) job.checkpoint_work = plan.rank_count * plan.checkpoint_seconds;
  }

  /// Returns whether the job has ended.
  bool advance_job(JobId job_id, VirtualJob& job) {
    advance_tasks(job_id, job);
    if (job.is_running()) {
      advance_gang({job_id, 1}, job);
    } else if (job.request.rank_count > 0) {
      request_gang(job_id, job);
    }
    if (job.work < job.total_work || !job.tasks.empty() || !job.waiting_tasks.empty()) return false;
    result_.shares["kept"] += job.unsaved_trace_work;
    scheduler_.remove_job(job_id);
    if (job.beamline_index) {
      result_.scans.push_back(
          {*job.beamline_index, now_ + kResultSeconds - job.input_end_seconds,
           kFilterTaskSeconds + job.total_work / job.request.rank_count + kResultSeconds});
    }
    return true;
  }

  void advance_tasks(JobId job_id, VirtualJob& job) {
    if (now_ >= job.next_filter_seconds) {
      job.waiting_tasks.push_back({kFilterTaskSeconds});
      job.next_filter_seconds = now_ >= job.input_end_seconds
                                    ? HUGE_VAL
                                    : std::min(now_ + kFilterIntervalSeconds, job.input_end_seconds);
    }
    std::erase_if(job.tasks, [&](const auto& task) {
      const auto [seconds, start_seconds, eviction_count] = task.second;
      if (now_ < start_seconds + seconds) return false;
      result_.shares["kept"] += count_trace_seconds(start_seconds);
      scheduler_.release_allocation(task.first);
      return true;
    });
    scheduler_.set_task_demand({job_id, 0}, job.waiting_tasks.size());
    const uint32_t protected_count = std::ranges::count_if(job.waiting_tasks, &VirtualTask::is_protected);
    scheduler_.set_task_retries({job_id, 0}, {.protected_task_count = protected_count});
  }

  void request_gang(JobId job_id, VirtualJob& job) {
    // A pipeline solves its scans in order.
    const bool has_earlier_scan =
        job.beamline_index && std::any_of(jobs_.begin(), jobs_.find(job_id), [&](const auto& entry) {
          return entry.second->beamline_index == job.beamline_index;
        });
    GangRequest& request = job.request;
    request.is_ready = job.next_filter_seconds == HUGE_VAL && job.waiting_tasks.empty() &&
                       job.tasks.empty() && !has_earlier_scan;
    request.can_load = request.defers_slots && !job.attempt;
    const std::tuple state(request.is_ready, job.attempt.has_value());
    request.loading_nodes = job.attempt ? job.attempt->workers : std::vector<WorkerSlots>();
    if (std::exchange(job.requested_state, state) != state) scheduler_.request_gang({job_id, 1}, request);
  }

  void advance_gang(StageKey stage, VirtualJob& job) {
    uint32_t rank_count = 0;
    for (const WorkerSlots& node : job.attempt->workers) rank_count += node.slot_count;
    const bool is_launching = now_ < job.launch_end_seconds;
    (is_launching ? result_.shares["launch"] : job.unsaved_trace_work) +=
        rank_count * count_trace_seconds(now_ - kStepSeconds);
    if (is_launching) return;
    job.work += rank_count * kStepSeconds;
    if (job.beamline_index && options_.reports_progress) {
      scheduler_.record_gang_progress(stage, std::min(job.work / job.total_work, 1.0),
                                      job.request.minimum_rank_count > 0 ? job.request.rank_count : 0);
    }
    if (job.work < job.saved_work + job.checkpoint_work) return;
    job.saved_work = job.work;
    result_.shares["kept"] += std::exchange(job.unsaved_trace_work, 0);
    job.request.progress = {.has_checkpoint = true};
    scheduler_.record_gang_checkpoint(stage);
  }

  void apply_decisions(const SchedulingDecisions& decisions) {
    for (const ProcessPlacement& task : decisions.evictions) {
      VirtualJob& job = *jobs_.at(task.stage.job_id);
      VirtualTask& evicted = job.waiting_tasks.emplace_back(job.tasks.extract(task.allocation_id).mapped());
      result_.shares["lost by tasks"] += count_trace_seconds(evicted.start_seconds);
      ++evicted.eviction_count;
    }
    for (const GangPlacement& placement : decisions.gangs) {
      VirtualJob& job = *jobs_.at(placement.stage.job_id);
      if (!job.attempt) job.launch_end_seconds = now_ + kLaunchSeconds;
      job.attempt = placement;
    }
    for (const GangPreemption& preemption : decisions.preemptions)
      preempt_gang(*jobs_.at(preemption.stage.job_id));
    for (const ProcessPlacement& task : decisions.processes) {
      VirtualJob& job = *jobs_.at(task.stage.job_id);
      auto& tasks = job.waiting_tasks;
      auto next = std::find_if(tasks.rbegin(), tasks.rend(), [&](const VirtualTask& other) {
        return other.is_protected() != task.is_borrowed;
      });
      if (next == tasks.rend()) next = tasks.rbegin();
      next->start_seconds = now_;
      job.tasks[task.allocation_id] = *next;
      tasks.erase(std::next(next).base());
    }
  }

  void preempt_gang(VirtualJob& job) {
    if (job.is_running()) {
      ++(job.beamline_index ? result_.scan_restart_count : result_.other_preemption_count);
      job.request.progress.preemption_count += job.saved_work == job.restored_work ? 1 : 0;
    }
    scheduler_.release_allocation(job.attempt->allocation_id);
    job.request.is_retry = job.request.was_preempted = job.request.reserves_slots = true;
    job.request.previous_nodes = std::exchange(job.attempt, std::nullopt)->workers;
    job.requested_state.reset();
    job.work = job.restored_work = job.saved_work;
    result_.shares[job.beamline_index ? "lost by scans" : "lost by gangs"] +=
        std::exchange(job.unsaved_trace_work, 0);
  }

  const VirtualOptions& options_;
  Scheduler scheduler_;
  const uint32_t slot_count_;
  const FacilityPlan plan_;
  ClusterInfo cluster_;
  std::multimap<double, std::function<void()>> arrivals_;
  std::map<JobId, std::unique_ptr<VirtualJob>> jobs_;
  uint64_t job_count_ = 0;
  double now_ = 0;
  VirtualResult result_;
};

}  // namespace

VirtualResult replay_facility(const VirtualOptions& options) {
  return VirtualFacility(options).replay_trace();
}

}  // namespace lockstep::ptycho
