// The two-dimensional Fourier transform of a 16 x 16 tile, in steps of radix 4 that include the
// transposition. Block i of a spectrum has the horizontal frequency i. Its lane 4j + k has the vertical
// frequency j + 4k.
#pragma once

#include "ptycho/solver/kernel/simd_transform.h"
#include "ptycho/solver/kernel/simd_transpose.h"

namespace lockstep::ptycho {
namespace {

/// The tile's rows are kStride blocks apart. The steps next to the spectrum are separate functions of one
/// quarter, so that a caller can modify the spectrum in registers.
template <size_t kStride>
class TileTransform {
 public:
  void start_forward(const ComplexBlock* tile) {
    visit_quarters([&](size_t quarter, size_t lane, FourVectors& values) {
      load_four(tile + quarter * kStride, 4 * kStride, lane, values);
      combine_quarters<kForward, 4, 0>(values);
      store_four(values, vertical_ + 4 * quarter, 1, lane);
    });
    unroll_quarters([&](auto quarter, size_t lane, FourVectors& values) {
      load_four(vertical_ + quarter, 4, lane, values);
      combine_quarters<kForward, kBlockSize, decltype(quarter)::value>(values);
      transpose_within_quads(values);
      store_four(values, vertical_ + quarter, 4, lane);
    });
    visit_quarters([&](size_t quarter, size_t lane, FourVectors& values) {
      load_transposed_quads(vertical_ + 4 * quarter, lane, values);
      combine_quarters<kForward, 4, 0>(values);
      store_four(values, horizontal_ + 4 * quarter, 1, lane);
    });
  }

  /// Sets `values[i]` to the lanes from `first_lane` of block kQuarter + 4i of the spectrum.
  template <size_t kQuarter>
  void finish_forward(std::integral_constant<size_t, kQuarter>, size_t first_lane,
                      FourVectors& values) const {
    load_four(horizontal_ + kQuarter, 4, first_lane, values);
    combine_quarters<kForward, kBlockSize, kQuarter>(values);
  }

  /// Takes the same part of the spectrum that finish_forward returns.
  void start_backward(size_t quarter, size_t first_lane, FourVectors& values) {
    combine_quarters<kBackward, 4, 0>(values);
    store_four(values, horizontal_ + quarter, 4, first_lane);
  }

  void finish_backward(ComplexBlock* tile) {
    unroll_quarters([&](auto quarter, size_t lane, FourVectors& values) {
      load_four(horizontal_ + 4 * quarter, 1, lane, values);
      combine_quarters<kBackward, kBlockSize, decltype(quarter)::value>(values);
      store_transposed_quads(values, lane, vertical_ + 4 * quarter);
    });
    visit_quarters([&](size_t quarter, size_t lane, FourVectors& values) {
      load_four(vertical_ + quarter, 4, lane, values);
      transpose_within_quads(values);
      combine_quarters<kBackward, 4, 0>(values);
      store_four(values, vertical_ + quarter, 4, lane);
    });
    unroll_quarters([&](auto quarter, size_t lane, FourVectors& values) {
      load_four(vertical_ + 4 * quarter, 1, lane, values);
      combine_quarters<kBackward, kBlockSize, decltype(quarter)::value>(values);
      store_four(values, tile + quarter * kStride, 4 * kStride, lane);
    });
  }

 private:
  // The partial results of each dimension.
  ComplexBlock vertical_[kBlockSize];
  ComplexBlock horizontal_[kBlockSize];
};

}  // namespace
}  // namespace lockstep::ptycho
