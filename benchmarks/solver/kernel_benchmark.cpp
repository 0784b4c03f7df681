// Measures the time per frame of each solver kernel on one core, and of FFTW's two transforms alone.
// The frames are those of one node in the `host` and `facility` scans.
#include <fftw3.h>

#include <functional>

#include "lockstep/types.h"
#include "ptycho/simulation/simulator.h"
#include "ptycho/solver/kernel/frame_kernel.h"
#include "utilities/statistics.h"

namespace lockstep::ptycho {
namespace {

constexpr int kRepeatCount = 21;
constexpr double kErrorTolerance = 1e-4;

/// Prints and returns the median microseconds per frame.
double measure_frames(std::string_view name, size_t frame_count, const std::function<void(size_t)>& process) {
  std::vector<double> microseconds;
  for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
    const TimePoint start = Clock::now();
    for (size_t frame = 0; frame < frame_count; ++frame) process(frame);
    microseconds.push_back(to_seconds(Clock::now() - start) * 1e6 / static_cast<double>(frame_count));
  }
  const double median = compute_median(microseconds);
  fmt::print("  {:<24} minimum {:7.1f} us, median {:7.1f} us, maximum {:7.1f} us", name,
             std::ranges::min(microseconds), median, std::ranges::max(microseconds));
  return median;
}

double measure_fftw(const SimulationOptions& options) {
  const int size = static_cast<int>(options.probe_size);
  fftwf_complex* data = fftwf_alloc_complex(options.detector_shape.pixel_count());
  fftwf_plan forward = fftwf_plan_dft_2d(size, size, data, data, FFTW_FORWARD, FFTW_PATIENT);
  fftwf_plan backward = fftwf_plan_dft_2d(size, size, data, data, FFTW_BACKWARD, FFTW_PATIENT);
  std::fill_n(&data[0][0], 2 * size * size, 0.0f);
  const double microseconds = measure_frames("two FFTW_PATIENT FFTs", options.frame_count, [&](size_t) {
    fftwf_execute(forward);
    fftwf_execute(backward);
  });
  fmt::print("\n");
  fftwf_destroy_plan(forward);
  fftwf_destroy_plan(backward);
  fftwf_free(data);
  return microseconds;
}

std::vector<uint16_t> generate_ordered_frames(const ScanSimulator& simulator, const FrameKernel& kernel) {
  const std::vector<uint32_t> order = kernel.make_pixel_order();
  std::vector<uint16_t> frame(order.size());
  std::vector<uint16_t> frames(simulator.get_options().frame_count * order.size());
  for (size_t index = 0; index < simulator.get_options().frame_count; ++index) {
    simulator.generate_frame(index, frame);
    for (size_t pixel = 0; pixel < order.size(); ++pixel)
      frames[index * order.size() + order[pixel]] = frame[pixel];
  }
  return frames;
}

/// Returns the sum of the frames' errors.
double measure_kernel(std::string_view name, KernelKind kind, const ScanSimulator& simulator,
                      double fftw_microseconds) {
  const SimulationOptions& options = simulator.get_options();
  const std::unique_ptr<FrameKernel> kernel = make_frame_kernel(kind, options.detector_shape, 1);
  const std::vector<uint16_t> frames = generate_ordered_frames(simulator, *kernel);
  const std::vector<ComplexBlock> probe = convert_to_blocks(simulator.get_initial_probe());
  std::vector<SumBlock> probe_sums(probe.size());
  const size_t stride = get_planar_stride(options.object_size);
  const std::vector<float> object(2 * stride * options.object_size, 0.7f);
  std::vector<int32_t> object_sums(object.size());
  double error = 0;
  const double microseconds = measure_frames(name, options.frame_count, [&](size_t index) {
    const Position position = simulator.get_positions()[index];
    const size_t offset =
        2 * stride * static_cast<size_t>(position.row) + static_cast<size_t>(position.column);
    error += kernel->accumulate_gradients({.pixels = &frames[index * options.detector_shape.pixel_count()],
                                           .object = {&object[offset], stride},
                                           .object_sums = {&object_sums[offset], stride},
                                           .probe = probe.data(),
                                           .probe_sums = probe_sums.data(),
                                           .object_quantization = {10, 10000},
                                           .probe_quantization = {100, 10000}});
  });
  fmt::print(", {:.2f} times the FFTs\n", microseconds / fftw_microseconds);
  return error;
}

void measure_kernels(uint32_t frame_size, uint64_t frame_count, uint32_t object_size) {
  fmt::print("{0} frames of {1} x {1}\n", frame_count, frame_size);
  const SimulationOptions options{.frame_count = frame_count,
                                  .detector_shape = {frame_size, frame_size},
                                  .probe_size = frame_size,
                                  .object_size = object_size};
  const std::unique_ptr<ScanSimulator> simulator = ScanSimulator::create(options).value();
  const double fftw_microseconds = measure_fftw(options);
  const double expected_error =
      measure_kernel("general kernel", KernelKind::kGeneral, *simulator, fftw_microseconds);
  for (const auto& [name, kind] : {std::pair("tiled kernel, AVX2", KernelKind::kTiledAvx2),
                                   std::pair("tiled kernel, AVX-512", KernelKind::kTiledAvx512)}) {
    if (!is_kernel_supported(kind, options.detector_shape)) continue;
    const double error = measure_kernel(name, kind, *simulator, fftw_microseconds);
    LOCKSTEP_CHECK(std::abs(error / expected_error - 1) < kErrorTolerance);
  }
}

}  // namespace
}  // namespace lockstep::ptycho

int main() {
  lockstep::ptycho::measure_kernels(128, 48, 263);
  lockstep::ptycho::measure_kernels(256, 375, 385);
  for (const uint32_t frame_size : {96, 100, 160, 192, 200}) {
    lockstep::ptycho::measure_kernels(frame_size, 48, frame_size + 135);
  }
}
