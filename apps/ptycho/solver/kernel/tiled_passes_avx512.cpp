#include "ptycho/solver/kernel/tiled_passes.h"

namespace lockstep::ptycho {

const TiledPasses kAvx512Passes{accumulate_gradients, filter_mode};

}  // namespace lockstep::ptycho
