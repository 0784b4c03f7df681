// Runs an etcd member so that an old or empty disk cannot make the cluster lose an acknowledged write.
// docs/formats/etcd-guard.md specifies the procedure.
#pragma once

#include "cluster/etcd_configuration.h"
#include "lockstep/types.h"

namespace lockstep::etcd_guard {

/// Permits one start with an empty data directory. Required once for each member of a new cluster.
Status bootstrap_member(const EtcdConfiguration& configuration);

/// Runs the member as a child process until SIGTERM or SIGINT. Call it while the process has one thread.
/// `forces_new_cluster` is the operator's override after the loss of two members: this member continues
/// alone with its own data, and the coordinators accept that it may lack acknowledged writes.
Status run_member(const EtcdConfiguration& configuration, bool forces_new_cluster);

/// Runs one of three members until it has every write that preceded the call and equals another member, and
/// stops it. The other two must be serving. Call it while the process has one thread.
Status synchronize_member(const EtcdConfiguration& configuration, Duration timeout);

/// Makes the running guard on this machine discard the member's data and rejoin, and waits until it serves.
/// Returns kFailedPrecondition unless all other members are serving, and kDataLoss if their data differ.
Status request_replacement(const EtcdConfiguration& configuration, Duration timeout);

}  // namespace lockstep::etcd_guard
