#pragma once

#include "common/file_descriptor.h"

namespace lockstep {

/// Makes libpmix accept its clients from `listener`, including those that have already connected. Call it
/// once, after they have been registered, because libpmix refuses an unknown client.
Status accept_clients_from(FileDescriptor listener);

}  // namespace lockstep
