// Requests to workers' storage ports over shared connections.
#pragma once

#include <map>
#include <tuple>

#include "health/link_monitor.h"
#include "storage/transfer/guarded_callback.h"
#include "storage/transfer/peer_connection.h"

namespace lockstep::storage {

/// Used on the thread of `loop`.
class PeerPool {
 public:
  /// `link_monitor` outlives the pool. Without it, as in a client, nothing is probed, and only the link
  /// timeout of each connection applies.
  PeerPool(EventLoop& loop, std::string data_key, LinkMonitor* link_monitor = nullptr);

  /// Requests to `worker_id` then go to `handler` instead of a socket.
  void set_local_worker(uint32_t worker_id, TransferHandler handler);
  uint32_t get_local_worker_id() const { return local_worker_id_; }
  EventLoop& get_loop() const { return loop_; }
  HealthTimeouts get_timeouts() const { return monitor_.get_timeouts(); }

  /// Calls `call.on_result` once, after this call has returned. It gets kUnavailable if the connection fails
  /// or the worker is unreachable. Appends and block reads reach one worker in order.
  void start_call(const proto::WorkerAddress& address, TransferCall call);
  /// Asks a worker to verify a replica whose bytes have failed their checksum.
  void request_verification(const proto::WorkerAddress& address, const proto::BlockId& block_id);
  /// Connects to a worker before its first request, or keeps an unused connection open.
  void prepare_connection(const proto::WorkerAddress& address);

  /// Whether a request to the worker needs no new connection.
  bool is_connected(const proto::WorkerAddress& address) const;
  /// See PeerConnection::get_silence.
  Duration get_silence(const proto::WorkerAddress& address) const;
  /// Whether an answer of the worker is overdue, to this pool or to another user of the LinkMonitor.
  bool is_silent(const proto::WorkerAddress& address) const;

 private:
  using PeerKey = std::tuple<uint32_t, uint32_t, std::string>;

  struct Peer {
    std::optional<PeerConnection> connection;
    Duration idle_duration{};
  };

  static PeerKey make_key(const proto::WorkerAddress& address);
  bool is_local(const proto::WorkerAddress& address) const;
  PeerConnection& use_connection(const proto::WorkerAddress& address);
  void check_progress();
  void close_idle_peers();

  EventLoop& loop_;
  const std::string data_key_;
  LinkMonitor inactive_monitor_{/*seed=*/0, {}};
  LinkMonitor& monitor_;
  uint32_t local_worker_id_ = 0;
  TransferHandler local_handler_;
  std::map<PeerKey, Peer> peers_;
  Timer progress_timer_{loop_};
  Timer idle_timer_{loop_};
  Lifetime lifetime_;
};

}  // namespace lockstep::storage
