// Everything in a gateway that talks to the cluster: its report, the controller's record and the uploads.
#pragma once

#include "ptycho/control/query_responder.h"
#include "ptycho/pipeline/gateway_heartbeat.h"
#include "ptycho/pipeline/pipeline_options.h"
#include "ptycho/pipeline/pipeline_state.h"
#include "ptycho/pipeline/spool_forwarder.h"

namespace lockstep::ptycho {

/// What a gateway knows without the cluster.
struct LocalGatewayState {
  GatewayReport report;  ///< Without the fields of the spools, the heartbeat port and the query.
  CaptureProgress frames;
  CaptureProgress positions;
  bool is_shutting_down = false;
  TimePoint update_time = Clock::now();
};

/// What a gateway has last learned from the cluster.
struct ClusterView {
  PipelineState pipeline;
  std::shared_ptr<const HeartbeatSocket> heartbeat_socket;  ///< Null if it cannot be bound.
  std::map<GatewayId, HeartbeatAddress> peer_addresses;     ///< Of the other gateways of the socket.
  TimePoint receive_time = Clock::now();
  double stop_request_time = 0;   ///< The Unix time of the first view with PipelineState::is_stopping.
  bool awaits_positions = false;  ///< A series that began before that time may still get live positions.
  std::optional<ScanStatus> newest_scan{};  ///< Of the active ones, while this gateway captures.
  bool is_cluster_stopping =
      false;  ///< It is shutting down, and every live worker has a gateway that leaves.
};

/// What a gateway knows in memory about its spools and its report.
class SpoolIndex {
 public:
  virtual ~SpoolIndex() = default;

  /// Returns whether a series that began by `time` may still get messages. Requires a view.
  virtual bool is_series_in_progress(double time) = 0;
  /// Returns a report that has only the socket's index and the state of the spools. Requires a view.
  virtual GatewayReport describe_spools() = 0;
  /// Returns whether the latest report is published and has GatewayReport::is_capturing.
  virtual bool is_capture_announced() const = 0;
};

/// Works in threads of its own, which retry through any outage. Only the destructor can block.
class GatewayLink final : public SpoolIndex {
 public:
  /// The references must stay valid.
  GatewayLink(const PipelineOptions& options, Spool& frame_spool, Spool& position_spool,
              LocalGatewayState state);

  void set_local_state(LocalGatewayState state);
  /// Returns null until a coordinator has answered.
  std::shared_ptr<const ClusterView> get_view() const;
  bool is_series_in_progress(double time) override;
  GatewayReport describe_spools() override;
  bool is_capture_announced() const override { return is_capture_announced_; }
  /// Returns whether the spools are empty and a report has said so, after GatewayReport::has_stopped was set.
  bool has_stopped() const { return has_stopped_; }

 private:
  void watch_pipeline(const std::stop_token& stop_token);
  Status start_forwarding();
  void apply_state(PipelineState state);
  bool awaits_positions(const ClusterView& view);
  std::optional<ScanStatus> read_newest_scan(const PipelineState& state) const;
  bool is_cluster_stopping(const PipelineState& state) const;
  void publish_reports(const std::stop_token& stop_token);
  GatewayReport make_report();

  const PipelineOptions& options_;
  Spool& frame_spool_;
  Spool& position_spool_;
  ChangeSignal report_signal_;
  std::atomic<bool> is_capture_announced_ = false;
  std::atomic<bool> has_stopped_ = false;

  mutable std::mutex mutex_;  ///< Guards the next two.
  LocalGatewayState local_state_;
  std::shared_ptr<const ClusterView> view_;

  // Constant once `view_` is set.
  std::unique_ptr<Client> client_;
  GatewayReport restored_report_;
  Result<std::shared_ptr<const HeartbeatSocket>> heartbeat_socket_;
  std::optional<SpoolForwarder> frame_forwarder_;
  std::optional<SpoolForwarder> position_forwarder_;

  QueryResponder query_responder_;  ///< Only `report_thread_` uses it.
  std::jthread report_thread_;
  std::jthread watch_thread_;
};

}  // namespace lockstep::ptycho
