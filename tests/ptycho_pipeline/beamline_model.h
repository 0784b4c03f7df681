// Runs a detector, a position source, the gateways' part tables and the controller in simulated time.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "ptycho/control/operations.h"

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
  kLoss,       ///< Messages are dropped.
  kStall,      ///< The network or the source holds messages, and the gateway sees an idle socket.
  kPause,      ///< The gateway neither reads nor reports.
  kRestart,    ///< The gateway is replaced, and its messages are dropped meanwhile.
  kPartition,  ///< The gateway reads, but does not reach the cluster.
};

struct ModelFault {
  ModelFaultKind kind = ModelFaultKind::kLoss;
  double start_time = 0;
  double end_time = 0;
  bool affects_frames = true;
  bool affects_positions = true;
};

struct ModelGateway {
  std::vector<ModelFault> faults;
  double clock_error = 0;
};

struct BeamlineModel {
  std::vector<ModelScan> scans;
  uint32_t batch_size = 4;  ///< With kModelFrameCount, the source sends all positions after the scan.
  bool sends_series_id = false;
  bool has_pandabox = false;
  double position_latency = 0.1;  ///< Negative if a sample precedes its frame by the exposure time.
  std::vector<ModelGateway> gateways{1};
  /// The second gateway reads the PUSH socket while the first is silent. Otherwise both subscribe to PUB.
  bool has_standby = false;
  bool pushes_positions = false;  ///< While the first gateway is silent, both get alternate messages.
  size_t active_scan_limit = ControllerOptions().active_scan_limit;
};

/// Returns a character for each scan: '+' for all its own positions, '~' for some of them, 'E' for an error,
/// '?' if it got no answer, and '.' if no frame arrived.
///
/// If any version of the scan had a wrong position, the character is 'W'. The exception is 'U': a PandABox's
/// other acquisition ended together with a short series, the scan has a warning, and until the decision
/// nothing arrived of the series' own acquisition or of the other series.
std::string run_beamline_model(const BeamlineModel& model);

}  // namespace lockstep::ptycho
