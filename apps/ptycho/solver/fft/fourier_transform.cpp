#include "ptycho/solver/fft/fourier_transform.h"

#include <fftw3.h>

#include <algorithm>
#include <mutex>

#include "lockstep/status.h"

namespace lockstep::ptycho {
namespace {

/// Only FFTW's execute functions are thread-safe.
std::mutex planner_mutex;

/// Returns an odd number of cache lines, so that the elements of a column use all cache sets.
size_t get_padded_row_stride(size_t width) {
  constexpr size_t kCacheLineElementCount = 64 / sizeof(Complex);
  return ((width + kCacheLineElementCount - 1) / kCacheLineElementCount | 1) * kCacheLineElementCount;
}

fftwf_plan create_plan(FrameShape shape, size_t row_stride, Complex* buffer, int sign) {
  const int stride = static_cast<int>(row_stride);
  const fftwf_iodim dimensions[] = {{static_cast<int>(shape.height), stride, stride},
                                    {static_cast<int>(shape.width), 1, 1}};
  auto* data = reinterpret_cast<fftwf_complex*>(buffer);
  // A measured plan would depend on timing, and different plans round differently.
  fftwf_plan plan = fftwf_plan_guru_dft(2, dimensions, 0, nullptr, data, data, sign, FFTW_ESTIMATE);
  LOCKSTEP_CHECK(plan != nullptr);
  return plan;
}

}  // namespace

FourierTransform::FourierTransform(FrameShape shape)
    : shape_(shape), row_stride_(get_padded_row_stride(shape.width)) {
  const std::lock_guard lock(planner_mutex);
  buffer_ = reinterpret_cast<Complex*>(fftwf_alloc_complex(shape.height * row_stride_));
  LOCKSTEP_CHECK(buffer_ != nullptr);
  std::fill_n(buffer_, shape.height * row_stride_, Complex());
  forward_plan_ = create_plan(shape, row_stride_, buffer_, FFTW_FORWARD);
  backward_plan_ = create_plan(shape, row_stride_, buffer_, FFTW_BACKWARD);
}

FourierTransform::~FourierTransform() {
  const std::lock_guard lock(planner_mutex);
  fftwf_destroy_plan(forward_plan_);
  fftwf_destroy_plan(backward_plan_);
  fftwf_free(buffer_);
}

void FourierTransform::transform_forward() { fftwf_execute(forward_plan_); }

void FourierTransform::transform_backward() { fftwf_execute(backward_plan_); }

}  // namespace lockstep::ptycho
