// The two halves of a 16 x 16 transposition. A quad is four consecutive lanes, or 128 bits. One half moves
// lanes within quads and the other moves whole quads, so each needs only four rows in registers.
#pragma once

#include "ptycho/solver/kernel/simd_vector.h"

namespace lockstep::ptycho {
namespace {

using FourVectors = ComplexVector[4];

/// Replaces lane i of `first` and `second` with lanes kGetSource(i, 0) and kGetSource(i, 1) of their
/// concatenation.
template <auto kGetSource>
void shuffle_pair(ComplexVector& first, ComplexVector& second) {
  const auto shuffle_parts =
      []<size_t... kLanes>(FloatVector & left, FloatVector & right, std::index_sequence<kLanes...>) {
    const FloatVector result = __builtin_shufflevector(left, right, kGetSource(kLanes, 0)...);
    right = __builtin_shufflevector(left, right, kGetSource(kLanes, 1)...);
    left = result;
  };
  shuffle_parts(first.real, second.real, std::make_index_sequence<kLaneCount>());
  shuffle_parts(first.imaginary, second.imaginary, std::make_index_sequence<kLaneCount>());
}

/// Interleaves the lower or the upper halves of the quads.
constexpr size_t get_interleaved_source(size_t lane, size_t half) {
  return lane / 4 * 4 + lane % 4 / 2 + 2 * half + lane % 2 * kLaneCount;
}

/// Selects the even or the odd quads.
constexpr size_t get_quad_source(size_t lane, size_t parity) { return lane / 4 * 8 + 4 * parity + lane % 4; }

/// Transposes each 4 x 4 matrix that consists of the same quad of every row.
inline void transpose_within_quads(FourVectors& rows) {
  shuffle_pair<get_interleaved_source>(rows[0], rows[2]);
  shuffle_pair<get_interleaved_source>(rows[1], rows[3]);
  shuffle_pair<get_interleaved_source>(rows[0], rows[1]);
  shuffle_pair<get_interleaved_source>(rows[2], rows[3]);
}

/// Transposes each square matrix of quads: one of 4 x 4 with AVX-512, and two of 2 x 2 with AVX2.
inline void transpose_quads(FourVectors& rows) {
  shuffle_pair<get_quad_source>(rows[0], rows[1]);
  shuffle_pair<get_quad_source>(rows[2], rows[3]);
  if constexpr (kLaneCount == kBlockSize) {
    shuffle_pair<get_quad_source>(rows[0], rows[2]);
    shuffle_pair<get_quad_source>(rows[1], rows[3]);
  }
}

/// Calls `visit(index, block_index, first_lane)` for each of the four vectors of four blocks that
/// transpose_quads turns into the lanes from `transposed_lane` of the transposed blocks.
template <typename Visitor>
void visit_quad_matrices(size_t transposed_lane, Visitor visit) {
  constexpr size_t kQuadCount = kLaneCount / 4;
  unroll_loop<4>([&](size_t index) {
    visit(index, transposed_lane / 4 + index % kQuadCount, index / kQuadCount * kLaneCount);
  });
}

/// Loads the lanes from `first_lane` of four rows, where quad j of row i is quad i of `blocks[j]`.
inline void load_transposed_quads(const ComplexBlock* blocks, size_t first_lane, FourVectors& rows) {
  visit_quad_matrices(first_lane, [&](size_t index, size_t block, size_t lane) {
    rows[index] = load_lanes(blocks[block], lane);
  });
  transpose_quads(rows);
}

/// The inverse of load_transposed_quads. It overwrites `rows`.
inline void store_transposed_quads(FourVectors& rows, size_t first_lane, ComplexBlock* blocks) {
  transpose_quads(rows);
  visit_quad_matrices(first_lane, [&](size_t index, size_t block, size_t lane) {
    store_lanes(rows[index], blocks[block], lane);
  });
}

/// Loads the lanes from `first_lane` of four blocks that are `stride` apart.
inline void load_four(const ComplexBlock* blocks, size_t stride, size_t first_lane, FourVectors& rows) {
  unroll_loop<4>([&](size_t index) { rows[index] = load_lanes(blocks[index * stride], first_lane); });
}

inline void store_four(const FourVectors& rows, ComplexBlock* blocks, size_t stride, size_t first_lane) {
  unroll_loop<4>([&](size_t index) { store_lanes(rows[index], blocks[index * stride], first_lane); });
}

/// Calls `visit(quarter, first_lane, rows)` for each vector of each quarter of 16 blocks. `rows` is scratch
/// memory.
template <typename Visitor>
void visit_quarters(Visitor visit) {
  run_short_loop<4, 1>([&](size_t quarter) {
    visit_block_vectors([&](size_t lane) {
      FourVectors rows;
      visit(quarter, lane, rows);
    });
  });
}

/// The same, with `quarter` as a std::integral_constant.
template <typename Visitor>
void unroll_quarters(Visitor visit) {
  loop_over_block_vectors([&](size_t lane) {
    unroll_loop<4>([&](auto quarter) {
      FourVectors rows;
      visit(quarter, lane, rows);
    });
  });
}

[[gnu::flatten, gnu::noinline]] inline void transpose_tile(const ComplexBlock* input, ComplexBlock* output) {
  ComplexBlock partial[kBlockSize];
  visit_quarters([&](size_t quarter, size_t lane, FourVectors& rows) {
    load_four(input + 4 * quarter, 1, lane, rows);
    transpose_within_quads(rows);
    store_four(rows, partial + quarter, 4, lane);
  });
  visit_quarters([&](size_t quarter, size_t lane, FourVectors& rows) {
    load_transposed_quads(partial + 4 * quarter, lane, rows);
    store_four(rows, output + quarter, 4, lane);
  });
}

}  // namespace
}  // namespace lockstep::ptycho
