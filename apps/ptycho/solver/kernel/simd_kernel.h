// The frame kernel with its own Fourier transforms. tiled_passes.h and strip_passes.h describe the
// algorithms.
#pragma once

#include "ptycho/solver/kernel/frame_kernel.h"
#include "ptycho/solver/kernel/simd_plan.h"

namespace lockstep::ptycho {

bool is_simd_shape(FrameShape shape);

inline const SimdAlgorithms& get_simd_algorithms(KernelKind kind) {
  return kind == KernelKind::kAvx512 ? kAvx512Algorithms : kAvx2Algorithms;
}

/// Requires is_simd_shape.
std::unique_ptr<FrameKernel> make_simd_kernel(const SimdAlgorithms& algorithms, FrameShape shape,
                                              uint32_t mode_count);

}  // namespace lockstep::ptycho
