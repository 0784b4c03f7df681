#include "storage/transfer/peer_pool.h"

#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr Duration kIdleCheckInterval = std::chrono::seconds(5);
constexpr Duration kIdleTimeout = std::chrono::seconds(20);

}  // namespace

PeerPool::PeerPool(EventLoop& loop, std::string data_key, LinkMonitor* link_monitor)
    : loop_(loop),
      data_key_(std::move(data_key)),
      monitor_(link_monitor != nullptr ? *link_monitor : inactive_monitor_) {}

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

PeerConnection& PeerPool::use_connection(const proto::WorkerAddress& address) {
  if (!progress_timer_.is_pending())
    progress_timer_.start_periodic(kStallCheckInterval, [this] { check_progress(); });
  if (!idle_timer_.is_pending())
    idle_timer_.start_periodic(kIdleCheckInterval, [this] { close_idle_peers(); });
  Peer& peer = peers_[make_key(address)];
  peer.idle_duration = {};
  return peer.connection ? *peer.connection : peer.connection.emplace(loop_, monitor_, data_key_, address);
}

void PeerPool::start_call(const proto::WorkerAddress& address, TransferCall call) {
  if (!is_local(address)) return use_connection(address).start_call(std::move(call));
  loop_.post(guard_callback(lifetime_, [this, call = std::move(call)] {
    local_handler_(call.request, call.payload, [this, on_result = call.on_result](TransferResult result) {
      result.status = add_worker_context(result.status, local_worker_id_);
      on_result(std::move(result));
    });
  }));
}

void PeerPool::request_verification(const proto::WorkerAddress& address, const proto::BlockId& block_id) {
  TransferCall call;
  *call.request.mutable_verify() = block_id;
  start_call(address, std::move(call));
}

void PeerPool::prepare_connection(const proto::WorkerAddress& address) {
  const Peer* peer = find_value(peers_, make_key(address));
  if (peer == nullptr || peer->idle_duration > kIdleCheckInterval) use_connection(address).send_ping();
}

void PeerPool::check_progress() {
  bool has_pending_calls = false;
  for (auto& [key, peer] : peers_) {
    if (!peer.connection->has_pending_calls()) continue;
    has_pending_calls = true;
    peer.connection->check_progress();
  }
  if (!has_pending_calls) progress_timer_.cancel();
}

void PeerPool::close_idle_peers() {
  for (auto& [key, peer] : peers_) peer.idle_duration += kIdleCheckInterval;
  std::erase_if(peers_, [](const auto& entry) {
    return !entry.second.connection->has_pending_calls() && entry.second.idle_duration > kIdleTimeout;
  });
  if (peers_.empty()) idle_timer_.cancel();
}

bool PeerPool::is_connected(const proto::WorkerAddress& address) const {
  const Peer* peer = find_value(peers_, make_key(address));
  return is_local(address) || (peer != nullptr && peer->connection->is_connected());
}

Duration PeerPool::get_silence(const proto::WorkerAddress& address) const {
  const Peer* peer = find_value(peers_, make_key(address));
  return peer == nullptr ? Duration() : peer->connection->get_silence();
}

bool PeerPool::is_silent(const proto::WorkerAddress& address) const {
  return std::max(monitor_.get_silence(address), get_silence(address)) >=
         get_timeouts().get_suspicion_timeout();
}

}  // namespace lockstep::storage
