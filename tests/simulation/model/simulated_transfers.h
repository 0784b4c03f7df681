// A worker's block reads and writes: the production transfer logic, and a model of the storage port.
#pragma once

#include <list>

#include "simulation/model/simulated_block_store.h"
#include "simulation/model/simulated_loop.h"
#include "storage/transfer/transfer_context.h"

namespace lockstep::simulation {

class SimulatedTransfers {
 public:
  struct Read {
    proto::Manifest manifest;
    std::optional<uint64_t> selected_key;
  };
  using FailureCallback = std::function<void(proto::Failure)>;

  SimulatedTransfers(World& world, WorkerId worker_id, const Lifetime& process, SimulatedBlockStore& store,
                     LinkMonitor& monitor, SimulatedBlockStore::ReportSender send_report);

  /// `on_read` gets the sections of each of `reads`. Either callback may destroy the operation.
  [[nodiscard]] PendingOperation read_sections(const std::vector<Read>& reads,
                                               std::function<void(std::vector<Sections>)> on_read,
                                               FailureCallback on_failure);
  /// A `replication_factor` of 0 writes one unsynced replica.
  [[nodiscard]] PendingOperation write_block(AttemptId attempt_id, Sections sections,
                                             uint32_t replication_factor,
                                             std::function<void(Result<proto::Part>)> on_written);

  void accept_connection(std::unique_ptr<Socket> socket);
  void handle_command(const storage::wire::WorkerStorageCommand& command);
  /// Call when a leader has accepted the worker.
  void repeat_lookups();

 private:
  struct IncomingConnection {
    Lifetime lifetime;
    std::unique_ptr<Socket> socket;  ///< During the handshake.
    std::optional<storage::TransferChannel<storage::wire::TransferRequest, storage::wire::TransferResponse>>
        channel;
  };

  void serve_request(IncomingConnection& connection, const storage::wire::TransferRequest& request,
                     const storage::Payload& payload);
  void execute_request(const Lifetime& owner, const storage::wire::TransferRequest& request,
                       const storage::Payload& payload, const storage::TransferCallback& on_result);
  storage::TransferResult read_ranges(const storage::wire::ReadRanges& read) const;
  void send_lookup(const storage::wire::Lookup& lookup);

  World& world_;
  WorkerId worker_id_;
  SimulatedBlockStore& store_;
  SimulatedBlockStore::ReportSender send_report_;
  SimulatedLoop loop_;
  storage::TransferContext context_;
  std::list<IncomingConnection> connections_;
  std::map<uint64_t, std::pair<storage::wire::Lookup, storage::LookupCallback>> lookups_;
  uint64_t last_lookup_id_ = 0;
};

}  // namespace lockstep::simulation
