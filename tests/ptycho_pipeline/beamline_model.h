// Runs a detector, a position source, their readers and an AcquisitionLog in simulated time.
#pragma once

#include <string>
#include <vector>

namespace lockstep::ptycho {

inline constexpr uint32_t kModelFrameCount = 40;

struct ModelScan {
  double start_time = 0;
  double duration = 0;  ///< Of kModelFrameCount frames.
  bool has_series = true;
  bool has_acquisition = true;
  uint32_t trigger_count = kModelFrameCount;  ///< Fewer if the scan is cancelled.
  uint32_t missed_trigger_count = 0;          ///< The position source was armed after these.
};

enum class ModelFaultKind {
  kLoss,     ///< Messages are dropped.
  kStall,    ///< The network or the source holds messages, and the reader sees an idle socket.
  kPause,    ///< The reader does not run.
  kRestart,  ///< The reader is replaced, and messages are dropped meanwhile.
};

struct ModelFault {
  ModelFaultKind kind = ModelFaultKind::kLoss;
  double start_time = 0;
  double end_time = 0;
};

struct BeamlineModel {
  std::vector<ModelScan> scans;
  uint32_t batch_size = 4;  ///< With kModelFrameCount, the source sends all positions after the scan.
  bool sends_series_id = false;
  double position_latency = 0.1;
  double receiver_clock_error = 0;
  std::vector<ModelFault> detector_faults;
  std::vector<ModelFault> position_faults;
};

/// Returns a character for each scan: '+' for all its own positions, '~' for some of them, 'E' for an error,
/// 'W' if any position is wrong, '?' if it got no answer, and '.' if no frame arrived.
/// 'U' replaces 'W' if the messages equal those of a scan without faults: nothing arrived of the series' own
/// acquisition or of the other acquisition's series, and the two that remain ended together.
std::string run_beamline_model(const BeamlineModel& model);

}  // namespace lockstep::ptycho
