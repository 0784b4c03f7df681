#include "lockstep/job_explanation.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/text.h"

namespace lockstep {
namespace {

/// `origin_time` is the time from which the values of `phase` count. None of them becomes later than
/// `end_time`.
void insert_phase(PhaseInfo phase, double origin_time, double end_time, JobExplanation& explanation) {
  for (double* seconds : {&phase.median_seconds, &phase.p90_seconds, &phase.last_seconds})
    *seconds = std::min(origin_time + *seconds, end_time) - explanation.start_time;
  std::vector<PhaseInfo>& phases = explanation.phases;
  const auto position = std::ranges::upper_bound(phases, phase.last_seconds, {}, &PhaseInfo::last_seconds);
  phases.insert(position, std::move(phase));
}

/// The coordinator hears of the start fence a little after the nodes have passed it.
double get_start_time(const AttemptInfo& attempt) {
  if (!attempt.profile || attempt.profile->phases.empty()) return attempt.start_time;
  return std::max(
      attempt.allocation_time,
      std::min(attempt.start_time, attempt.end_time - attempt.profile->phases.back().last_seconds));
}

void add_profile(const GangProfile& profile, const std::string& prefix, const AttemptInfo& attempt,
                 JobExplanation& explanation) {
  for (PhaseInfo phase : profile.phases) {
    phase.name = prefix + (phase.name.empty() ? "ranks finish" : phase.name);
    insert_phase(std::move(phase), get_start_time(attempt), attempt.end_time, explanation);
  }
  CoreSeconds& sum =
      explanation.core_seconds ? *explanation.core_seconds : explanation.core_seconds.emplace();
  for (double CoreSeconds::*field :
       {&CoreSeconds::compute, &CoreSeconds::communication, &CoreSeconds::disk, &CoreSeconds::wait})
    sum.*field += profile.core_seconds.*field;
  std::ranges::copy(profile.slowest_workers, std::back_inserter(explanation.slowest_workers));
}

void add_attempt(const AttemptInfo& attempt, const std::string& stage_name, JobExplanation& explanation) {
  const std::string prefix = attempt.attempt_number == 1
                                 ? stage_name + ": "
                                 : fmt::format("{}, attempt {}: ", stage_name, attempt.attempt_number);
  const bool has_loaded = attempt.slot_time > attempt.allocation_time;
  const std::string wait_detail =
      attempt.awaited_job_id ? fmt::format("job {} held the slots", *attempt.awaited_job_id) : "";
  if (attempt.attempt_number == 1) explanation.add_phase(prefix + "wait for input", attempt.ready_time);
  explanation.add_phase(prefix + "wait for slots", attempt.allocation_time, has_loaded ? "" : wait_detail);
  explanation.add_phase(prefix + "launch", get_start_time(attempt));
  if (has_loaded) explanation.add_phase(prefix + "loading", attempt.slot_time, wait_detail);
  if (attempt.profile) add_profile(*attempt.profile, prefix, attempt, explanation);
  const bool is_committed = attempt.state == AttemptState::kCommitted;
  explanation.add_phase(prefix + (is_committed ? "commit" : "aborted"), attempt.end_time,
                        attempt.abort_reason);
}

void add_task_stage(const StageInfo& stage, JobExplanation& explanation) {
  if (stage.end_time == 0) return;
  const auto get_time = [&](double time) { return time > 0 ? time : stage.end_time; };
  const std::string detail =
      stage.retried_task_count > 0
          ? fmt::format("{} of {} tasks ran again", stage.retried_task_count, stage.process_count)
          : "";
  insert_phase({stage.name + ": tasks", get_time(stage.median_end_time), get_time(stage.p90_end_time),
                stage.end_time, detail},
               0, stage.end_time, explanation);
}

std::vector<std::pair<std::string, double>> compute_shares(const CoreSeconds& seconds) {
  const double total = seconds.compute + seconds.communication + seconds.disk + seconds.wait;
  const double scale = total > 0 ? 1 / total : 0;
  return {{"compute", scale * seconds.compute},
          {"communication", scale * seconds.communication},
          {"disk", scale * seconds.disk},
          {"wait", scale * seconds.wait}};
}

}  // namespace

void JobExplanation::add_phase(std::string name, double end_time, std::string detail) {
  if (end_time > 0)
    insert_phase({.name = std::move(name), .detail = std::move(detail)}, end_time, end_time, *this);
}

JobExplanation explain_job(const JobInfo& job, double start_time) {
  JobExplanation explanation{.start_time = start_time};
  for (const StageInfo& stage : job.stages) {
    if (stage.kind == StageKind::kTask) add_task_stage(stage, explanation);
    for (const AttemptInfo& attempt : stage.attempts) add_attempt(attempt, stage.name, explanation);
  }
  explanation.add_phase(fmt::format("job {} {}", job.job_id, to_string(job.state)), job.end_time,
                        std::string(job.error.message()));
  return explanation;
}

std::string format_text(const JobExplanation& explanation) {
  std::string text = fmt::format("{:>9} {:>9} {:>9} {:>9}  PHASE\n", "HALF", "90%", "LAST", "DURATION");
  double previous_seconds = 0;
  for (const PhaseInfo& phase : explanation.phases) {
    const double end_seconds = std::max(0.0, phase.last_seconds);
    text += fmt::format("{:9.2f} {:9.2f} {:9.2f} {:9.2f}  {}{}\n", phase.median_seconds, phase.p90_seconds,
                        phase.last_seconds, end_seconds - std::exchange(previous_seconds, end_seconds),
                        escape_control_characters(phase.name),
                        phase.detail.empty() ? "" : " (" + escape_control_characters(phase.detail) + ")");
  }
  if (!explanation.core_seconds) return text;
  std::vector<std::string> shares;
  for (const auto& [name, share] : compute_shares(*explanation.core_seconds))
    shares.push_back(fmt::format("{} {:.0f}%", name, 100 * share));
  text += fmt::format("\ncores of the gang: {}\n", fmt::join(shares, ", "));
  if (explanation.slowest_workers.empty()) return text + "no worker was much slower than the others\n";
  for (const SlowWorker& worker : explanation.slowest_workers)
    text += fmt::format("slow worker {}: {}\n", worker.worker_id, escape_control_characters(worker.reason));
  return text;
}

std::string format_json(const JobExplanation& explanation) {
  using Json = nlohmann::ordered_json;
  Json document{{"start_time", explanation.start_time},
                {"phases", Json::array()},
                {"core_shares", nullptr},
                {"slowest_workers", Json::array()}};
  for (const PhaseInfo& phase : explanation.phases) {
    document["phases"].push_back({{"name", phase.name},
                                  {"median_seconds", phase.median_seconds},
                                  {"p90_seconds", phase.p90_seconds},
                                  {"last_seconds", phase.last_seconds},
                                  {"detail", phase.detail}});
  }
  if (explanation.core_seconds) {
    for (const auto& [name, share] : compute_shares(*explanation.core_seconds))
      document["core_shares"][name] = share;
  }
  for (const SlowWorker& worker : explanation.slowest_workers)
    document["slowest_workers"].push_back({{"worker_id", worker.worker_id}, {"reason", worker.reason}});
  return document.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace lockstep
