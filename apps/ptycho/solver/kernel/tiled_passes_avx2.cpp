#include "ptycho/solver/kernel/tiled_passes.h"

namespace lockstep::ptycho {

const TiledPasses kAvx2Passes{accumulate_gradients, filter_mode};

}  // namespace lockstep::ptycho
