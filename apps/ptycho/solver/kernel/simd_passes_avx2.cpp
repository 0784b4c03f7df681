#include "ptycho/solver/kernel/line_filter.h"
#include "ptycho/solver/kernel/strip_passes.h"
#include "ptycho/solver/kernel/tiled_passes.h"

namespace lockstep::ptycho {

const SimdAlgorithms kAvx2Algorithms{tiled::kPasses, strip::kPasses, filter_lines};

}  // namespace lockstep::ptycho
