#pragma once

#include "collectives/context.h"
#include "collectives/operation_log.h"
#include "collectives/progress_engine.h"

namespace lockstep::collectives {

/// Opens the next transport of `context.node_links`. It calls `count_communication` before it returns data of
/// another node. The referenced arguments outlive it.
std::unique_ptr<NodeTransport> create_link_transport(Context& context, ProgressEngine& engine,
                                                     OperationLog& log, Duration timeout,
                                                     std::function<void()> count_communication);

}  // namespace lockstep::collectives
