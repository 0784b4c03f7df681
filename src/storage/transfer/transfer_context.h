// What block reads and writes need from the worker or client in which they run.
#pragma once

#include "proto/storage_control.pb.h"
#include "storage/transfer/peer_pool.h"

namespace lockstep::storage {

using LookupCallback = std::function<void(const Result<wire::LookupResult>&)>;

/// Used on the thread of the pool's loop, and outlives the operations that use it.
struct TransferContext {
  PeerPool peers;
  /// Asks the catalog. The callback runs once, after the call has returned.
  std::function<void(wire::Lookup, LookupCallback)> send_lookup;
  /// A read fails when one of its blocks has had no responsive holder for this time.
  Duration read_timeout{};
  /// A read fails as soon as the catalog knows no holder, because the coordinator can recompute the data.
  bool fails_without_holder = false;
  std::function<bool()> may_be_cut_off;  ///< See StorageServiceOptions.

  struct CachedTargets {
    wire::TargetList targets;
    TimePoint refresh_time;
  };
  /// By required labels. Writes thereby continue while no coordinator is reachable.
  std::map<std::vector<std::string>, CachedTargets> cached_targets;
};

}  // namespace lockstep::storage
