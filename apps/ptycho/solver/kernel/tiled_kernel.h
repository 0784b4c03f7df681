// The frame kernel for sides that are powers of two. tiled_passes.h describes the algorithm.
#pragma once

#include "ptycho/solver/kernel/frame_kernel.h"
#include "ptycho/solver/kernel/tiled_plan.h"

namespace lockstep::ptycho {

std::unique_ptr<FrameKernel> make_tiled_kernel(const TiledPasses& passes, FrameShape shape,
                                               uint32_t mode_count);

}  // namespace lockstep::ptycho
