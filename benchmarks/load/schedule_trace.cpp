#include "load/schedule_trace.h"

#include <algorithm>
#include <array>

#include "load/distributions.h"
#include "utilities/statistics.h"

namespace lockstep::load {
namespace {

constexpr double kSizeExponent = 0.3;
constexpr uint32_t kMaxTaskCount = 1000;
constexpr double kBurstContinuationProbability = 0.7;
constexpr Duration kBurstInterval = std::chrono::milliseconds(10);

/// The smallest rank_count and the name of each class.
constexpr std::array<std::pair<uint32_t, std::string_view>, 5> kJobClasses{
    {{0, "tasks"}, {1, "1-8 ranks"}, {9, "9-64 ranks"}, {65, "65-512 ranks"}, {513, "513+ ranks"}}};

/// Draws from a Pareto distribution that is truncated to [1, maximum].
uint32_t draw_size(RandomEngine& random, uint32_t maximum) {
  const double tail = std::uniform_real_distribution(std::pow(maximum + 1, -kSizeExponent), 1.0)(random);
  return std::min(maximum, static_cast<uint32_t>(std::pow(tail, -1 / kSizeExponent)));
}

void append_jobs(const TraceOptions& options, bool are_gangs, RandomEngine& random,
                 std::vector<TraceJob>& jobs) {
  const DurationDistribution durations(options.mean_process_duration);
  auto users = make_user_distribution(options.user_count);
  const uint32_t largest_size = compute_largest_gang_size(options.slot_count);
  double slot_seconds = options.offered_load * options.slot_count * to_seconds(options.duration) *
                        (are_gangs ? options.gang_work_fraction : 1 - options.gang_work_fraction);
  TraceJob job;
  while (slot_seconds > 0) {
    job.arrival_time += kBurstInterval;
    if (job.durations.empty() || !std::bernoulli_distribution(kBurstContinuationProbability)(random)) {
      job.arrival_time =
          from_seconds(std::uniform_real_distribution(0.0, to_seconds(options.duration))(random));
      job.user_index = users(random);
    }
    job.rank_count = are_gangs ? draw_size(random, largest_size) : 0;
    job.durations.resize(are_gangs ? 1 : draw_size(random, std::min(largest_size, kMaxTaskCount)));
    for (Duration& duration : job.durations) {
      duration = durations.draw_duration(random);
      slot_seconds -= to_seconds(duration) * std::max(job.rank_count, 1U);
    }
    jobs.push_back(job);
  }
}

}  // namespace

uint32_t compute_largest_gang_size(uint32_t slot_count) { return std::max(slot_count * 2 / 7, 1U); }

std::vector<TraceJob> generate_trace(const TraceOptions& options) {
  RandomEngine random(options.seed);
  std::vector<TraceJob> jobs;
  for (const bool are_gangs : {true, false}) append_jobs(options, are_gangs, random, jobs);
  std::ranges::stable_sort(jobs, {}, &TraceJob::arrival_time);
  return jobs;
}

void QueueTimeStatistics::add_queue_time(uint32_t rank_count, double seconds) {
  size_t class_index = kJobClasses.size() - 1;
  while (rank_count < kJobClasses[class_index].first) --class_index;
  seconds_by_class_[class_index].push_back(seconds);
}

std::vector<QueueTimeSummary> QueueTimeStatistics::summarize_classes() const {
  std::vector<QueueTimeSummary> summaries;
  for (const auto& [class_index, seconds] : seconds_by_class_) {
    summaries.push_back({std::string(kJobClasses[class_index].second), seconds.size(),
                         compute_median(seconds), compute_quantile(seconds, 0.95),
                         std::ranges::max(seconds)});
  }
  return summaries;
}

std::string format_queue_times(const std::vector<QueueTimeSummary>& summaries) {
  std::string text =
      fmt::format("{:<16}{:>8}{:>10}{:>10}{:>10}\n", "queue time (s)", "jobs", "median", "95%", "maximum");
  for (const QueueTimeSummary& summary : summaries) {
    text += fmt::format("{:<16}{:>8}{:>10.3f}{:>10.3f}{:>10.3f}\n", summary.job_class, summary.job_count,
                        summary.median_seconds, summary.percentile_95_seconds, summary.maximum_seconds);
  }
  return text;
}

}  // namespace lockstep::load
