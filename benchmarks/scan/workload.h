// The scans, the cluster and the schedule of a benchmark (docs/performance/scan.md).
#pragma once

#include "ptycho/job/reconstruction_job.h"
#include "ptycho/pipeline/pipeline_options.h"
#include "ptycho/simulation/simulator.h"

namespace lockstep::ptycho {

enum class Preset : uint8_t { kSmall, kHost, kFacility, kPinned, kWide, kLong };

enum class Variant : uint8_t {
  kNone,
  kWideProbe,  ///< The probe is 2.5 times as wide.
  kSpiral,     ///< ScanPattern::kSpiral.
};

/// Equal scans cycle through this many seeds, which bounds the memory of the senders.
inline constexpr size_t kDistinctEqualScanCount = 3;

enum class BenchmarkKind : uint8_t {
  kScan,      ///< One scan.
  kIngest,    ///< One long scan that is only stored.
  kPipeline,  ///< Consecutive scans.
};

/// An empty value keeps that of the preset.
struct WorkloadOptions {
  BenchmarkKind kind = BenchmarkKind::kScan;
  Preset preset = Preset::kSmall;
  Variant variant = Variant::kNone;
  uint64_t seed = 1;
  double scale = 1;  ///< Multiplies the frames, the image's area, the ranks, the workers and the data rate.
  std::optional<double> scan_seconds;  ///< Of Preset::kLong, whose lines then keep their length.
  std::optional<uint64_t> frame_count;
  std::optional<uint32_t> object_size;
  std::optional<double> gigabytes_per_second;
  bool compresses_frames =
      false;  ///< The senders use bitshuffle-LZ4. The data rate still counts pixel bytes.
  DetectorSocketType socket_type = DetectorSocketType::kPush;
  std::optional<uint32_t> maximum_socket_count;
  double background_count = SimulationOptions().background_count;
  Duration ingest_duration = std::chrono::seconds(60);
  /// Of kPipeline: replaces its ten scans of different sizes with this many of size 1.
  std::optional<uint32_t> equal_scan_count;
  /// Of kPipeline: the time from the end of a scan of relative size s to the next end is this times (1 + s)
  /// / 2.
  Duration scan_period = std::chrono::milliseconds(10'700);
  ReconstructionOptions reconstruction;
  bool has_schedule = false;  ///< Whether `reconstruction` has the user's schedule instead of the default.
};

/// Trivially copyable.
struct ScheduledScan {
  size_t simulation_index = 0;  ///< In Workload::simulations.
  double start_seconds = 0;     ///< After the start of the first scan.
  double end_seconds = 0;
};

struct Workload {
  std::vector<SimulationOptions> simulations;
  std::vector<ScheduledScan> scans;  ///< Entry i is series i + 1.
  double frames_per_second = 0;
  uint64_t frame_size_bytes = 0;
  bool compresses_frames = false;
  DetectorSocketType socket_type = DetectorSocketType::kPush;
  uint32_t maximum_socket_count = 1;
  uint32_t worker_count = 0;
  uint32_t slots_per_worker = 0;
  uint32_t cores_per_worker = 0;  ///< As in LocalClusterOptions.
  bool reconstructs = true;
  ReconstructionOptions reconstruction;

  double get_bytes_per_second() const { return frames_per_second * static_cast<double>(frame_size_bytes); }
};

Workload make_workload(const WorkloadOptions& options);

using Simulators = std::vector<std::unique_ptr<ScanSimulator>>;

/// Returns one for each entry of Workload::simulations.
Result<Simulators> create_simulators(const Workload& workload);

}  // namespace lockstep::ptycho
