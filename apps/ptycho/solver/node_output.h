// Writes the records of a node's ranks to one partition of the output.
#pragma once

#include "lockstep/gang.h"

namespace lockstep::ptycho {

/// Collective over the node. Its first rank writes the `record` of every rank unless that is empty, so that
/// the output has one nonempty partition, and one replicated block, per node.
Status write_through_first_rank(Gang& gang, std::string_view record);

}  // namespace lockstep::ptycho
