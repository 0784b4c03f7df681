#include "ptycho/solver/kernel/general_kernel.h"

#include <deque>

#include "ptycho/solver/fft/fourier_transform.h"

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
        row_values_(shape.width) {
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

  float accumulate_gradients(const FrameOperands& operands) override {
    for (size_t mode = 0; mode < waves_.size(); ++mode) {
      compute_exit_wave(operands, mode);
      waves_[mode].transform_forward();
    }
    float error = 0;
    for (size_t row = 0; row < shape_.height; ++row) error += replace_row_with_residual(operands, row);
    for (size_t mode = 0; mode < waves_.size(); ++mode) {
      waves_[mode].transform_backward();
      add_terms(operands, mode);
    }
    return error;
  }

  void shift_mode(Position shift, ComplexBlock* mode) override {
    FourierTransform& wave = waves_.front();
    visit_pixels(wave, [&](Complex& value, size_t, size_t, size_t block, size_t lane) {
      value = {mode[block].real[lane], mode[block].imaginary[lane]};
    });
    wave.transform_forward();
    const std::vector<Complex> row_ramp = make_shift_ramp(shape_.height, shift.row);
    const std::vector<Complex> column_ramp = make_shift_ramp(shape_.width, shift.column);
    visit_pixels(wave, [&](Complex& value, size_t row, size_t column, size_t, size_t) {
      value = multiply_finite(value, multiply_finite(normalization_ * row_ramp[row], column_ramp[column]));
    });
    wave.transform_backward();
    visit_pixels(wave, [&](Complex& value, size_t, size_t, size_t block, size_t lane) {
      mode[block].real[lane] = value.real();
      mode[block].imaginary[lane] = value.imag();
    });
  }

 private:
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

  void compute_exit_wave(const FrameOperands& operands, size_t mode) {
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

  /// Returns the row's error.
  float replace_row_with_residual(const FrameOperands& operands, size_t row) {
    std::ranges::fill(row_values_, 0.0f);
    for (FourierTransform& wave : waves_) {
      const std::span<const Complex> values = wave.get_row(row);
      for (size_t column = 0; column < values.size(); ++column)
        row_values_[column] += std::norm(values[column]);
    }
    float error = 0;
    for (size_t column = 0; column < shape_.width; ++column) {
      const float intensity =
          get_pixel_intensity(operands.pixels, operands.pixel_type, row * shape_.width + column);
      const float model = std::sqrt(row_values_[column] * normalization_) + kMinimumAmplitude;
      const float difference = intensity < 0 ? 0 : std::sqrt(intensity) - model;
      error += difference * difference;
      row_values_[column] = normalization_ * difference / model;
    }
    for (FourierTransform& wave : waves_) {
      const std::span<Complex> values = wave.get_row(row);
      for (size_t column = 0; column < values.size(); ++column) values[column] *= row_values_[column];
    }
    return error;
  }

  void add_terms(const FrameOperands& operands, size_t mode) {
    const ComplexBlock* probe = operands.probe + mode * layout_.get_block_count();
    SumBlock* probe_sums = operands.probe_sums + mode * layout_.get_block_count();
    visit_pixels(
        waves_[mode], [=](const Complex& value, size_t row, size_t column, size_t block, size_t lane) {
          const Complex residual(value.real(), value.imag());
          const Complex object_term =
              multiply_finite({probe[block].real[lane], -probe[block].imaginary[lane]}, residual);
          const Complex probe_term = multiply_finite(
              {operands.object.get_real_row(row)[column], -operands.object.get_imaginary_row(row)[column]},
              residual);
          operands.object_sums.get_real_row(row)[column] +=
              quantize_term(object_term.real(), operands.object_quantization);
          operands.object_sums.get_imaginary_row(row)[column] +=
              quantize_term(object_term.imag(), operands.object_quantization);
          probe_sums[block].real[lane] += quantize_term(probe_term.real(), operands.probe_quantization);
          probe_sums[block].imaginary[lane] += quantize_term(probe_term.imag(), operands.probe_quantization);
        });
  }

  FrameShape shape_;
  ProbeLayout layout_;
  float normalization_;  ///< Of a forward and a backward transform together.
  std::deque<FourierTransform> waves_;
  std::vector<float> row_values_;
};

}  // namespace

std::unique_ptr<FrameKernel> make_general_kernel(FrameShape shape, uint32_t mode_count) {
  return std::make_unique<GeneralKernel>(shape, mode_count);
}

}  // namespace lockstep::ptycho
