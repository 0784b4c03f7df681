// The coordinator process: election, connections and the driver of the CoordinatorCore.
#pragma once

#include "cluster/configuration.h"
#include "metadata/etcd_store.h"

namespace lockstep {

EtcdOptions make_etcd_options(const CoordinatorConfiguration& configuration);

/// Serves as leader or standby until SIGTERM or SIGINT. Call it before starting any thread.
/// Fails if it cannot listen, if a durable record is unreadable, or if etcd has lost acknowledged writes.
Status run_coordinator(const CoordinatorConfiguration& configuration);

}  // namespace lockstep
