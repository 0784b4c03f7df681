#pragma once

#include "cluster/etcd_configuration.h"

namespace lockstep::etcd_guard {

/// Restores a copy of the `member_directory` of a backup in `trial_directory`, and checks its log and the
/// digest of its records. It deletes `trial_directory`. Throws std::filesystem::filesystem_error.
Status verify_backup(const EtcdConfiguration& configuration, const std::filesystem::path& member_directory,
                     const std::filesystem::path& trial_directory);

}  // namespace lockstep::etcd_guard
