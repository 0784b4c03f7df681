#include "ptycho/pipeline/gateway_link.h"

#include <ranges>

#include "ptycho/control/gateway_table.h"
#include "ptycho/positions/position_source.h"

namespace lockstep::ptycho {
namespace {

constexpr Duration kWatchTimeout = std::chrono::milliseconds(250);
constexpr Duration kReportCheckInterval = std::chrono::milliseconds(25);
/// An older local state shows that the thread that updates it hangs on the spool's file system.
constexpr Duration kLocalStateLifetime = std::chrono::seconds(5);

}  // namespace

GatewayLink::GatewayLink(const PipelineOptions& options, Spool& frame_spool, Spool& position_spool,
                         LocalGatewayState state)
    : options_(options),
      frame_spool_(frame_spool),
      position_spool_(position_spool),
      local_state_(std::move(state)),
      heartbeat_socket_(HeartbeatSocket::bind(local_state_.report.heartbeat_host)),
      watch_thread_([this](const std::stop_token& stop_token) { watch_pipeline(stop_token); }) {}

void GatewayLink::set_local_state(LocalGatewayState state) {
  const std::lock_guard lock(mutex_);
  local_state_ = std::move(state);
  if (!view_) return;
  frame_forwarder_->set_capture_progress(local_state_.frames);
  position_forwarder_->set_capture_progress(local_state_.positions);
}

std::shared_ptr<const ClusterView> GatewayLink::get_view() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

Status GatewayLink::start_forwarding() {
  LOCKSTEP_ASSIGN_OR_RETURN(client_, Client::connect());
  LOCKSTEP_ASSIGN_OR_RETURN(PipelineState state, PipelineStore(*client_, options_.name).read_state());
  if (const auto own = state.gateways.find(frame_spool_.get_identity()); own != state.gateways.end())
    restored_report_ = own->second;
  const std::vector<std::string>& labels = options_.reconstruction.labels;
  frame_forwarder_.emplace(*client_, frame_spool_, SpoolContent::kFrames, restored_report_.frames, labels,
                           report_signal_);
  position_forwarder_.emplace(*client_, position_spool_, SpoolContent::kPositions, restored_report_.positions,
                              labels, report_signal_);
  apply_state(std::move(state));
  report_thread_ = std::jthread([this](const std::stop_token& stop_token) { publish_reports(stop_token); });
  return {};
}

void GatewayLink::watch_pipeline(const std::stop_token& stop_token) {
  std::optional<PipelineStore> store;
  std::string last_error;
  const auto read_state = [&]() -> Status {
    if (!store) {
      LOCKSTEP_RETURN_IF_ERROR(start_forwarding());
      store.emplace(*client_, options_.name);
    }
    LOCKSTEP_ASSIGN_OR_RETURN(PipelineState state, store->wait_for_state(kWatchTimeout));
    apply_state(std::move(state));
    return {};
  };
  while (!stop_token.stop_requested() && !has_stopped_) {
    const Status status = read_state();
    if (std::exchange(last_error, status.message()) != status.message() && !status.ok())
      fmt::print(stderr, "messages stay in the spool: {}\n", status.message());
    if (!status.ok()) std::this_thread::sleep_for(kWatchTimeout);
  }
}

bool GatewayLink::is_series_in_progress(double time) {
  return frame_forwarder_->is_series_in_progress(time, to_seconds(options_.gateway.idle_timeout));
}

GatewayReport GatewayLink::describe_spools() {
  GatewayReport report{.socket_index = options_.socket_index};
  frame_forwarder_->fill_report(report);
  position_forwarder_->fill_report(report);
  return report;
}

bool GatewayLink::awaits_positions(const ClusterView& view) {
  if (options_.socket_index != 0 || !is_position_url(options_.positions)) return false;
  if (is_series_in_progress(view.stop_request_time)) return true;
  GatewayReport report;
  frame_forwarder_->fill_report(report);
  if (report.has_parts() && report.frames.parts.front().start_time <= view.stop_request_time) return true;
  return std::ranges::any_of(view.pipeline.controller.active_scan_names, [&](const std::string& name) {
    const Result<ScanStatus> scan = read_scan_status(*client_, name);
    return !scan.ok() || (scan->start_time <= view.stop_request_time && !scan->is_pairing_decided() &&
                          !scan->is_finished());
  });
}

std::optional<ScanStatus> GatewayLink::read_newest_scan(const PipelineState& state) const {
  if (const std::lock_guard lock(mutex_); !local_state_.report.is_capturing) return std::nullopt;
  for (const std::string& name : state.controller.active_scan_names | std::views::reverse) {
    Result<ScanStatus> scan = read_scan_status(*client_, name);
    if (!scan.ok()) {
      const std::shared_ptr<const ClusterView> previous = get_view();
      return previous ? previous->newest_scan : std::nullopt;
    }
    // Late input appends an old scan to the active ones.
    if (scan->version == 1) return std::move(*scan);
  }
  return std::nullopt;
}

bool GatewayLink::is_cluster_stopping(const PipelineState& state) const {
  if (const std::lock_guard lock(mutex_); !local_state_.is_shutting_down) return false;
  const Result<ClusterInfo> cluster = client_->get_cluster();
  return cluster.ok() && std::ranges::all_of(cluster->workers, [&](const WorkerInfo& worker) {
           return worker.state == "lost" || std::ranges::any_of(state.gateways, [&](const auto& entry) {
                    return entry.second.worker_id == worker.worker_id && entry.second.is_leaving &&
                           entry.second.is_capturing;
                  });
         });
}

void GatewayLink::apply_state(PipelineState state) {
  frame_forwarder_->set_routes(state.controller.routes);
  position_forwarder_->set_routes(state.controller.routes);
  ClusterView view{std::move(state), heartbeat_socket_.ok() ? *heartbeat_socket_ : nullptr};
  const std::shared_ptr<const ClusterView> previous = get_view();
  for (const auto& [id, peer] : view.pipeline.gateways) {
    if (id == frame_spool_.get_identity() || peer.socket_index != options_.socket_index ||
        peer.heartbeat_port == 0)
      continue;
    if (previous && previous->peer_addresses.contains(id) &&
        previous->pipeline.gateways.at(id).heartbeat_port == peer.heartbeat_port) {
      view.peer_addresses[id] = previous->peer_addresses.at(id);
    } else if (const auto address = resolve_heartbeat_address(peer.heartbeat_host, peer.heartbeat_port);
               address.ok()) {
      view.peer_addresses[id] = *address;
    }
  }
  if (view.pipeline.is_stopping) {
    view.stop_request_time =
        previous && previous->pipeline.is_stopping ? previous->stop_request_time : get_unix_time();
    view.awaits_positions = awaits_positions(view);
  }
  view.newest_scan = read_newest_scan(view.pipeline);
  view.is_cluster_stopping = is_cluster_stopping(view.pipeline);
  const std::lock_guard lock(mutex_);
  view_ = std::make_shared<const ClusterView>(std::move(view));
  report_signal_.notify_waiters();
}

GatewayReport GatewayLink::make_report() {
  std::unique_lock lock(mutex_);
  GatewayReport report = local_state_.report;
  report.is_blocked |= Clock::now() > local_state_.update_time + kLocalStateLifetime;
  if (!report.is_capturing) is_capture_announced_ = false;
  const uint64_t query_number = view_->pipeline.controller.query_number;
  lock.unlock();
  report.malformed_message_count = restored_report_.malformed_message_count;
  report.malformed_message_error = restored_report_.malformed_message_error;
  frame_forwarder_->fill_report(report);
  position_forwarder_->fill_report(report);
  report.has_stopped &= !report.may_hold_messages();
  report.answered_query_number = query_responder_.answer_query(report, query_number, get_unix_time());
  if (heartbeat_socket_.ok()) {
    report.heartbeat_port = (*heartbeat_socket_)->get_port();
  } else {
    report.warnings.push_back(heartbeat_socket_.status().message());
  }
  return report;
}

void GatewayLink::publish_reports(const std::stop_token& stop_token) {
  const PipelineStore store(*client_, options_.name);
  std::optional<GatewayReport> published;
  uint64_t revision = restored_report_.revision;
  TimePoint publication_time;
  for (uint64_t change_count = 0; !stop_token.stop_requested() && !has_stopped_;) {
    GatewayReport report = make_report();
    if (!published || to_seconds(Clock::now() - publication_time) >=
                          get_report_interval_seconds(*published, report, get_view()->pipeline.controller)) {
      report.revision = ++revision;
      report.publication_time = get_unix_time();
      publication_time = Clock::now();
      published.reset();
      if (store.save_report(frame_spool_.get_identity(), report).ok()) {
        frame_forwarder_->handle_report_published(report.frames);
        position_forwarder_->handle_report_published(report.positions);
        is_capture_announced_ = report.is_capturing;
        has_stopped_ = report.has_stopped;
        published = std::move(report);
      }
    }
    report_signal_.wait_for_change(change_count, published ? kReportCheckInterval : kWatchTimeout);
  }
}

}  // namespace lockstep::ptycho
