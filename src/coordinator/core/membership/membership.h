// The known workers, their connections and their liveness.
#pragma once

#include <map>

#include "coordinator/core/membership/witness_table.h"
#include "coordinator/core/outbox.h"
#include "coordinator/core/records/logical_clock.h"
#include "coordinator/core/records/record_writer.h"
#include "health/worker_health.h"
#include "proto/records.pb.h"
#include "scheduler/scheduler.h"
#include "storage/catalog/storage_catalog.h"

namespace lockstep::coordinator {

/// Keeps the scheduler, the catalog and the durable worker records consistent with the workers' states.
class Membership {
 public:
  Membership(const CoordinatorOptions& options, LogicalClock& clock, RecordWriter& writer, Outbox& outbox,
             Scheduler& scheduler, StorageCatalog& catalog, WorkerHealth& health)
      : options_(options),
        clock_(clock),
        writer_(writer),
        outbox_(outbox),
        scheduler_(scheduler),
        catalog_(catalog),
        health_(health) {}

  /// Adds the workers that earlier leaders knew. Those that were not lost are suspect until they register.
  Status load_records(const RecordSnapshot& snapshot);

  /// Rejects a malformed registration, and a second process with the worker_id of a connected one.
  Status check_registration(const proto::RegisterWorker& registration, uint64_t incarnation) const;
  /// Makes the worker live, closes its previous connection and sends WorkerAccepted.
  void accept_worker(WorkerConnection connection, const proto::RegisterWorker& registration);
  /// Records that the registered worker has sent a message.
  void record_activity(WorkerId worker_id);
  /// Postpones the loss of a worker whose connection is congested, up to the link timeout.
  /// Returns false if the sender's incarnation has no connection.
  bool record_probe(const proto::Datagram::LeaderProbe& probe);
  /// Names the silent peers in the report that have failed. Otherwise it answers only about one Heartbeat a
  /// second, because each answer costs a wake-up of the worker.
  void answer_heartbeat(WorkerId worker_id, const proto::Heartbeat& heartbeat);
  /// Closes the worker's connection. The worker is suspect until it registers again or times out.
  void disconnect_worker(WorkerId worker_id);
  void mark_worker_lost(WorkerId worker_id);
  /// Passes the worker's current health to the scheduler and the catalog.
  void publish_health(WorkerId worker_id);
  /// Updates liveness and draining. Returns the workers that have timed out and are not yet marked lost.
  std::vector<WorkerId> check_workers();
  /// Records a peer's report. Returns false if the worker is unknown or lost.
  bool record_peer_silence(WorkerId worker_id, Duration silence);
  /// Whether a peer has reported a silence of `timeout` since this leader last heard the worker.
  bool is_missed_by_peer(WorkerId worker_id, Duration timeout) const;
  /// Records a beacon or another worker's evidence, neither of which postpones the worker's loss.
  void record_sign_of_life(WorkerId worker_id);
  /// Returns the time since the worker's last message or sign of life, or zero if a delay could explain it.
  Duration get_unexplained_silence(WorkerId worker_id) const;
  /// Whether the worker is not live, or has missed a heartbeat without an explanation.
  bool is_overdue(WorkerId worker_id) const;
  /// Suspects every overdue worker, until its next message.
  void suspect_overdue_workers();
  /// Whether an overload or a partition of the leader was likely within the last worker_timeout.
  bool has_recent_correlated_silence() const;

  /// Whether this leader had several workers, and has heard none of them for 1.5 worker timeouts. A standby
  /// may reach them.
  bool is_leader_isolated() const;

  std::optional<WorkerId> find_worker(ConnectionId connection_id) const;
  /// Returns a zero identifier if the worker has no connection.
  ConnectionId get_connection_id(WorkerId worker_id) const;
  bool is_known(WorkerId worker_id) const { return workers_.contains(worker_id); }
  bool is_live(WorkerId worker_id) const { return workers_.at(worker_id).state == State::kLive; }
  bool is_lost(WorkerId worker_id) const { return workers_.at(worker_id).state == State::kLost; }
  const proto::WorkerAddress& get_address(WorkerId worker_id) const;
  const proto::WorkerRecord& get_record(WorkerId worker_id) const { return workers_.at(worker_id).record; }
  const google::protobuf::RepeatedPtrField<std::string>& get_interface_addresses(WorkerId worker_id) const {
    return workers_.at(worker_id).interface_addresses;
  }
  std::vector<WorkerId> list_suspect_workers() const { return list_workers(State::kSuspect); }
  std::vector<WorkerId> list_live_workers() const { return list_workers(State::kLive); }

  /// Drops the command if the worker has no connection; its next registration reconciles the difference.
  void send_command(WorkerId worker_id, const proto::Command& command, std::string_view shared_fields = {});
  /// Sends the worker its witnesses, unless it has them.
  void send_witnesses(WorkerId worker_id);

  /// Adds the workers and their metrics to `info`.
  void describe_workers(proto::ClusterInfo& info) const;

 private:
  enum class State { kLive, kSuspect, kLost };

  struct Worker {
    proto::WorkerRecord record;
    State state = State::kLost;
    std::optional<WorkerConnection> connection;
    google::protobuf::RepeatedPtrField<std::string> interface_addresses;
    Duration last_activity_time{};
    Duration sign_of_life_time{};
    Duration last_answer_time{};
    double acknowledged_unix_time = 0;  ///< The worker has received the answer that was sent then.
    Duration congestion_end_time{};     ///< Until then, its latest probe shows that it is only slow.
    Duration peer_silence{};            ///< The longest that a peer has reported since last_activity_time.
    bool is_cut_off = false;  ///< Since its last message, a probe has said that it receives nothing.
    bool is_draining = false;
  };

  bool has_link_failed(const proto::LinkReport& link) const;
  bool may_be_slow(const Worker& worker) const;
  bool has_timed_out(const Worker& worker) const;
  void set_state(WorkerId worker_id, Worker& worker, State state);
  std::vector<WorkerId> list_workers(State state) const;
  void update_resources(WorkerId worker_id, Worker& worker);
  void update_draining(WorkerId worker_id, Worker& worker);
  void close_connection(Worker& worker);
  const char* get_state_name(WorkerId worker_id, const Worker& worker) const;

  const CoordinatorOptions& options_;
  LogicalClock& clock_;
  RecordWriter& writer_;
  Outbox& outbox_;
  Scheduler& scheduler_;
  StorageCatalog& catalog_;
  WorkerHealth& health_;
  std::map<WorkerId, Worker> workers_;
  WitnessTable witnesses_;
  uint64_t return_count_ = 0;  ///< Of changes to kLive.
  std::unordered_map<ConnectionId, WorkerId> worker_ids_by_connection_;
  std::optional<Duration> correlated_silence_time_;
  std::optional<Duration> late_activity_time_;  ///< Of a worker that was suspect.
  std::optional<Duration> last_activity_time_;  ///< Of any worker.
};

}  // namespace lockstep::coordinator
