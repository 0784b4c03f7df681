#include "scan/workload.h"

#include <cmath>

namespace lockstep::ptycho {
namespace {

struct PresetDefinition {
  SimulationOptions simulation;
  double bytes_per_second = 0;
  uint32_t gang_worker_count = 0;
  uint32_t worker_count = 0;
  uint32_t slots_per_worker = 8;
  uint32_t maximum_socket_count = 1;
};

constexpr double kPipelineScanSizes[] = {1.0, 0.7, 1.3, 0.8, 1.2, 0.6, 1.4, 0.9, 1.1, 1.05};
constexpr double kWideProbeScale = 2.5;
constexpr double kLongScanSeconds = 180;
constexpr uint32_t kMinimumWorkerCount = 7;
/// Preset::kPinned is this part of Preset::kFacility, with the same number of slots for each core.
constexpr double kPinnedScale = 1.0 / 16;
constexpr uint32_t kPinnedSlotCount = 2;
constexpr uint32_t kPinnedSpareWorkerCount = 2;

PresetDefinition get_preset_definition(Preset preset) {
  if (preset == Preset::kSmall) {
    return {{.frame_count = 2'000, .detector_shape = {256, 256}, .probe_size = 128, .object_size = 900},
            131.072e6,
            4,
            14,
            4};
  }
  if (preset == Preset::kHost) {
    return {{.frame_count = 19'000, .detector_shape = {512, 1028}, .probe_size = 128, .object_size = 2828},
            2e9,
            400,
            1400};
  }
  if (preset == Preset::kLong) {
    return {{.frame_count = 675'000, .detector_shape = {256, 256}, .probe_size = 256, .object_size = 6000},
            0.49152e9,
            100,
            350,
            8,
            8};
  }
  if (preset == Preset::kWide) {
    // The positions are 65 pixels apart, so the probe must be wider for neighbouring frames to overlap.
    // The signal gives each pixel of the image as many photons as in Preset::kSmall.
    return {{.frame_count = 40'000,
             .detector_shape = {512, 512},
             .probe_size = 512,
             .object_size = 13'416,
             .signal_count = 7e6,
             .probe_scale = 4,
             .probe_phase_scale = 4},
            0.5e9,
            100,
            350,
            8,
            8};
  }
  return {{.frame_count = 150'000, .detector_shape = {256, 256}, .probe_size = 256, .object_size = 2828},
          2e9,
          400,
          1400,
          8,
          8};
}

uint32_t scale_count(uint64_t count, double factor) {
  return static_cast<uint32_t>(std::max(1.0, std::round(static_cast<double>(count) * factor)));
}

/// Keeps the distance between positions.
SimulationOptions scale_scan(SimulationOptions scan, double factor) {
  scan.frame_count = scale_count(scan.frame_count, factor);
  scan.object_size = scan.probe_size + scale_count(scan.object_size - scan.probe_size, std::sqrt(factor));
  return scan;
}

/// Keeps the distance between positions. With the data rate multiplied by `line_factor`, a line takes as long
/// as before.
SimulationOptions scale_long_scan(SimulationOptions scan, double line_factor, double duration_factor) {
  const uint32_t extent = scan.object_size - scan.probe_size;
  scan.frame_count = scale_count(scan.frame_count, line_factor * duration_factor);
  scan.object_size = scan.probe_size + scale_count(extent, line_factor);
  scan.object_height = scan.probe_size + scale_count(extent, duration_factor);
  return scan;
}

/// Returns the relative size of each scan.
std::vector<double> list_scan_sizes(const WorkloadOptions& options) {
  if (options.kind == BenchmarkKind::kPipeline && !options.equal_scan_count)
    return {std::begin(kPipelineScanSizes), std::end(kPipelineScanSizes)};
  std::vector<double> sizes(options.equal_scan_count.value_or(1), 1.0);
  return sizes;
}

void schedule_scans(SimulationOptions first, const WorkloadOptions& options, Workload& workload) {
  const std::vector<double> sizes = list_scan_sizes(options);
  const size_t distinct_count = options.equal_scan_count ? kDistinctEqualScanCount : sizes.size();
  if (options.equal_scan_count) first.position_seed = first.seed;
  std::vector<ScheduledScan>& scans = workload.scans;
  double end_seconds = 0;
  for (const double size : sizes) {
    const size_t index = scans.size() % distinct_count;
    if (index == workload.simulations.size())
      workload.simulations.emplace_back(size == 1 ? first : scale_scan(first, size)).seed += index;
    const double duration_seconds =
        static_cast<double>(workload.simulations[index].frame_count) / workload.frames_per_second;
    end_seconds = std::max(end_seconds, (scans.empty() ? 0 : scans.back().end_seconds) + duration_seconds);
    scans.push_back({index, end_seconds - duration_seconds, end_seconds});
    // About half of a scan's solver time is independent of its size.
    end_seconds += to_seconds(options.scan_period) * (1 + size) / 2;
  }
}

}  // namespace

Workload make_workload(const WorkloadOptions& options) {
  const PresetDefinition preset = get_preset_definition(options.preset);
  const bool is_pinned = options.preset == Preset::kPinned;
  const double scale = options.scale * (is_pinned ? kPinnedScale : 1);
  const uint32_t gang_worker_count = scale_count(preset.gang_worker_count, scale);
  const bool is_long = options.preset == Preset::kLong;
  SimulationOptions simulation =
      is_long ? scale_long_scan(preset.simulation, scale,
                                options.scan_seconds.value_or(kLongScanSeconds) / kLongScanSeconds)
              : scale_scan(preset.simulation, scale);
  Workload workload{
      .frame_size_bytes = simulation.detector_shape.pixel_count() * sizeof(uint16_t),
      .compresses_frames = options.compresses_frames || is_long,
      .socket_type = options.socket_type,
      .maximum_socket_count = options.maximum_socket_count.value_or(preset.maximum_socket_count),
      .worker_count = is_pinned ? gang_worker_count + kPinnedSpareWorkerCount
                                : std::max(kMinimumWorkerCount, scale_count(preset.worker_count, scale)),
      .slots_per_worker = is_pinned ? kPinnedSlotCount : preset.slots_per_worker,
      .cores_per_worker = is_pinned ? 1U : 0U,
      .reconstructs = options.kind != BenchmarkKind::kIngest,
      .reconstruction = options.reconstruction};
  // The ten scans of different sizes must be short enough to arrive during the previous scan's rounds.
  const bool keeps_full_rate = options.kind == BenchmarkKind::kPipeline && !options.equal_scan_count;
  const double bytes_per_second = options.gigabytes_per_second
                                      ? *options.gigabytes_per_second * 1e9
                                      : preset.bytes_per_second * (keeps_full_rate ? 1 : scale);
  workload.frames_per_second = bytes_per_second / static_cast<double>(workload.frame_size_bytes);

  if (!workload.reconstructs)
    simulation.frame_count = std::ceil(workload.frames_per_second * to_seconds(options.ingest_duration));
  simulation.seed = options.seed;
  simulation.background_count = options.background_count;
  simulation.frame_count = options.frame_count.value_or(simulation.frame_count);
  simulation.object_size = options.object_size.value_or(simulation.object_size);
  if (options.variant == Variant::kWideProbe) simulation.probe_scale = kWideProbeScale;
  if (options.variant == Variant::kSpiral) simulation.pattern = ScanPattern::kSpiral;
  schedule_scans(simulation, options, workload);

  ReconstructionParameters& parameters = workload.reconstruction.parameters;
  parameters.geometry.crop_size = simulation.probe_size;
  if (is_long && !options.has_schedule) parameters.solver.window.schedule = ScheduleKind::kLive;
  if (parameters.rank_count == 0) parameters.rank_count = gang_worker_count * workload.slots_per_worker;
  return workload;
}

Result<Simulators> create_simulators(const Workload& workload) {
  Simulators simulators;
  for (const SimulationOptions& simulation : workload.simulations) {
    LOCKSTEP_ASSIGN_OR_RETURN(simulators.emplace_back(), ScanSimulator::create(simulation));
  }
  return simulators;
}

}  // namespace lockstep::ptycho
