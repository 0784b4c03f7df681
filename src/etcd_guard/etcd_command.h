#pragma once

#include "cluster/etcd_configuration.h"

namespace lockstep::etcd_guard {

/// Returns the command line of the configuration's own member. A replaced member passes the result of
/// replace_own_member as `joined_cluster`.
std::vector<std::string> make_etcd_command(const std::filesystem::path& executable,
                                           const EtcdConfiguration& configuration,
                                           const std::optional<std::string>& joined_cluster);

}  // namespace lockstep::etcd_guard
