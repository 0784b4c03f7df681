// Separates defects of this machine's etcd installation and configuration from defects of a member's data.
#pragma once

#include "etcd_guard/etcd_command.h"

namespace lockstep::etcd_guard {

/// Removes the variables that etcd must not inherit, such as ETCD_NAME, HTTPS_PROXY and GODEBUG, from this
/// process. Call it while the process has one thread.
void clear_inherited_environment();

/// Finds etcd and reads its version. The member's data directory must exist.
Result<EtcdProgram> find_etcd_program(const EtcdConfiguration& configuration);
Status check_minimum_version(const EtcdProgram& program);

/// Returns an error if the member's client or peer port stays in use. The etcd process of a killed guard
/// takes a moment to exit, and its log can grow until then.
Status wait_for_free_ports(const EtcdConfiguration& configuration);

/// Returns success if the member's ports are free, its files are accessible, and `program` starts with the
/// same flags and credentials on an empty directory of the same disk. It does not modify the member's data.
Status check_installation(const EtcdProgram& program, const EtcdConfiguration& configuration);

/// Returns kFailedPrecondition if `program` is of an earlier release series than the member `server`. It
/// would refuse intact data, and could not join the cluster.
Status check_version(const EtcdProgram& program, const EtcdConfiguration& configuration,
                     const EtcdMember& server);

}  // namespace lockstep::etcd_guard
