#include "storage/transfer/peer_pool.h"

#include "common/error_message.h"
#include "net/authentication.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

/// The peer's network thread answers a ping, which distinguishes a slow disk from a stopped worker.
constexpr Duration kPingDelay = 3 * kStallCheckInterval;
constexpr Duration kProbeInterval = 2 * kStallCheckInterval;
constexpr Duration kSilenceTimeout = std::chrono::seconds(20);
constexpr Duration kConnectTimeout = std::chrono::seconds(60);
constexpr Duration kIdleCheckInterval = std::chrono::seconds(5);
constexpr Duration kIdleTimeout = std::chrono::seconds(20);

Status add_worker_context(const Status& status, uint32_t worker_id) {
  return status.ok() ? status : status.with_context(fmt::format("worker {}", worker_id));
}

Endpoint make_endpoint(const proto::WorkerAddress& address) {
  return {address.host(), static_cast<uint16_t>(address.storage_port())};
}

wire::TransferRequest make_ping() {
  wire::TransferRequest request;
  request.set_ping(true);
  return request;
}

}  // namespace

bool PeerPool::is_local(const proto::WorkerAddress& address) const {
  return local_handler_ && address.worker_id() == local_worker_id_;
}

PeerPool::PeerKey PeerPool::make_key(const proto::WorkerAddress& address) {
  return {address.worker_id(), address.storage_port(), address.host()};
}

void PeerPool::set_local_worker(uint32_t worker_id, TransferHandler handler) {
  local_worker_id_ = worker_id;
  local_handler_ = std::move(handler);
}

void PeerPool::send_request(const proto::WorkerAddress& address, wire::TransferRequest request,
                            Payload payload, TransferCallback on_result) {
  if (is_local(address)) {
    TransferCallback on_local_result = [this, on_result = std::move(on_result)](TransferResult result) {
      result.status = add_worker_context(result.status, local_worker_id_);
      on_result(std::move(result));
    };
    return loop_.post(
        guard_callback(lifetime_, [this, request = std::move(request), payload, on_local_result] {
          local_handler_(request, payload, on_local_result);
        }));
  }
  Peer& peer = peers_[make_key(address)];
  if (!peer.channel && !peer.connecting) connect_peer(peer, address);
  peer.idle_duration = {};
  enqueue_request(peer, std::move(request), std::move(payload), std::move(on_result));
  if (!silence_timer_.is_pending())
    silence_timer_.start_periodic(kStallCheckInterval, [this] { check_silence(); });
  if (!idle_timer_.is_pending())
    idle_timer_.start_periodic(kIdleCheckInterval, [this] { close_idle_peers(); });
}

void PeerPool::request_verification(const proto::WorkerAddress& address, const proto::BlockId& block_id) {
  wire::TransferRequest request;
  *request.mutable_verify() = block_id;
  send_request(address, std::move(request), {}, [](const TransferResult&) {});
}

void PeerPool::prepare_connection(const proto::WorkerAddress& address) {
  const Peer* peer = find_value(peers_, make_key(address));
  if (peer != nullptr && peer->idle_duration <= kIdleCheckInterval) return;
  send_request(address, make_ping(), {}, [](const TransferResult&) {});
}

Duration PeerPool::probe_path(const proto::WorkerAddress& address) {
  if (is_local(address)) return {};
  Peer& peer = peers_[make_key(address)];
  if (peer.callbacks.empty()) send_request(address, make_ping(), {}, [](const TransferResult&) {});
  if (!peer.path_probe) {
    peer.path_probe.emplace(loop_, make_endpoint(address), [&peer] { peer.path_silence = {}; });
    peer.path_silence = {};
  }
  return peer.path_silence;
}

void PeerPool::connect_peer(Peer& peer, const proto::WorkerAddress& address) {
  peer.worker_id = address.worker_id();
  auto on_connected = [this, &peer](Result<FileDescriptor> socket) {
    if (!socket.ok()) return fail_peer(peer, socket.status());
    peer.silence = {};
    peer.has_failed = false;
    peer.channel.emplace(
        loop_, std::move(*socket),
        [this, &peer](const wire::TransferResponse& response, Payload payload) {
          handle_response(peer, response, std::move(payload));
        },
        [this, &peer](const Status& cause) { fail_peer(peer, cause); });
    for (auto& [request, payload] : std::exchange(peer.unsent_requests, {})) {
      peer.channel->send_message(request, std::move(payload));
    }
    peer.connecting.reset();
  };
  peer.connecting = connect_authenticated(loop_, make_endpoint(address), data_key_,
                                          make_transfer_hello(address.worker_id()), kConnectTimeout,
                                          std::move(on_connected));
}

void PeerPool::enqueue_request(Peer& peer, wire::TransferRequest request, Payload payload,
                               TransferCallback on_result) {
  request.set_request_id(++last_request_id_);
  peer.callbacks.emplace(request.request_id(), std::move(on_result));
  if (peer.channel) return peer.channel->send_message(request, std::move(payload));
  peer.unsent_requests.emplace_back(std::move(request), std::move(payload));
}

void PeerPool::handle_response(Peer& peer, const wire::TransferResponse& response, Payload payload) {
  peer.silence = {};
  peer.path_probe.reset();
  if (const auto callback = peer.callbacks.extract(response.request_id())) {
    callback.mapped()({add_worker_context(to_status(response.error()), peer.worker_id),
                       to_vector(response.missing_range_indexes()), std::move(payload)});
  }
}

void PeerPool::fail_peer(Peer& peer, const Status& cause) {
  const Status error = add_worker_context({ErrorCode::kUnavailable, cause.message()}, peer.worker_id);
  peer.connecting.reset();
  peer.channel.reset();
  peer.path_probe.reset();
  peer.unsent_requests.clear();
  peer.silence = {};
  peer.has_failed = true;
  for (const auto& [request_id, callback] : std::exchange(peer.callbacks, {})) callback({.status = error});
}

void PeerPool::check_silence() {
  bool has_pending_requests = false;
  for (auto& [key, peer] : peers_) {
    if (peer.callbacks.empty()) continue;
    has_pending_requests = true;
    peer.silence += kStallCheckInterval;
    peer.path_silence += kStallCheckInterval;
    if (peer.path_probe && peer.silence % kProbeInterval == Duration()) peer.path_probe->send_probe();
    if (peer.silence >= kSilenceTimeout) {
      fail_peer(peer, make_error(ErrorCode::kUnavailable, "no answer for {:g} s", to_seconds(peer.silence)));
    } else if (peer.silence == kPingDelay) {
      enqueue_request(peer, make_ping(), {}, [](const TransferResult&) {});
    }
  }
  if (!has_pending_requests) silence_timer_.cancel();
}

void PeerPool::close_idle_peers() {
  for (auto& [key, peer] : peers_) peer.idle_duration += kIdleCheckInterval;
  std::erase_if(peers_, [](const auto& entry) {
    return entry.second.callbacks.empty() && entry.second.idle_duration > kIdleTimeout;
  });
  if (peers_.empty()) idle_timer_.cancel();
}

bool PeerPool::is_responsive(const proto::WorkerAddress& address) const {
  const Peer* peer = find_value(peers_, make_key(address));
  return is_local(address) || (peer != nullptr && peer->channel && peer->silence < kSilenceThreshold);
}

Duration PeerPool::get_silence(const proto::WorkerAddress& address) const {
  const Peer* peer = find_value(peers_, make_key(address));
  return peer == nullptr ? Duration() : peer->silence;
}

bool PeerPool::is_suspect(const proto::WorkerAddress& address) const {
  const Peer* peer = find_value(peers_, make_key(address));
  return address.is_unhealthy() ||
         (peer != nullptr && (peer->has_failed || peer->silence >= kSilenceThreshold));
}

}  // namespace lockstep::storage
