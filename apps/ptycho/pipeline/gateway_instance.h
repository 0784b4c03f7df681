// One pair of spools, with the captures that fill them and the link that empties them.
#pragma once

#include "ptycho/pipeline/gateway_machine.h"

namespace lockstep::ptycho {

/// The driver of a GatewayMachine. No method but the destructor waits for the cluster. Not thread-safe.
class GatewayInstance {
 public:
  /// `identity` has the job, the role and the process. `options` must outlive the result.
  /// Returns kUnavailable if another process uses `directory`.
  static Result<std::unique_ptr<GatewayInstance>> open(const PipelineOptions& options, GatewayReport identity,
                                                       const std::filesystem::path& directory);
  GatewayInstance(const PipelineOptions& options, GatewayReport identity,
                  const std::filesystem::path& directory, std::unique_ptr<Spool> frame_spool,
                  std::unique_ptr<Spool> position_spool);

  /// Exchanges heartbeats, and starts or stops the captures. Call it every few milliseconds.
  Status advance_state(StopRequest stop_request);

  bool is_capturing() const { return machine_.is_capturing(); }
  /// Returns whether it has stopped, and its spools are empty or no controller will route them.
  bool is_finished() const;
  /// See GatewayMachine for this and the next.
  bool delays_shutdown() const { return machine_.delays_shutdown(); }
  bool is_scan_in_progress();
  uint64_t get_spool_bytes() const { return frame_spool_->get_statistics().size_bytes; }

 private:
  Status apply_effects(const GatewayEffects& effects);
  Status start_detector_capture();
  void update_takeover_file();

  const PipelineOptions& options_;
  const std::filesystem::path takeover_path_;
  bool has_takeover_file_;
  const std::unique_ptr<Spool> frame_spool_;
  const std::unique_ptr<Spool> position_spool_;
  GatewayLink link_;
  GatewayMachine machine_;
  std::unique_ptr<DetectorCapture> detector_;
  std::optional<PositionCapture> positions_;
};

}  // namespace lockstep::ptycho
