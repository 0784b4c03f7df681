#pragma once

#include "collectives/operation_log.h"

namespace lockstep::collectives {

/// Opens the next transport of `endpoint.node_links`. The arguments outlive it, and `log` is the gang's.
std::unique_ptr<NodeTransport> create_link_transport(Endpoint& endpoint, OperationLog& log);

}  // namespace lockstep::collectives
