// What block reads and writes need from the worker or client in which they run.
#pragma once

#include "common/random.h"
#include "proto/storage_control.pb.h"
#include "storage/transfer/peer_pool.h"
#include "storage/transfer/slow_worker_set.h"

namespace lockstep::storage {

using LookupCallback = std::function<void(const Result<wire::LookupResult>&)>;

/// Used on the thread of the pool's loop, and outlives the operations that use it.
struct TransferContext {
  PeerPool peers;
  /// Asks the catalog. The callback runs once, after the call has returned.
  std::function<void(wire::Lookup, LookupCallback)> send_lookup;
  /// How long a client's read waits for a holder to return. Without it, as in a worker, a read fails as soon
  /// as no holder is reachable, because the coordinator can repeat the work elsewhere.
  std::optional<Duration> holder_wait_timeout;
  /// The simulator replaces these two.
  std::function<TimePoint()> get_time = Clock::now;
  std::function<uint64_t()> generate_block_id = generate_random_id;
  SlowWorkerSet slow_targets;  ///< Of writes.
  SlowWorkerSet slow_holders;  ///< Of reads.

  struct CachedTargets {
    wire::TargetList targets;
    TimePoint refresh_time;
  };
  /// By required labels. Writes thereby continue while no coordinator is reachable.
  std::map<std::vector<std::string>, CachedTargets> cached_targets;
};

}  // namespace lockstep::storage
