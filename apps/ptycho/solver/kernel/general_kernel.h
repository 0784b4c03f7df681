// The frame kernel for any shape: separate pointwise passes around FFTW's transforms.
#pragma once

#include "ptycho/solver/kernel/frame_kernel.h"

namespace lockstep::ptycho {

std::unique_ptr<FrameKernel> make_general_kernel(FrameShape shape, uint32_t mode_count);

}  // namespace lockstep::ptycho
