// Decides when a gateway captures and what it tells its peers and the controller
// (docs/formats/pipeline-protocol.md). It performs no I/O and reads no clock.
#pragma once

#include "lockstep/stage_context.h"
#include "ptycho/control/capture_policy.h"
#include "ptycho/gateway/detector_capture.h"
#include "ptycho/pipeline/gateway_link.h"
#include "ptycho/pipeline/position_capture.h"

namespace lockstep::ptycho {

struct GatewayEvents {
  TimePoint now;
  double unix_time = 0;
  StopRequest stop_request = StopRequest::kNone;
  const ClusterView* view = nullptr;  ///< Null until a coordinator has answered.
  std::vector<Heartbeat> heartbeats;
  bool has_detector_capture_ended = false;  ///< The driver has deleted it.
};

/// The driver applies them in this order.
struct GatewayEffects {
  bool starts_detector_capture = false;
  PeerConnections peer_connections;
  std::optional<Duration> detector_stop_timeout;  ///< Without it, an earlier request is withdrawn.
  bool deletes_position_capture = false;
  bool starts_position_capture = false;
  bool stops_position_capture = false;
};

/// The state after the effects. A capture that does not exist has no value.
struct CaptureObservation {
  std::optional<CaptureStatistics> frames;
  std::optional<PositionCaptureState> positions;
  std::array<SpoolStatistics, 2> spools;
};

/// Call handle_events and then handle_observation every few milliseconds. Not thread-safe.
class GatewayMachine {
 public:
  /// `identity` has the job, the role and the process. `has_taken_over` is the result of that method in the
  /// previous process. The references must stay valid.
  GatewayMachine(const PipelineOptions& options, GatewayId own_id, GatewayReport identity,
                 bool has_taken_over, SpoolIndex& spools, TimePoint now);

  GatewayEffects handle_events(const GatewayEvents& events);
  /// Returns the heartbeat for the peers, if one is due.
  std::optional<Heartbeat> handle_observation(const CaptureObservation& observation);

  const GatewayReport& get_report() const { return report_; }
  LocalGatewayState get_local_state() const;
  bool is_capturing() const { return has_detector_ || has_positions_; }
  /// Returns whether the next process of this standby must capture at once.
  bool has_taken_over() const { return has_taken_over_; }
  /// Returns whether the cluster stops, and this gateway stays for the series in progress or its positions.
  bool delays_shutdown() const { return delays_shutdown_; }
  /// Returns whether ending the process now would truncate a series or its positions.
  bool is_scan_in_progress(const ClusterView& view);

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

  bool is_recent(TimePoint time) const;
  bool is_recent(TimePoint time, Duration lifetime) const;
  /// Updates `frame_state_`, `position_state_` and `heartbeat_`.
  void inspect_captures(const CaptureObservation& observation);
  bool has_spool_failed() const;
  bool is_spool_slow() const;
  CaptureEvidence collect_evidence(const GatewayEvents& events);
  void handle_heartbeat(const Heartbeat& peer, JobId current_job_id, CaptureEvidence& evidence);
  void inspect_peers(const ClusterView& view, std::span<const Heartbeat> heartbeats,
                     CaptureEvidence& evidence);
  /// Returns whether no successor can be expected during a worker's shutdown.
  bool is_cluster_stopping(const ClusterView* view) const;
  /// Returns whether this gateway may get further messages of a series that began by the Unix time `time`.
  bool is_series_in_progress(const ClusterView* view, double time);
  /// The controller should know each gateway that may hold frames, so a capture is normally announced first.
  bool may_connect() const;
  void update_detector_capture(const ClusterView* view, bool must_stop, GatewayEffects& effects);
  bool has_position_source() const;
  bool may_connect_positions(const ClusterView* view) const;
  bool has_pending_positions(const ClusterView& view);
  /// Returns whether a gateway that must stop keeps reading the position source.
  bool awaits_positions(const ClusterView* view, TimePoint activity_time);
  void update_position_capture(const ClusterView* view, bool must_stop, GatewayEffects& effects);
  void update_warnings();
  void update_report();

  const PipelineOptions& options_;
  const GatewayId own_id_;
  SpoolIndex& spools_;
  bool has_taken_over_;
  GatewayReport report_;
  CapturePolicy policy_;
  TimePoint now_;  ///< This and the next are those of the latest events.
  double unix_time_ = 0;
  bool has_detector_ = false;  ///< Whether the driver has that capture.
  bool has_positions_ = false;
  std::optional<TimePoint> stop_time_;  ///< When the detector's capture was first asked to stop.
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
  const TimePoint start_time_ = now_;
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
