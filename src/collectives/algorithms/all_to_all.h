#pragma once

#include "collectives/context.h"

namespace lockstep::collectives {

/// Runs an all-to-all of a gang with several nodes, in passes that exchange one block per pair of nodes. A
/// pass moves the same fraction of the data between every two ranks, which bounds the staging memory under
/// skew.
Task exchange_all_to_all(Context& context, const Operation& operation);

}  // namespace lockstep::collectives
