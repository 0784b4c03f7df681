#pragma once

#include "cluster/etcd_configuration.h"

namespace lockstep::etcd_guard {

using ReleaseSeries = std::pair<int, int>;  ///< The major and the minor version.

struct EtcdProgram {
  std::filesystem::path path;
  ReleaseSeries series;
};

/// Returns the command line of the configuration's own member. A replaced member passes the result of
/// replace_own_member as `joined_cluster`.
std::vector<std::string> make_etcd_command(const EtcdProgram& program, const EtcdConfiguration& configuration,
                                           const std::optional<std::string>& joined_cluster);

}  // namespace lockstep::etcd_guard
