// Opens the connections of the rounds during the scan.
#pragma once

#include "ptycho/solver/input/share_layout.h"

namespace lockstep::ptycho {

/// Collective. Plans the sums that the planned frames would need, and starts to connect their peers. The used
/// frames need nearly the same ones.
Status open_round_links(Communicator& communicator, const ShareLayout& layout);

}  // namespace lockstep::ptycho
