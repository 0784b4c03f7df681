// A connection to or from a storage port: messages that may each be followed by a payload frame.
#pragma once

#include "net/connection.h"
#include "proto/storage_transfer.pb.h"
#include "storage/format/payload.h"

namespace lockstep::storage {

/// Returns the hello of a connection to `worker_id`. Another worker may since have taken over the port.
inline std::string make_transfer_hello(uint32_t worker_id) {
  return fmt::format("lockstep-storage/1 worker {}", worker_id);
}

inline Status add_worker_context(const Status& status, uint32_t worker_id) {
  return status.ok() ? status : status.with_context(fmt::format("worker {}", worker_id));
}

struct TransferResult {
  Status status;
  std::vector<uint32_t> missing_range_indexes;
  Payload payload;
  bool is_unreachable = false;  ///< The request failed because nothing reaches the worker.
};

using TransferCallback = std::function<void(TransferResult)>;
/// Executes a request, and calls the callback once.
using TransferHandler = std::function<void(const wire::TransferRequest&, Payload, TransferCallback)>;

template <typename Incoming, typename Outgoing>
class TransferChannel {
 public:
  /// `on_closed` must destroy the channel, and `on_message` must not.
  TransferChannel(EventLoop& loop, FileDescriptor socket,
                  std::function<void(const Incoming&, Payload)> on_message,
                  const std::function<void(Status)>& on_closed, Callback on_drained = nullptr) {
    auto on_frame = [this, on_message = std::move(on_message), on_closed](Frame frame) {
      if (std::exchange(expects_payload_, false))
        return on_message(message_, make_payload(std::move(frame.bytes)));
      if (!message_.ParseFromString(frame.bytes)) {
        return on_closed(
            make_error(ErrorCode::kInvalidArgument, "the peer sent a malformed storage message"));
      }
      expects_payload_ = message_.has_payload();
      if (!expects_payload_) on_message(message_, {});
    };
    // Each user of a channel bounds its own bytes in flight.
    connection_ =
        Connection::create(loop, std::move(socket), {std::move(on_frame), on_closed, std::move(on_drained)},
                           {.maximum_frame_size_bytes = kChunkSizeBytes,
                            .maximum_queued_size_bytes = std::numeric_limits<size_t>::max()});
  }
  TransferChannel(const TransferChannel&) = delete;

  void send_message(Outgoing& message, Payload payload) {
    message.set_has_payload(!payload.bytes.empty());
    connection_->send(message.SerializeAsString());
    if (message.has_payload()) connection_->send_shared(payload.bytes, std::move(payload.owner));
  }

  Connection& get_connection() { return *connection_; }

 private:
  Incoming message_;
  bool expects_payload_ = false;
  std::unique_ptr<Connection> connection_;
};

}  // namespace lockstep::storage
