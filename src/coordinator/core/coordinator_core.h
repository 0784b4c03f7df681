// The leading coordinator as a deterministic state machine without I/O (docs/architecture.md).
#pragma once

#include <memory>

#include "common/peer_identity.h"
#include "coordinator/core/coordinator_types.h"
#include "proto/client.pb.h"
#include "proto/worker.pb.h"

namespace lockstep {

class ClusterView;

/// One instance serves one epoch. Not thread-safe. `now` never decreases.
/// A connection delivers its messages in order, and belongs either to a worker or to a client.
class CoordinatorCore {
 public:
  /// `snapshot` holds the keys of both prefixes, read after the election of `options.epoch`; other keys are
  /// ignored. Fails if a record is corrupt or has an unknown version, or if a rollback has been recorded.
  static Result<std::unique_ptr<CoordinatorCore>> load(const CoordinatorOptions& options,
                                                       const MetadataSnapshot& snapshot, TimePoint now);
  virtual ~CoordinatorCore() = default;

  virtual void handle_worker_message(ConnectionId connection_id, const proto::WorkerMessage& message,
                                     TimePoint now) = 0;
  /// Returns the datagram to send to the source address, if any.
  virtual std::optional<proto::Datagram> handle_datagram(const proto::Datagram& datagram, TimePoint now) = 0;
  virtual void handle_client_request(ConnectionId connection_id, const PeerIdentity& identity,
                                     const proto::ClientRequest& request, TimePoint now) = 0;
  /// Ignores a connection that is unknown or already closed.
  virtual void handle_connection_closed(ConnectionId connection_id, TimePoint now) = 0;
  /// Call once for each emitted transaction, whatever its outcome.
  virtual void handle_transaction_result(const TransactionResult& result, TimePoint now) = 0;
  /// Call every 50 to 100 ms. A much longer interval between calls counts as a pause of this process.
  virtual void advance_time(TimePoint now) = 0;

  /// Schedules, and returns the effects of the preceding calls. Call it after each batch of them.
  virtual CoordinatorEffects take_effects() = 0;

  /// Sets the fields of ClusterInfo that only the driver knows: the coordinators and the process's metrics.
  virtual void set_driver_info(proto::ClusterInfo info) = 0;
  /// Read-only access to jobs and workers (dashboard/cluster_view.h).
  virtual const ClusterView& get_view() const = 0;
  /// Returns the key that verifies the dashboard's access tokens.
  virtual const std::string& get_token_key() const = 0;
};

}  // namespace lockstep
