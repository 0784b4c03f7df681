// A two-dimensional Fourier transform of any size, by FFTW.
#pragma once

#include <span>

#include "ptycho/records/image.h"

struct fftwf_plan_s;

namespace lockstep::ptycho {

/// Transforms its own buffer in place, without normalization. The plan depends only on the shape, so equal
/// input gives equal bits. Different instances may be used by different threads.
class FourierTransform {
 public:
  explicit FourierTransform(FrameShape shape);
  ~FourierTransform();
  FourierTransform(const FourierTransform&) = delete;
  FourierTransform& operator=(const FourierTransform&) = delete;

  FrameShape get_shape() const { return shape_; }
  std::span<Complex> get_row(size_t row) { return {buffer_ + row * row_stride_, shape_.width}; }

  void transform_forward();
  void transform_backward();

 private:
  FrameShape shape_;
  size_t row_stride_;
  Complex* buffer_;
  fftwf_plan_s* forward_plan_;
  fftwf_plan_s* backward_plan_;
};

/// Converts an index of a centred spectrum, with frequency 0 at `size` / 2, to the transform's index.
inline uint32_t get_transform_index(uint32_t centred_index, uint32_t size) {
  return centred_index >= size / 2 ? centred_index - size / 2 : centred_index + size - size / 2;
}

/// Returns the frequency at an index of the transform, in cycles per pixel, like numpy.fft.fftfreq.
inline double get_frequency(uint32_t index, uint32_t size) {
  return (index < (size + 1) / 2 ? index : static_cast<double>(index) - size) / size;
}

}  // namespace lockstep::ptycho
