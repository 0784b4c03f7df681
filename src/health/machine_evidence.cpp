#include "health/machine_evidence.h"

#include "utilities/statistics.h"

namespace lockstep {
namespace {

constexpr Duration kSampleLifetime = std::chrono::seconds(5);
/// With less, the sample is too short to show the processor's speed.
constexpr double kMinimumMeasurableCpuShare = 0.5;

}  // namespace

// A processor measurement is already the best of several samples. A disk has occasional slow syncs.
MachineEvidence::MachineEvidence()
    : metrics_{
          {.defect = proto::WORKER_DEFECT_SLOW_PROCESSOR,
           .description = "its processor speed in millions of operations per CPU second",
           .get_value =
               [](const proto::MachineReport& report) {
                 return report.cpu_share() > kMinimumMeasurableCpuShare
                            ? report.cpu_operations_per_second() / report.cpu_share() / 1e6
                            : 0;
               },
           .slow_factor = kSlowProcessorFactor,
           .sufficient_value = std::numeric_limits<double>::infinity()},
          {.defect = proto::WORKER_DEFECT_SLOW_PROCESSOR,
           .description = "the percentage of its CPU time that other programs leave",
           .get_value = [](const proto::MachineReport& report) { return 100.0 * report.cpu_share(); },
           .slow_factor = 1.75,
           .sufficient_value = 100,
           .minimum_median = 80},
          {.defect = proto::WORKER_DEFECT_SLOW_DISK,
           .description = "its disk's write rate in MB/s",
           .get_value =
               [](const proto::MachineReport& report) { return report.disk_bytes_per_second() / 1e6; },
           .slow_factor = 8,
           .sufficient_value = 50,
           .required_slow_count = 2},
          {.defect = proto::WORKER_DEFECT_SLOW_DISK,
           .description = "its disk's rate of syncs a second",
           .get_value =
               [](const proto::MachineReport& report) {
                 return report.disk_sync_seconds() > 0 ? 1.0 / report.disk_sync_seconds() : 0;
               },
           .slow_factor = 8,
           .sufficient_value = 50,
           .required_slow_count = 2},
      } {}

void MachineEvidence::record_report(WorkerId worker_id, const proto::MachineReport& report, Duration now) {
  for (Metric& metric : metrics_) {
    if (const double value = metric.get_value(report); value > 0) {
      Sample& sample = metric.samples[worker_id];
      sample = {.value = value, .time = now, .consecutive_slow_count = sample.consecutive_slow_count};
    }
  }
}

std::vector<Finding> MachineEvidence::find_defects(Duration now) {
  std::vector<Finding> findings;
  for (Metric& metric : metrics_) evaluate_metric(metric, now, findings);
  return findings;
}

void MachineEvidence::evaluate_metric(Metric& metric, Duration now, std::vector<Finding>& findings) {
  std::vector<double> values;
  for (const auto& [worker_id, sample] : metric.samples) {
    if (now - sample.time <= kSampleLifetime) values.push_back(sample.value);
  }
  const double median = values.size() >= kMinimumComparedWorkerCount ? compute_median(std::move(values)) : 0;
  for (auto& [worker_id, sample] : metric.samples) {
    if (now - sample.time < kMachineEvaluationDelay || std::exchange(sample.is_evaluated, true)) continue;
    const bool is_slow = median >= metric.minimum_median &&
                         sample.value < std::min(median / metric.slow_factor, metric.sufficient_value);
    sample.consecutive_slow_count = is_slow ? sample.consecutive_slow_count + 1 : 0;
    if (sample.consecutive_slow_count < metric.required_slow_count) continue;
    findings.push_back(
        {worker_id, metric.defect,
         fmt::format("{} is {:.1f}; the median is {:.1f}", metric.description, sample.value, median)});
  }
}

}  // namespace lockstep
