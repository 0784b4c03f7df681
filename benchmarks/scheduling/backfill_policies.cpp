// Replays the same traces on the Scheduler, in virtual time, with several values of backfill_fraction.
#include <CLI/CLI.hpp>
#include <unordered_map>

#include "load/schedule_trace.h"
#include "scheduler/scheduler.h"

namespace lockstep {
namespace {

constexpr uint32_t kWorkerSlotCount = 8;

struct PolicyTotals {
  load::QueueTimeStatistics queue_times;
  double completed_slot_seconds = 0;
  double evicted_slot_seconds = 0;
  uint64_t placement_count = 0;
};

class VirtualReplay {
 public:
  VirtualReplay(const SchedulerOptions& options, uint32_t worker_count, std::vector<load::TraceJob> trace,
                PolicyTotals& totals)
      : scheduler_(options), trace_(std::move(trace)), totals_(totals) {
    for (uint32_t index = 1; index <= worker_count; ++index) {
      scheduler_.set_worker({index}, {kWorkerSlotCount});
      scheduler_.set_worker_live({index}, true);
    }
  }

  void replay_trace() {
    for (JobId next_job_id; next_job_id.value < trace_.size() || !end_times_.empty();) {
      if (next_job_id.value < trace_.size() &&
          (end_times_.empty() || trace_[next_job_id.value].arrival_time < end_times_.begin()->first)) {
        submit_job(next_job_id);
        ++next_job_id.value;
      } else {
        now_ = end_times_.begin()->first;
        complete_allocation(end_times_.begin()->second);
      }
      apply_decisions();
    }
  }

 private:
  struct Execution {
    JobId job_id;
    Duration start_time;
    Duration duration;
  };

  void submit_job(JobId job_id) {
    const load::TraceJob& job = trace_[job_id.value];
    now_ = job.arrival_time;
    queued_jobs_.insert(job_id);
    scheduler_.add_job(job_id, {.user = std::to_string(job.user_index), .queue_timeout = Duration::max()});
    if (job.rank_count > 0) {
      scheduler_.request_gang({job_id}, {job.rank_count});
    } else {
      scheduler_.set_task_demand({job_id}, job.durations.size());
    }
  }

  void apply_decisions() {
    const SchedulingDecisions decisions = scheduler_.make_decisions(TimePoint(now_));
    for (const GangPlacement& gang : decisions.gangs) start_execution(gang.allocation_id, gang.stage.job_id);
    for (const ProcessPlacement& task : decisions.processes)
      start_execution(task.allocation_id, task.stage.job_id);
    for (const ProcessPlacement& task : decisions.evictions) {
      const Execution execution = end_execution(task.allocation_id);
      totals_.evicted_slot_seconds += to_seconds(now_ - execution.start_time);
      std::vector<Duration>& durations = trace_[execution.job_id.value].durations;
      durations.push_back(execution.duration);
      scheduler_.set_task_demand(task.stage, durations.size());
    }
    if (!decisions.evictions.empty()) apply_decisions();
  }

  void start_execution(AllocationId allocation_id, JobId job_id) {
    load::TraceJob& job = trace_[job_id.value];
    if (queued_jobs_.erase(job_id) > 0)
      totals_.queue_times.add_queue_time(job.rank_count, to_seconds(now_ - job.arrival_time));
    executions_[allocation_id] = {job_id, now_, job.durations.back()};
    end_times_.emplace(now_ + job.durations.back(), allocation_id);
    job.durations.pop_back();
    ++totals_.placement_count;
  }

  Execution end_execution(AllocationId allocation_id) {
    const Execution execution = executions_.extract(allocation_id).mapped();
    end_times_.erase({execution.start_time + execution.duration, allocation_id});
    scheduler_.release_allocation(allocation_id);
    return execution;
  }

  void complete_allocation(AllocationId allocation_id) {
    const Execution execution = end_execution(allocation_id);
    const load::TraceJob& job = trace_[execution.job_id.value];
    totals_.completed_slot_seconds += to_seconds(execution.duration) * std::max(job.rank_count, 1U);
    if (job.durations.empty() && scheduler_.get_used_slot_count(execution.job_id) == 0)
      scheduler_.remove_job(execution.job_id);
  }

  Scheduler scheduler_;
  std::vector<load::TraceJob> trace_;  ///< By job_id. `durations` has the processes that have not started.
  PolicyTotals& totals_;
  Duration now_{};
  std::set<JobId> queued_jobs_;
  std::unordered_map<AllocationId, Execution> executions_;
  std::set<std::pair<Duration, AllocationId>> end_times_;
};

void measure_policy(double backfill_fraction, uint32_t worker_count, load::TraceOptions trace,
                    uint32_t trace_count) {
  PolicyTotals totals;
  const std::clock_t start_clock = std::clock();
  trace.slot_count = worker_count * kWorkerSlotCount;
  for (trace.seed = 1; trace.seed <= trace_count; ++trace.seed) {
    VirtualReplay({.backfill_fraction = backfill_fraction}, worker_count, load::generate_trace(trace), totals)
        .replay_trace();
  }
  const double cpu_seconds = static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC;
  fmt::print(
      "backfill_fraction {}: {:.2f}% of the work repeated after eviction; {:.1f} us of CPU per "
      "placement\n{}\n",
      backfill_fraction, 100 * totals.evicted_slot_seconds / totals.completed_slot_seconds,
      1e6 * cpu_seconds / static_cast<double>(totals.placement_count),
      load::format_queue_times(totals.queue_times.summarize_classes()));
}

}  // namespace
}  // namespace lockstep

int main(int argument_count, char** arguments) {
  using namespace std::chrono_literals;
  uint32_t worker_count = 1400;
  uint32_t trace_count = 5;
  std::vector<double> backfill_fractions{0, 0.25, 1};
  lockstep::load::TraceOptions trace{.duration = 20min, .mean_process_duration = 20s, .offered_load = 0.9};
  CLI::App application("Compares gang backfill policies on the same traces");
  application.option_defaults()->always_capture_default();
  application.add_option("--workers", worker_count, "Workers of 8 slots")->check(CLI::Range(1, 100'000));
  application.add_option("--traces", trace_count, "Traces of 20 minutes")->check(CLI::PositiveNumber);
  application.add_option("--load", trace.offered_load, "Offered work as a fraction of the capacity")
      ->check(CLI::Range(0.01, 2.0));
  application.add_option("--backfill-fractions", backfill_fractions, "0 disables backfill")
      ->check(CLI::Range(0.0, 1e6));
  CLI11_PARSE(application, argument_count, arguments);
  for (const double fraction : backfill_fractions)
    lockstep::measure_policy(fraction, worker_count, trace, trace_count);
}
