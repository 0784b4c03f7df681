#pragma once

#include <pmix_server.h>

#include "lockstep/status.h"
#include "proto/pmix.pb.h"

namespace lockstep {

/// Starts libpmix's server with `callbacks`, and registers the attempt and its local ranks.
Status start_pmix_server(const proto::PmixSetup& setup, pmix_server_module_t& callbacks);

}  // namespace lockstep
