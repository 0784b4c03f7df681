#include "scan/roofline.h"

#include <fftw3.h>

#include <cmath>

namespace lockstep::ptycho {
namespace {

/// The CPU time of one fork of a small process.
constexpr double kForkSeconds = 0.4e-3;
/// A complex gradient is two integers, which pack to about 4 bits for the object and 6.5 for the probe.
constexpr double kObjectSumBytesPerPixel = 2 * 4 / 8.0;
constexpr double kProbeSumBytesPerPixel = 2 * 6.5 / 8.0;
constexpr double kReplicationFactor = 3;

double measure_transform_seconds(FrameShape shape) {
  constexpr int kRepeatCount = 200;
  constexpr int kRowPadding = 8;  // Keeps a column's elements in different cache sets.
  const int sizes[] = {static_cast<int>(shape.height), static_cast<int>(shape.width)};
  const int padded_sizes[] = {sizes[0], sizes[1] + kRowPadding};
  const size_t element_count = size_t{shape.height} * padded_sizes[1];
  fftwf_complex* data = fftwf_alloc_complex(element_count);
  fftwf_plan plan = fftwf_plan_many_dft(2, sizes, 1, data, padded_sizes, 1, 0, data, padded_sizes, 1, 0,
                                        FFTW_FORWARD, FFTW_MEASURE);
  std::memset(data, 0, element_count * sizeof(fftwf_complex));
  Duration shortest = Duration::max();
  for (int index = 0; index < kRepeatCount; ++index) {
    const TimePoint start_time = Clock::now();
    fftwf_execute(plan);
    shortest = std::min(shortest, Clock::now() - start_time);
  }
  fftwf_destroy_plan(plan);
  fftwf_free(data);
  return to_seconds(shortest);
}

/// Returns the bytes that all nodes send in one round, if each node's frames cover a square.
double compute_round_bytes(const SolverResult& solution, AllreduceMode mode, double node_count) {
  const auto object_pixels = static_cast<double>(solution.object.values.size());
  const double probe_side = solution.probe.shape.width;
  const double region_side = (std::sqrt(object_pixels) - probe_side) / std::sqrt(node_count) + probe_side;
  // The zeros outside a node's region pack to almost nothing, so the modes differ only in what a node
  // receives.
  const double sent_pixels = region_side * region_side;
  const double received_pixels = mode == AllreduceMode::kDense ? object_pixels : sent_pixels;
  return kObjectSumBytesPerPixel * (node_count * (sent_pixels + received_pixels) - 2 * object_pixels) +
         2 * kProbeSumBytesPerPixel * (node_count - 1) * probe_side * probe_side;
}

double count_gang_nodes(const Workload& workload) {
  return std::ceil(static_cast<double>(workload.reconstruction.parameters.rank_count) /
                   workload.slots_per_worker);
}

}  // namespace

double count_gang_cores(const Workload& workload, size_t host_count, const HardwareLimits& limits) {
  return std::min<double>(
      workload.reconstruction.parameters.rank_count,
      std::min(count_gang_nodes(workload), static_cast<double>(host_count)) * limits.core_count);
}

PhaseSeconds compute_roofline_seconds(const Workload& workload, const ScanMeasurement& scan,
                                      size_t host_count, const HardwareLimits& limits) {
  const SolverResult& solution = scan.result.value().solution;
  const SolverParameters& solver = workload.reconstruction.parameters.solver;
  const double rank_count = workload.reconstruction.parameters.rank_count;
  const double node_count = count_gang_nodes(workload);
  const double gang_host_count = std::min(node_count, static_cast<double>(host_count));
  const double core_count = count_gang_cores(workload, host_count, limits);
  const double link_rate = limits.network_megabytes_per_second * 1e6;
  const double network_rate = gang_host_count * link_rate;
  const double image_bytes = static_cast<double>(solution.object.values.size() * sizeof(Complex));
  const double commit_seconds =
      kReplicationFactor * image_bytes /
      std::min(network_rate, gang_host_count * limits.disk_megabytes_per_second * 1e6);
  const double transform_count = 2.0 * solver.round_count * solution.probe.mode_count *
                                 static_cast<double>(solution.frame_indices.size());
  return {
      {"wire_up", rank_count * kForkSeconds / core_count},
      {"input", static_cast<double>(scan.stored.size_bytes) / network_rate},
      {"compute", transform_count * measure_transform_seconds(solution.probe.shape) / core_count},
      {"collectives",
       solver.round_count * compute_round_bytes(solution, solver.allreduce_mode, node_count) / network_rate},
      {"commit", commit_seconds},
      {"read", image_bytes / link_rate}};
}

}  // namespace lockstep::ptycho
