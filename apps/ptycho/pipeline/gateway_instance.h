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

  bool is_capturing() const { return detector_ != nullptr || positions_.has_value(); }
  /// Returns whether it has stopped, and its spools are empty or no controller will route them.
  bool is_finished() const;
  /// Returns whether the cluster stops, and this gateway stays for the series in progress or its positions.
  bool delays_shutdown() const { return delays_shutdown_; }
  /// Returns whether ending the process now would truncate a series or its positions.
  bool is_scan_in_progress();
  uint64_t get_spool_bytes() const { return frame_spool_->get_statistics().size_bytes; }

 private:
  /// When the latest heartbeat arrived from a peer that:
  struct PeerTimes {
    TimePoint preferred;            ///< Should read a pushed position source instead of this gateway.
    TimePoint positions_connected;  ///< Stays, and is connected to the position source.
    TimePoint receiving_positions;
    TimePoint shutting_down;
    TimePoint taking_messages;  ///< Has a connection to the detector. A heartbeat without one resets it.
    TimePoint working;          ///< Has ConnectionState::kWorking.
    TimePoint able_to_capture;
    TimePoint deferring_positions;
  };

  /// Updates `frame_state_`, `position_state_` and `heartbeat_`.
  void inspect_captures();
  bool has_spool_failed() const;
  bool is_spool_slow() const;
  CaptureEvidence collect_evidence(const ClusterView* view, StopRequest stop_request);
  void handle_heartbeat(const Heartbeat& peer, JobId current_job_id, CaptureEvidence& evidence);
  void inspect_peers(const ClusterView& view, CaptureEvidence& evidence);
  /// Returns whether no successor can be expected during a worker's shutdown.
  bool is_cluster_stopping(const ClusterView* view) const;
  /// Returns whether this gateway may get further messages of a series that began by the Unix time `time`.
  bool is_series_in_progress(const ClusterView* view, double time);
  /// The controller should know each gateway that may hold frames, so a capture is normally announced first.
  bool may_connect() const;
  Status start_detector_capture();
  Status update_detector_capture(const ClusterView* view, bool must_stop);
  bool has_position_source() const;
  bool may_connect_positions(const ClusterView* view) const;
  bool has_pending_positions(const ClusterView& view);
  /// Returns whether a gateway that must stop keeps reading the position source.
  bool awaits_positions(const ClusterView* view, TimePoint activity_time);
  Status update_position_capture(const ClusterView* view, bool must_stop);
  void update_takeover_file();
  void update_warnings();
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
  bool is_spool_unreadable_ = false;
  CaptureStatistics frame_state_;
  PositionCaptureState position_state_;
  Heartbeat heartbeat_;  ///< What this gateway tells its peers.
  Heartbeat sent_heartbeat_;
  PeerTimes peer_times_;
  TimePoint spool_alarm_time_;
  TimePoint spool_full_time_;
  TimePoint message_time_;  ///< Of the detector's latest message.
  TimePoint detector_close_time_;
  const TimePoint start_time_ = Clock::now();
  /// Of the latest DetectorCapture. Another gateway may have received messages until then.
  TimePoint capture_start_time_ = start_time_;
  TimePoint evidence_time_ = start_time_;
  TimePoint idle_time_ = start_time_;  ///< When the policy last needed no capture.
  TimePoint next_heartbeat_time_;
  std::optional<TimePoint> shutdown_time_;
  double cluster_stop_time_ = 0;  ///< The last Unix time of the shutdown at which a successor was expected.
  bool delays_shutdown_ = false;
};

}  // namespace lockstep::ptycho
