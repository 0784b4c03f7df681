#include "ptycho/solver/kernel/frame_kernel.h"

#include <array>
#include <numbers>
#include <numeric>

#include "lockstep/status.h"
#include "ptycho/solver/fft/fourier_transform.h"
#include "ptycho/solver/kernel/frame_exposure.h"
#include "ptycho/solver/kernel/general_kernel.h"
#include "ptycho/solver/kernel/simd_kernel.h"
#include "utilities/vector_clones.h"

namespace lockstep::ptycho {

float FrameKernel::accumulate_gradients(const FrameOperands& operands) {
  FrameFit fit = project_frame(operands, 1);
  const float scale = select_amplitude_scale(fit, operands.total_intensity);
  if (operands.exposure != nullptr)
    *operands.exposure = scale == 1 ? 1 : estimate_exposure(fit, operands.total_intensity);
  if (scale != 1) fit = project_frame(operands, scale);
  if (operands.has_output()) write_terms(operands);
  return fit.error / (scale * scale);
}

bool is_kernel_supported(KernelKind kind, FrameShape shape) {
  if (kind == KernelKind::kGeneral) return true;
  if (!is_simd_shape(shape)) return false;
  if (kind == KernelKind::kAvx512) return __builtin_cpu_supports("avx512f");
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma");
}

KernelKind select_fastest_kernel(FrameShape shape) {
  for (const KernelKind kind : {KernelKind::kAvx512, KernelKind::kAvx2}) {
    if (is_kernel_supported(kind, shape)) return kind;
  }
  return KernelKind::kGeneral;
}

std::unique_ptr<FrameKernel> make_frame_kernel(KernelKind kind, FrameShape shape, uint32_t mode_count) {
  LOCKSTEP_CHECK(is_kernel_supported(kind, shape));
  if (kind == KernelKind::kGeneral) return make_general_kernel(shape, mode_count);
  return make_simd_kernel(get_simd_algorithms(kind), shape, mode_count);
}

std::vector<ComplexBlock> convert_to_blocks(const Probe& probe) {
  const ProbeLayout layout(probe.shape.height, probe.shape.width);
  std::vector<ComplexBlock> blocks(probe.mode_count * layout.get_block_count());
  const Complex* value = probe.values.data();
  for (size_t mode_start = 0; mode_start < blocks.size(); mode_start += layout.get_block_count()) {
    for (size_t row = 0; row < probe.shape.height; ++row) {
      for (size_t column = 0; column < probe.shape.width; ++column, ++value) {
        ComplexBlock& block = blocks[mode_start + layout.get_block_index(row, column)];
        block.real[column % kBlockSize] = value->real();
        block.imaginary[column % kBlockSize] = value->imag();
      }
    }
  }
  return blocks;
}

Probe convert_to_probe(std::span<const ComplexBlock> blocks, FrameShape shape) {
  const ProbeLayout layout(shape.height, shape.width);
  Probe probe{static_cast<uint32_t>(blocks.size() / layout.get_block_count()), shape};
  for (size_t mode_start = 0; mode_start < blocks.size(); mode_start += layout.get_block_count()) {
    for (size_t row = 0; row < shape.height; ++row) {
      for (size_t column = 0; column < shape.width; ++column) {
        const ComplexBlock& block = blocks[mode_start + layout.get_block_index(row, column)];
        probe.values.emplace_back(block.real[column % kBlockSize], block.imaginary[column % kBlockSize]);
      }
    }
  }
  return probe;
}

LOCKSTEP_VECTOR_CLONES std::vector<BeamRow> find_beam_rows(std::span<const ComplexBlock> modes,
                                                           FrameShape shape, float dark_intensity) {
  const ProbeLayout layout(shape.height, shape.width);
  std::vector<BeamRow> rows(shape.height);
  for (size_t row = 0; row < shape.height; ++row) {
    std::array<float, kBlockSize> maxima{};
    const auto add_if_dark = [&](size_t block) {
      std::array<float, kBlockSize> intensities{};
      for (size_t index = row * layout.row_block_count + block; index < modes.size();
           index += layout.get_block_count()) {
#pragma omp simd
        for (size_t lane = 0; lane < kBlockSize; ++lane) {
          intensities[lane] += modes[index].real[lane] * modes[index].real[lane] +
                               modes[index].imaginary[lane] * modes[index].imaginary[lane];
        }
      }
      uint32_t is_bright = 0;
#pragma omp simd reduction(| : is_bright)
      for (size_t lane = 0; lane < kBlockSize; ++lane)
        is_bright |= intensities[lane] <= dark_intensity ? 0 : 1;
      if (is_bright != 0) return false;
#pragma omp simd
      for (size_t lane = 0; lane < kBlockSize; ++lane)
        maxima[lane] = intensities[lane] > maxima[lane] ? intensities[lane] : maxima[lane];
      return true;
    };
    BeamRow& beam = rows[row] = {{0, static_cast<uint32_t>(layout.row_block_count)}};
    while (beam.first_block < beam.end_block && add_if_dark(beam.first_block)) ++beam.first_block;
    while (beam.first_block < beam.end_block && add_if_dark(beam.end_block - 1)) --beam.end_block;
    beam.dark_intensity = std::ranges::max(maxima);
  }
  return rows;
}

Rectangle enclose_term_rows(std::span<const BlockRange> rows, FrameShape shape) {
  const auto has_terms = [](BlockRange row) { return row.first_block < row.end_block; };
  const int64_t first_row = std::ranges::find_if(rows, has_terms) - rows.begin();
  const int64_t end_row = rows.rend() - std::find_if(rows.rbegin(), rows.rend(), has_terms);
  if (end_row == 0) return {};
  BlockRange blocks = rows[first_row];
  for (const BlockRange row : rows.subspan(first_row, end_row - first_row)) {
    if (has_terms(row))
      blocks = {std::min(blocks.first_block, row.first_block), std::max(blocks.end_block, row.end_block)};
  }
  const auto first_column = static_cast<int64_t>(blocks.first_block * kBlockSize);
  const auto end_column = static_cast<int64_t>(std::min<size_t>(blocks.end_block * kBlockSize, shape.width));
  return {first_row, first_column, end_row - first_row, end_column - first_column};
}

LOCKSTEP_VECTOR_CLONES double compute_inner_product(std::span<const ComplexBlock> left,
                                                    std::span<const ComplexBlock> right) {
  std::array<float, kBlockSize> sums{};
  for (size_t block = 0; block < left.size(); ++block) {
#pragma omp simd
    for (size_t lane = 0; lane < kBlockSize; ++lane) {
      sums[lane] += left[block].real[lane] * right[block].real[lane] +
                    left[block].imaginary[lane] * right[block].imaginary[lane];
    }
  }
  return std::accumulate(sums.begin(), sums.end(), 0.0);
}

std::vector<Complex> make_shift_ramp(uint32_t size, double shift) {
  const std::complex<double> step = std::polar(1.0, -2 * std::numbers::pi * shift / size);
  std::vector<Complex> ramp(size, 1);
  std::complex<double> factor = 1;
  for (uint32_t index = 1; index <= size / 2; ++index) {
    factor *= step;
    ramp[index] = Complex(factor);
    ramp[size - index] = Complex(std::conj(factor));  // The Nyquist frequency counts as negative.
  }
  return ramp;
}

}  // namespace lockstep::ptycho
