// Requests to workers' storage ports over shared connections, with detection of unresponsive workers.
#pragma once

#include <map>
#include <tuple>

#include "net/path_probe.h"
#include "storage/transfer/guarded_callback.h"
#include "storage/transfer/transfer_channel.h"

namespace lockstep::storage {

/// After this silence of a worker, an operation also tries another one. It does not fail for that reason.
inline constexpr Duration kSilenceThreshold = std::chrono::seconds(1);
/// The interval at which the pool and the operations in progress check for stalls. They count intervals
/// instead of reading the clock, so that a pause of their own process is not attributed to a peer.
inline constexpr Duration kStallCheckInterval = std::chrono::milliseconds(100);

/// Used on the thread of `loop`.
class PeerPool {
 public:
  PeerPool(EventLoop& loop, std::string data_key) : loop_(loop), data_key_(std::move(data_key)) {}

  /// Requests to `worker_id` then go to `handler` instead of a socket.
  void set_local_worker(uint32_t worker_id, TransferHandler handler);
  uint32_t get_local_worker_id() const { return local_worker_id_; }
  EventLoop& get_loop() const { return loop_; }

  /// Calls `on_result` once, after this call has returned, unless the pool is destroyed. It gets kUnavailable
  /// if the connection fails or the worker stays silent. Requests to one worker arrive in order.
  void send_request(const proto::WorkerAddress& address, wire::TransferRequest request, Payload payload,
                    TransferCallback on_result);
  /// Asks a worker to verify a replica whose bytes have failed their checksum.
  void request_verification(const proto::WorkerAddress& address, const proto::BlockId& block_id);
  /// Connects to a worker before its first request, or keeps an unused connection open.
  void prepare_connection(const proto::WorkerAddress& address);

  /// Probes the network path to a worker until the worker answers. Returns how long no probe was answered.
  Duration probe_path(const proto::WorkerAddress& address);

  /// Whether the worker is connected and not suspect.
  bool is_responsive(const proto::WorkerAddress& address) const;
  /// Returns how long the worker has answered neither its pending requests nor a ping.
  Duration get_silence(const proto::WorkerAddress& address) const;
  /// Whether the worker is silent, or its latest connection failed recently.
  bool is_suspect(const proto::WorkerAddress& address) const;

 private:
  using PeerKey = std::tuple<uint32_t, uint32_t, std::string>;

  struct Peer {
    uint32_t worker_id = 0;
    PendingOperation connecting;
    std::optional<TransferChannel<wire::TransferResponse, wire::TransferRequest>> channel;
    std::vector<std::pair<wire::TransferRequest, Payload>> unsent_requests;
    std::map<uint64_t, TransferCallback> callbacks;
    Duration silence{};
    std::optional<PathProbe> path_probe;
    Duration path_silence{};  ///< Valid with `path_probe`.
    Duration idle_duration{};
    bool has_failed = false;
  };

  static PeerKey make_key(const proto::WorkerAddress& address);
  bool is_local(const proto::WorkerAddress& address) const;
  void connect_peer(Peer& peer, const proto::WorkerAddress& address);
  void enqueue_request(Peer& peer, wire::TransferRequest request, Payload payload,
                       TransferCallback on_result);
  void handle_response(Peer& peer, const wire::TransferResponse& response, Payload payload);
  void fail_peer(Peer& peer, const Status& cause);
  void check_silence();
  void close_idle_peers();

  EventLoop& loop_;
  std::string data_key_;
  uint32_t local_worker_id_ = 0;
  TransferHandler local_handler_;
  std::map<PeerKey, Peer> peers_;
  uint64_t last_request_id_ = 0;
  Timer silence_timer_{loop_};
  Timer idle_timer_{loop_};
  Lifetime lifetime_;
};

}  // namespace lockstep::storage
