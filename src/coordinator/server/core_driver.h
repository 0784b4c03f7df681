// Connects a CoordinatorCore to sockets, the clock and the metadata store.
#pragma once

#include <unordered_map>

#include "coordinator/core/coordinator_core.h"
#include "coordinator/server/step_meter.h"
#include "metadata/metadata_store.h"
#include "net/connection.h"

namespace lockstep::coordinator {

/// Without a core, it closes each connection before the TLS handshake. During an election all workers
/// try the standbys repeatedly, and their handshakes would delay it. Only while the store is full does it
/// tell clients why no coordinator leads.
class CoreDriver {
 public:
  /// `on_stopped` gets the core's CoordinatorEffects::stop_reason, and has to call stop_core.
  CoreDriver(EventLoop& loop, TlsContext tls_context, MetadataStore& store,
             std::function<void(const Status&)> on_stopped);

  void accept_connection(FileDescriptor socket);
  void start_core(std::unique_ptr<CoordinatorCore> core);
  /// Discards the core and closes all connections.
  void stop_core();
  /// Returns nullptr on a standby.
  CoordinatorCore* get_core() const { return core_.get(); }

  const StepMeter& get_step_meter() const { return step_meter_; }

 private:
  enum class Protocol { kUndetermined, kWorker, kClient };

  struct Peer {
    std::unique_ptr<Connection> connection;
    Protocol protocol = Protocol::kUndetermined;
  };

  void handle_frame(ConnectionId connection_id, const std::string& bytes);
  /// These return false if the connection has to be closed.
  bool handle_worker_frame(ConnectionId connection_id, const std::string& bytes);
  bool handle_client_frame(ConnectionId connection_id, const PeerIdentity& identity,
                           const std::string& bytes);
  void close_connection(ConnectionId connection_id);
  /// Applies the core's effects after the events that are already pending.
  void schedule_effects();
  void apply_effects();
  void execute_transaction(Transaction transaction);

  EventLoop& loop_;
  const TlsContext tls_context_;
  MetadataStore& store_;
  const std::function<void(const Status&)> on_stopped_;
  std::unique_ptr<CoordinatorCore> core_;
  uint64_t stopped_core_count_ = 0;
  std::unordered_map<ConnectionId, Peer> peers_;
  ConnectionId last_connection_id_;
  bool are_effects_scheduled_ = false;
  Timer tick_timer_;
  StepMeter step_meter_;
};

}  // namespace lockstep::coordinator
