#pragma once

#include "cluster/etcd_configuration.h"

namespace lockstep::etcd_guard {

/// Checks the records of `server` against their digest. A commit during the read can also fail the check.
Status verify_records(const EtcdConfiguration& configuration, const EtcdMember& server);

}  // namespace lockstep::etcd_guard
