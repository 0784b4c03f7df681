#include "ptycho/solver/kernel/general_kernel.h"

#include <deque>
#include <numeric>

#include "ptycho/solver/fft/fourier_transform.h"
#include "utilities/vector_clones.h"

namespace lockstep::ptycho {
namespace {

/// Keeps the projection finite where the model is 0.
constexpr float kMinimumAmplitude = 1e-9f;

class GeneralKernel final : public FrameKernel {
 public:
  GeneralKernel(FrameShape shape, uint32_t mode_count)
      : shape_(shape),
        layout_(shape.height, shape.width),
        normalization_(1 / static_cast<float>(shape.pixel_count())),
        row_values_(shape.width),
        column_errors_(shape.width),
        column_exposure_terms_(shape.width) {
    for (uint32_t mode = 0; mode < mode_count; ++mode) waves_.emplace_back(shape);
  }

  std::vector<uint32_t> make_pixel_order() const override {
    std::vector<uint32_t> order;
    for (uint32_t row = 0; row < shape_.height; ++row) {
      for (uint32_t column = 0; column < shape_.width; ++column) {
        order.push_back(get_transform_index(row, shape_.height) * shape_.width +
                        get_transform_index(column, shape_.width));
      }
    }
    return order;
  }

  void compute_spectrum(const ComplexBlock* mode, std::vector<ComplexBlock>& spectrum) override {
    FourierTransform& wave = waves_.front();
    visit_pixels(wave, [&](Complex& value, size_t, size_t, size_t block, size_t lane) {
      value = {mode[block].real[lane], mode[block].imaginary[lane]};
    });
    wave.transform_forward();
    spectrum.resize(layout_.get_block_count());
    copy_to_blocks(wave, spectrum.data());
  }

  void compute_shifted_mode(std::span<const ComplexBlock> spectrum, Position shift,
                            ComplexBlock* mode) override {
    FourierTransform& wave = waves_.front();
    const std::vector<Complex> row_ramp = make_shift_ramp(shape_.height, shift.row);
    const std::vector<Complex> column_ramp = make_shift_ramp(shape_.width, shift.column);
    visit_pixels(wave, [&](Complex& value, size_t row, size_t column, size_t block, size_t lane) {
      value = multiply_finite({spectrum[block].real[lane], spectrum[block].imaginary[lane]},
                              multiply_finite(normalization_ * row_ramp[row], column_ramp[column]));
    });
    wave.transform_backward();
    copy_to_blocks(wave, mode);
  }

 private:
  FrameFit project_frame(const FrameOperands& operands, float amplitude_scale) override {
    for (size_t mode = 0; mode < waves_.size(); ++mode) {
      compute_exit_wave(operands, mode);
      waves_[mode].transform_forward();
    }
    std::ranges::fill(column_errors_, 0.0f);
    std::ranges::fill(column_exposure_terms_, 0.0f);
    for (size_t row = 0; row < shape_.height; ++row)
      replace_row_with_residual(operands, amplitude_scale, row);
    return {std::accumulate(column_errors_.begin(), column_errors_.end(), 0.0f),
            std::accumulate(column_exposure_terms_.begin(), column_exposure_terms_.end(), 0.0f)};
  }

  void write_terms(const FrameOperands& operands) override {
    for (size_t mode = 0; mode < waves_.size(); ++mode) {
      waves_[mode].transform_backward();
      if (operands.probe_sums != nullptr) add_probe_terms(operands, mode);
      sum_object_terms(operands, mode);
    }
    write_object_terms(operands);
  }

  /// Calls `visit(value, row, column, block_index, lane)`. The calls must be independent of each other.
  template <typename Visitor>
  void visit_pixels(FourierTransform& wave, Visitor visit) const {
    for (size_t row = 0; row < shape_.height; ++row) {
      Complex* values = wave.get_row(row).data();
      for (size_t start = 0; start < shape_.width; start += kBlockSize) {
        const size_t block = layout_.get_block_index(row, start);
        const size_t lane_count = std::min(kBlockSize, shape_.width - start);
#pragma omp simd
        for (size_t lane = 0; lane < lane_count; ++lane) {
          visit(values[start + lane], row, start + lane, block, lane);
        }
      }
    }
  }

  void copy_to_blocks(FourierTransform& wave, ComplexBlock* blocks) const {
    visit_pixels(wave, [=](const Complex& value, size_t, size_t, size_t block, size_t lane) {
      blocks[block].real[lane] = value.real();
      blocks[block].imaginary[lane] = value.imag();
    });
  }

  LOCKSTEP_VECTOR_CLONES void compute_exit_wave(const FrameOperands& operands, size_t mode) {
    const ComplexBlock* probe = operands.probe + mode * layout_.get_block_count();
    const PlanarView<const float> object = operands.object;
    visit_pixels(waves_[mode], [=](Complex& value, size_t row, size_t column, size_t block, size_t lane) {
      const Complex product =
          multiply_finite({probe[block].real[lane], probe[block].imaginary[lane]},
                          {object.get_real_row(row)[column], object.get_imaginary_row(row)[column]});
      value.real(product.real());
      value.imag(product.imag());
    });
  }

  /// Also adds to the columns' sums.
  LOCKSTEP_VECTOR_CLONES void replace_row_with_residual(const FrameOperands& operands, float amplitude_scale,
                                                        size_t row) {
    std::ranges::fill(row_values_, 0.0f);
    for (FourierTransform& wave : waves_) {
      const std::span<const Complex> values = wave.get_row(row);
      for (size_t column = 0; column < values.size(); ++column)
        row_values_[column] +=
            values[column].real() * values[column].real() + values[column].imag() * values[column].imag();
    }
    if (operands.pixel_type == PixelType::kUint16) {
      compute_row_factors<PixelType::kUint16>(operands.pixels, amplitude_scale, row);
    } else {
      compute_row_factors<PixelType::kFloat32>(operands.pixels, amplitude_scale, row);
    }
    for (FourierTransform& wave : waves_) {
      const std::span<Complex> values = wave.get_row(row);
      for (size_t column = 0; column < values.size(); ++column) values[column] *= row_values_[column];
    }
  }

  /// Replaces the powers in `row_values_` with the factors that turn the spectra into residuals.
  template <PixelType kPixelType>
  void compute_row_factors(const void* pixels, float amplitude_scale, size_t row) {
    float* __restrict values = row_values_.data();
    float* __restrict errors = column_errors_.data();
    float* __restrict exposure_terms = column_exposure_terms_.data();
    const size_t width = shape_.width;
    const float normalization = normalization_;
#pragma omp simd
    for (size_t column = 0; column < width; ++column) {
      const float intensity = get_pixel_intensity(pixels, kPixelType, row * width + column);
      const float model = std::sqrt(values[column] * normalization) + kMinimumAmplitude;
      const float difference = intensity < 0 ? 0 : amplitude_scale * std::sqrt(intensity) - model;
      errors[column] += difference * difference;
      exposure_terms[column] += model * difference;
      values[column] = normalization * difference / model;
    }
  }

  /// Adds the object's terms of `mode` to those of the earlier modes, which replace the first wave.
  LOCKSTEP_VECTOR_CLONES void sum_object_terms(const FrameOperands& operands, size_t mode) {
    const ComplexBlock* probe = operands.probe + mode * layout_.get_block_count();
    visit_pixels(waves_[mode], [=](Complex& value, size_t, size_t, size_t block, size_t lane) {
      const Complex term = multiply_finite({probe[block].real[lane], -probe[block].imaginary[lane]},
                                           {value.real(), value.imag()});
      value.real(term.real());
      value.imag(term.imag());
    });
    for (size_t row = 0; row < shape_.height && mode > 0; ++row) {
      const std::span<Complex> sums = waves_.front().get_row(row);
      std::ranges::transform(sums, waves_[mode].get_row(row), sums.begin(), std::plus());
    }
  }

  LOCKSTEP_VECTOR_CLONES void write_object_terms(const FrameOperands& operands) {
    const Quantization quantization = operands.object_quantization;
    if (operands.term_rows != nullptr)
      std::fill_n(operands.term_rows, shape_.height,
                  BlockRange{0, static_cast<uint32_t>(layout_.row_block_count)});
    if (const PlanarView<float> terms = operands.object_terms; terms.data != nullptr) {
      visit_pixels(waves_.front(), [=](const Complex& term, size_t row, size_t column, size_t, size_t) {
        terms.get_real_row(row)[column] = term.real() * quantization.scale;
        terms.get_imaginary_row(row)[column] = term.imag() * quantization.scale;
      });
    } else if (const PlanarView<int32_t> sums = operands.object_sums; sums.data != nullptr) {
      visit_pixels(waves_.front(), [=](const Complex& term, size_t row, size_t column, size_t, size_t) {
        sums.get_real_row(row)[column] += quantize_term(term.real(), quantization);
        sums.get_imaginary_row(row)[column] += quantize_term(term.imag(), quantization);
      });
    }
  }

  LOCKSTEP_VECTOR_CLONES void add_probe_terms(const FrameOperands& operands, size_t mode) {
    const PlanarView<const float> object = operands.object;
    const Quantization quantization = operands.probe_quantization;
    SumBlock* sums = operands.probe_sums + mode * layout_.get_block_count();
    visit_pixels(
        waves_[mode], [=](const Complex& residual, size_t row, size_t column, size_t block, size_t lane) {
          const Complex term =
              multiply_finite({object.get_real_row(row)[column], -object.get_imaginary_row(row)[column]},
                              {residual.real(), residual.imag()});
          sums[block].real[lane] += quantize_term(term.real(), quantization);
          sums[block].imaginary[lane] += quantize_term(term.imag(), quantization);
        });
  }

  FrameShape shape_;
  ProbeLayout layout_;
  float normalization_;  ///< Of a forward and a backward transform together.
  std::deque<FourierTransform> waves_;
  std::vector<float> row_values_;
  std::vector<float> column_errors_;
  std::vector<float> column_exposure_terms_;
};

}  // namespace

std::unique_ptr<FrameKernel> make_general_kernel(FrameShape shape, uint32_t mode_count) {
  return std::make_unique<GeneralKernel>(shape, mode_count);
}

}  // namespace lockstep::ptycho
