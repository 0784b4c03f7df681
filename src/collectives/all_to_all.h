#pragma once

#include "collectives/context.h"

namespace lockstep::collectives {

/// Runs an all-to-all of a gang with several nodes. Each pair of nodes uses one connection, and one message in each
/// direction per pass. A pass moves the same fraction of every block, which bounds the staging memory under skew.
Task exchange_all_to_all(Context& context, const Operation& operation);

}  // namespace lockstep::collectives
