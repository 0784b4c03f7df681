#pragma once

#include "collectives/operation_log.h"

namespace lockstep::collectives {

/// Opens the next transport of `endpoint.node_links`. Only its destructor may run after `log`, the gang's, is
/// destroyed.
std::unique_ptr<NodeTransport> create_link_transport(std::shared_ptr<Endpoint> endpoint, OperationLog& log,
                                                     Granularity granularity);

}  // namespace lockstep::collectives
