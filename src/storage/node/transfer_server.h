// Accepts connections on the storage port, and bounds the memory of their requests and responses.
#pragma once

#include <map>
#include <set>

#include "net/tcp.h"
#include "storage/transfer/transfer_channel.h"

namespace lockstep::storage {

class TransferServer {
 public:
  TransferServer(EventLoop& loop, TransferHandler handler) : loop_(loop), handler_(std::move(handler)) {}

  /// Returns the port.
  Result<uint16_t> start_listening(const Endpoint& endpoint, std::string data_key, uint32_t worker_id);

 private:
  using Channel = TransferChannel<wire::TransferRequest, wire::TransferResponse>;

  void add_connection(FileDescriptor socket, bool needs_grants);
  bool has_grants(const wire::TransferRequest& request) const;
  void handle_request(uint64_t connection_id, const wire::TransferRequest& request, Payload payload);
  void send_response(uint64_t connection_id, uint64_t request_id, Duration service_time,
                     TransferResult result);
  /// Pauses or resumes the reading of requests from one connection.
  void update_backpressure(uint64_t connection_id, bool waits_for_disk);

  EventLoop& loop_;
  TransferHandler handler_;
  std::string data_key_;
  std::map<uint64_t, Channel> channels_;
  uint64_t last_connection_id_ = 0;
  size_t pending_payload_bytes_ = 0;
  std::set<uint64_t> disk_waiter_ids_;  ///< Connections that are paused because of `pending_payload_bytes_`.
  std::unique_ptr<TcpListener> listener_;
};

}  // namespace lockstep::storage
