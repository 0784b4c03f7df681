// The options and outputs of the CoordinatorCore.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "health/timeouts.h"
#include "lockstep/types.h"
#include "metadata/transaction.h"

namespace lockstep {

/// The core owns the metadata keys with this prefix, and through its catalog those with kStorageKeyPrefix.
inline constexpr std::string_view kCoordinatorKeyPrefix = "coordinator/";

/// Chosen by the driver. Nonzero, and never reused.
using ConnectionId = Identifier<struct ConnectionTag>;

/// Bounds on ended jobs. Jobs with and without committed output are counted separately.
struct JobRetentionOptions {
  Duration duration = std::chrono::hours(7 * 24);
  Duration minimum_duration = std::chrono::minutes(10);  ///< Takes precedence over the next two bounds.
  size_t maximum_job_count = 10'000;
  size_t maximum_record_size_bytes = size_t{64} << 20;  ///< Summed over the jobs' durable records.
};

struct CoordinatorOptions {
  Revision epoch = 0;
  uint64_t seed = 0;             ///< Random, and different for each leader.
  double unix_time_seconds = 0;  ///< The wall-clock time at the `now` of CoordinatorCore::load.
  uint32_t replication_factor = 3;
  uint32_t stream_replication_factor = 2;
  /// These three are those of CatalogOptions.
  uint64_t resident_dataset_count = 1000;
  Duration resident_dataset_duration = std::chrono::seconds(30);
  double compaction_bytes_per_second = 100e6;
  std::string data_key;  ///< Sent to administrators. Other users get a derived key, and grants.
  /// Random. It signs the dashboard's access tokens, unless an earlier leader has stored a key.
  std::string initial_token_key;
  Duration dashboard_token_lifetime{};
  HealthTimeouts timeouts;
  /// Returns the time since etcd last confirmed `epoch`. CoordinatorCore::load does not call it.
  std::function<Duration()> get_confirmation_age = [] { return Duration{}; };

  /// From this many silent workers on, the cause can be an overload, which restarting their work would
  /// increase, or a partition of the leader (docs/failure-detection.md). The link timeout then replaces
  /// worker_timeout and minimum_recovery_duration.
  size_t correlated_suspect_count = 8;
  /// A new leader schedules once all known workers have reported. If some are missing, it waits at least the
  /// minimum, and up to the maximum while registrations keep arriving.
  Duration minimum_recovery_duration = std::chrono::seconds(3);
  Duration maximum_recovery_duration = std::chrono::seconds(15);
  /// From the allocation of a gang to its start fence.
  Duration launch_timeout = std::chrono::seconds(60);
  /// How long committed, unreplicated task output may stay unreadable after its recomputation has differed.
  Duration divergence_timeout = std::chrono::seconds(30);
  /// A task stage's job output with a larger manifest is committed in several steps.
  size_t paged_output_size_bytes = size_t{128} << 10;
  JobRetentionOptions job_retention;
};

/// No effect waits for another: the core emits a frame only when the records that it depends on are durable.
struct CoordinatorEffects {
  struct OutgoingFrame {
    ConnectionId connection_id;
    std::string bytes;  ///< A CoordinatorMessage for a worker, or a ClientResponse for a client.
  };

  std::vector<OutgoingFrame> frames;
  std::vector<ConnectionId> closed_connections;  ///< To be closed after `frames` are sent.
  std::optional<Transaction> transaction;        ///< One is in flight until handle_transaction_result.
  std::vector<std::string> log_lines;            ///< Events for the operator, as "event: key=value ...".
  bool has_backlog = false;  ///< The driver should call take_effects again, after the events that are ready.
  /// If this is an error, the driver discards the core and closes all connections. kUnavailable means that
  /// another should lead. kDataLoss means that the metadata store was rolled back, and the process exits.
  Status stop_reason;
};

}  // namespace lockstep
