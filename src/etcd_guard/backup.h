// Copies of a member's data (docs/operations.md).
#pragma once

#include "cluster/etcd_configuration.h"

namespace lockstep::etcd_guard {

/// Durably copies the data of the configuration's stopped member to `backup_directory`. One of three members
/// first catches up with the others. An earlier backup there is deleted only when a trial has restored the
/// new one. Call it while the process has one thread.
Status back_up_member(const EtcdConfiguration& configuration, const std::filesystem::path& backup_directory);

/// Fails if the member's data directory has a newer backup in a subdirectory, where `cp` puts a copy whose
/// destination exists.
Status check_no_nested_backup(const EtcdConfiguration& configuration);

}  // namespace lockstep::etcd_guard
