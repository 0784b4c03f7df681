#include "storage/transfer/peer_connection.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "common/error_message.h"
#include "net/authentication.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

/// The peer's network thread answers a ping, which distinguishes a slow disk from a stopped worker.
constexpr Duration kPingDelay = kProbeInterval;
/// The kernel of a paused worker acknowledges a ping, so fewer acknowledged bytes are no progress.
constexpr uint64_t kMinimumAcknowledgedBytes = 512;
/// Unlike check_progress, which ends an attempt much earlier, this also counts the pauses of this process.
constexpr Duration kConnectTimeout = std::chrono::seconds(60);

/// Returns the bytes that a call moves through the window.
size_t get_bulk_size_bytes(const TransferCall& call) {
  // A holder may delay the read of a program file, which must not block other calls.
  if (!call.request.read().program_sha256().empty()) return 0;
  size_t size_bytes = call.payload.bytes.size();
  for (const wire::BlockRange& range : call.request.read().ranges()) size_bytes += range.size_bytes();
  return size_bytes;
}

}  // namespace

void PeerConnection::start_call(TransferCall call) {
  if (channel_ && !call.request.has_append() && get_bulk_size_bytes(call) == 0)
    return send_call(std::move(call));
  queued_calls_.push_back(std::move(call));
  if (!channel_ && !connecting_) connect_channel();
  send_queued_calls();
}

void PeerConnection::send_ping() {
  if (std::exchange(is_ping_pending_, true)) return;
  TransferCall call{.on_result = [this](const TransferResult&) { is_ping_pending_ = false; }};
  call.request.set_ping(true);
  start_call(std::move(call));
}

void PeerConnection::connect_channel() {
  auto on_connected = [this](Result<FileDescriptor> socket) {
    if (!socket.ok()) return fail_calls(socket.status().message(), /*is_unreachable=*/false);
    monitor_.record_message(address_);
    silence_ = response_wait_ = {};
    socket_received_bytes_ = socket_acknowledged_bytes_ = 0;
    socket_descriptor_ = socket->get();
    channel_.emplace(loop_, std::move(*socket), std::bind_front(&PeerConnection::handle_response, this),
                     [this](const Status& cause) { fail_calls(cause.message(), /*is_unreachable=*/false); });
    send_queued_calls();
    connecting_.reset();
  };
  connecting_ = connect_authenticated(
      loop_, {address_.host(), static_cast<uint16_t>(address_.storage_port())}, data_key_,
      make_transfer_hello(address_.worker_id()), kConnectTimeout, std::move(on_connected));
}

void PeerConnection::send_queued_calls() {
  while (channel_ && !queued_calls_.empty() && window_.has_room(get_bulk_size_bytes(queued_calls_.front()))) {
    TransferCall call = std::move(queued_calls_.front());
    queued_calls_.pop_front();
    if (call.is_obsolete && call.is_obsolete()) {
      loop_.post([on_result = std::move(call.on_result)] {
        on_result({make_error(ErrorCode::kCancelled, "the request is obsolete")});
      });
    } else {
      send_call(std::move(call));
    }
  }
}

void PeerConnection::send_call(TransferCall call) {
  const size_t size_bytes = get_bulk_size_bytes(call);
  window_.add_request(size_bytes);
  call.request.set_request_id(++last_request_id_);
  sent_calls_[last_request_id_] = {std::move(call.on_result), size_bytes, Clock::now()};
  channel_->send_message(call.request, std::move(call.payload));
}

void PeerConnection::handle_response(const wire::TransferResponse& response, Payload payload) {
  monitor_.record_message(address_);
  silence_ = response_wait_ = {};
  const auto entry = sent_calls_.extract(response.request_id());
  if (!entry) return;
  const SentCall& call = entry.mapped();
  const std::chrono::microseconds service_time(response.service_microseconds());
  const Duration network_delay =
      std::max<Duration>(Clock::now() - call.send_time - service_time, Duration(1));
  window_.complete_request(call.size_bytes, network_delay, /*is_limiting=*/!queued_calls_.empty());
  send_queued_calls();

  call.on_result({add_worker_context(to_status(response.error()), address_.worker_id()),
                  to_vector(response.missing_range_indexes()), std::move(payload)});
}

void PeerConnection::detect_partial_frames() {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  if (!channel_ || getsockopt(socket_descriptor_, IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0) return;
  if (std::exchange(socket_received_bytes_, info.tcpi_bytes_received) != info.tcpi_bytes_received) {
    monitor_.record_message(address_);
    silence_ = {};
  }
  if (info.tcpi_bytes_acked >= socket_acknowledged_bytes_ + kMinimumAcknowledgedBytes) {
    socket_acknowledged_bytes_ = info.tcpi_bytes_acked;
    silence_ = {};
  }
}

void PeerConnection::check_progress() {
  silence_ += kStallCheckInterval;
  response_wait_ += kStallCheckInterval;
  detect_partial_frames();
  // Answered probes can hide a connection that is blocked.
  if (monitor_.watch_peer(address_, response_wait_) == proto::LINK_STATE_UNREACHABLE ||
      silence_ >= monitor_.get_timeouts().link_timeout) {
    return fail_calls(fmt::format("no answer for {:g} s", to_seconds(response_wait_)),
                      /*is_unreachable=*/true);
  }
  if (response_wait_ >= kPingDelay) send_ping();
}

void PeerConnection::fail_calls(const std::string& cause, bool is_unreachable) {
  const TransferResult result{
      .status = add_worker_context({ErrorCode::kUnavailable, cause}, address_.worker_id()),
      .is_unreachable = is_unreachable};
  const std::map<uint64_t, SentCall> sent_calls = std::exchange(sent_calls_, {});
  const std::deque<TransferCall> queued_calls = std::exchange(queued_calls_, {});
  connecting_.reset();
  channel_.reset();
  window_ = {};
  silence_ = response_wait_ = {};
  for (const auto& [request_id, call] : sent_calls) call.on_result(result);
  for (const TransferCall& call : queued_calls) call.on_result(result);
}

}  // namespace lockstep::storage
