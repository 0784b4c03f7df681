#include "scan/scan_sequence.h"

#include <valarray>

namespace lockstep::ptycho {
namespace {

using Column = std::valarray<double>;

double fit_coefficient(const Column& values, const Column& basis) {
  const double squared_norm = (basis * basis).sum();
  return squared_norm > 0 ? (values * basis).sum() / squared_norm : 0;
}

Column remove_projection(const Column& values, const Column& basis) {
  return values - fit_coefficient(values, basis) * basis;
}

double get_phase_end_time(const ScanMeasurement& scan, std::string_view phase_name) {
  double time = scan.scheduled_end_time;
  for (const auto& [name, seconds] : scan.result.value().phase_seconds) {
    time += seconds;
    if (name == phase_name) break;
  }
  return time;
}

}  // namespace

double compute_overlap_seconds(const ScanMeasurement& previous, const ScanMeasurement& scan) {
  return std::max(0.0, std::min(get_phase_end_time(previous, "commit"), scan.scheduled_end_time) -
                           std::max(get_phase_end_time(previous, "queue"), scan.scheduled_start_time));
}

Status check_overlap(std::span<const ScanMeasurement> scans) {
  for (size_t index = 1; index < scans.size(); ++index) {
    if (compute_overlap_seconds(scans[index - 1], scans[index]) > 0) continue;
    const bool is_late = scans[index].scheduled_start_time > get_phase_end_time(scans[index - 1], "queue");
    return make_error(ErrorCode::kFailedPrecondition,
                      "scan {} was sent {} the gang of scan {} ran; {} --period", index + 1,
                      is_late ? "after" : "before", index, is_late ? "lower" : "raise");
  }
  return {};
}

double compute_latency_trend(std::span<const ScanMeasurement> scans) {
  const Column ones(1.0, scans.size());
  Column durations = ones, indices = ones, latencies = ones;
  for (size_t index = 0; index < scans.size(); ++index) {
    durations[index] = scans[index].scheduled_end_time - scans[index].scheduled_start_time;
    indices[index] = static_cast<double>(index);
    latencies[index] = scans[index].result.value().scan_to_result_seconds;
  }
  return fit_coefficient(
      latencies, remove_projection(remove_projection(indices, ones), remove_projection(durations, ones)));
}

}  // namespace lockstep::ptycho
