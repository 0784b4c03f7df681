// One pair of spools, with the captures that fill them and the link that empties them.
#pragma once

#include "lockstep/stage_context.h"
#include "ptycho/control/capture_policy.h"
#include "ptycho/gateway/detector_capture.h"
#include "ptycho/pipeline/gateway_link.h"
#include "ptycho/pipeline/position_capture.h"

namespace lockstep::ptycho {

/// No method but the destructor waits for the cluster. Not thread-safe.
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

  bool is_capturing() const { return detector_ != nullptr; }
  /// Returns whether it has stopped, and its spools are empty or no controller will route them.
  bool is_finished() const;
  uint64_t get_spool_bytes() const { return frame_spool_->get_statistics().size_bytes; }

 private:
  CaptureEvidence collect_evidence(const ClusterView* view, StopRequest stop_request);
  void inspect_peers(const ClusterView& view, CaptureEvidence& evidence);
  Status start_captures();
  /// The controller should know each gateway that may hold frames, so a capture is normally announced first.
  bool may_connect() const;
  void stop_captures(const ClusterView* view, bool has_successor);
  void update_takeover_file();
  void update_report();
  void send_heartbeats(const ClusterView& view);

  const PipelineOptions& options_;
  const std::filesystem::path takeover_path_;
  bool has_taken_over_;  ///< Whether `takeover_path_` exists.
  const std::unique_ptr<Spool> frame_spool_;
  const std::unique_ptr<Spool> position_spool_;
  GatewayReport report_;
  GatewayLink link_;
  CapturePolicy policy_;
  std::unique_ptr<DetectorCapture> detector_;
  std::optional<PositionCapture> positions_;
  std::optional<TimePoint> stop_time_;  ///< When `detector_` was first asked to stop.
  std::map<GatewayId, uint64_t> peer_revisions_;
  bool has_staying_peer_ = false;
  /// At the primary's latest heartbeat, no coordinator had answered for some time.
  bool has_heard_primary_during_outage_ = false;
  const TimePoint start_time_ = Clock::now();
  TimePoint evidence_time_ = start_time_;
  TimePoint next_heartbeat_time_;
  std::optional<TimePoint> shutdown_time_;
};

}  // namespace lockstep::ptycho
