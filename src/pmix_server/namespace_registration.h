#pragma once

#include <pmix_server.h>

#include "lockstep/status.h"
#include "proto/pmix.pb.h"

namespace lockstep {

/// Starts libpmix's server with `callbacks`, registers the attempt and its local ranks, and returns the
/// variables with which each of these ranks finds the server.
Result<proto::PmixEvent::Ready> start_pmix_server(const proto::PmixSetup& setup,
                                                  pmix_server_module_t& callbacks);

}  // namespace lockstep
