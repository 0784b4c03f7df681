// The interface between the tiled kernel and its passes. The passes are compiled once per instruction set, so
// they use no inline function that the linker could also select for other code.
#pragma once

#include "ptycho/solver/kernel/layout.h"

namespace lockstep::ptycho {

/// A frame's side is kBlockSize times one of these. Each adds its own unrolled passes to the program.
inline constexpr size_t kRadices[] = {2, 3, 4, 5, 6, 8, 10, 12, 16, 20, 24, 32};

/// kBlockSize x kBlockSize complex values.
struct Tile {
  ComplexBlock rows[kBlockSize];
};

struct TiledPlan {
  size_t vertical_radix = 0;    ///< height / kBlockSize
  size_t horizontal_radix = 0;  ///< width / kBlockSize
  size_t mode_count = 0;
  /// Element i of block k is exp(-2 pi sqrt(-1) i k / side).
  const ComplexBlock* vertical_twiddles = nullptr;
  const ComplexBlock* horizontal_twiddles = nullptr;

  /// Scratch memory: for each mode, vertical_radix bands of kBlockSize rows of horizontal_radix blocks.
  ComplexBlock* waves = nullptr;
  size_t row_stride = 0;
  size_t band_stride = 0;
  size_t mode_stride = 0;
  Tile* spectra = nullptr;  ///< Scratch memory: one tile per mode.
};

struct TiledPasses {
  float (*accumulate_gradients)(const TiledPlan& plan, const FrameOperands& operands);
  /// Multiplies the spectrum of `mode` by a separable filter, without normalization. Element i of block k of
  /// a filter applies to the transform's index k + i * radix.
  void (*filter_mode)(const TiledPlan& plan, const ComplexBlock* vertical_filter,
                      const ComplexBlock* horizontal_filter, ComplexBlock* mode);
};

extern const TiledPasses kAvx2Passes;
extern const TiledPasses kAvx512Passes;

}  // namespace lockstep::ptycho
