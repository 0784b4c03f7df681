// Measures the time per frame of the solver's kernels on one core, beside FFTW's two transforms alone.
//
//     solver_kernel_benchmark [NODE_COUNT [SIDE...]]
//
// The frames are those of one node in the `host` scan. The core cycles through NODE_COUNT copies of their
// data (default 1); with 16, the data is cold, as when many nodes share a host. Start one process per CPU to
// measure with all cores busy.
#include <fftw3.h>

#include <ctime>
#include <functional>

#include "ptycho/simulation/simulator.h"
#include "ptycho/solver/kernel/interpolating_kernel.h"
#include "ptycho/solver/kernel/probe_shifter.h"
#include "utilities/statistics.h"

namespace lockstep::ptycho {
namespace {

constexpr size_t kRepeatCount = 21;
constexpr size_t kFrameCount = 48;
constexpr uint32_t kScanExtentPixels = 135;
constexpr uint32_t kMaximumModeCount = 3;
constexpr Position kFraction{0.2, 0.1};
constexpr double kErrorTolerance = 1e-4;
/// The solver's quantization step for a residual that is only Poisson noise.
constexpr float kResidualStep = 0.06f;

/// How a frame models the fraction of its position.
enum class Fraction { kNone, kInterpolated, kRefined, kShifted };

struct Workload {
  std::string_view name;
  uint32_t mode_count = 1;
  Fraction fraction = Fraction::kNone;
  bool has_probe_gradient = false;
};

constexpr Workload kWorkloads[] = {
    {"object"},
    {"object and probe", 1, Fraction::kNone, true},
    {"interpolated, object", 1, Fraction::kInterpolated},
    {"3 modes, object", 3},
    {"3 modes, interpolated, object", 3, Fraction::kInterpolated},
    {"3 modes, interpolated, object and probe", 3, Fraction::kInterpolated, true},
    {"3 modes, object and position", 3, Fraction::kRefined},
    {"3 modes, shifted, object", 3, Fraction::kShifted}};

/// The arrays of one node, with the true object and probe.
class NodeData {
 public:
  NodeData(const ScanSimulator& simulator, KernelKind kind)
      : positions_(simulator.get_positions()), stride_(get_planar_stride(simulator.get_object().width)) {
    const std::vector<uint32_t> order =
        make_frame_kernel(kind, simulator.get_probe().shape, 1)->make_pixel_order();
    std::vector<uint16_t> frame(order.size());
    pixels_.resize(kFrameCount * order.size());
    for (size_t index = 0; index < kFrameCount; ++index) {
      simulator.generate_frame(index, frame);
      for (size_t pixel = 0; pixel < order.size(); ++pixel)
        pixels_[index * order.size() + order[pixel]] = frame[pixel];
    }
    const ComplexImage& object = simulator.get_object();
    object_.resize(2 * stride_ * object.height);
    const PlanarView<float> view{object_.data(), stride_};
    for (size_t index = 0; index < object.values.size(); ++index) {
      view.get_real_row(index / object.width)[index % object.width] = object.values[index].real();
      view.get_imaginary_row(index / object.width)[index % object.width] = object.values[index].imag();
    }
    std::vector<ComplexBlock> mode = convert_to_blocks(simulator.get_probe());
    probe_amplitude_ =
        static_cast<float>(std::sqrt(compute_inner_product(mode, mode) / static_cast<double>(order.size())));
    // The further modes are weak, so that the residual remains noise.
    for (size_t index = 0; index < kMaximumModeCount; ++index) {
      probe_.insert(probe_.end(), mode.begin(), mode.end());
      for (float& value : get_block_values(std::span(mode))) value *= 0.1f;
    }
    object_sums_.resize(object_.size());
    probe_sums_.resize(probe_.size());
  }

  std::span<const ComplexBlock> get_probe(uint32_t mode_count) const {
    return std::span(probe_).first(probe_.size() / kMaximumModeCount * mode_count);
  }

  float get_dark_intensity() const { return kDarkIntensityFraction * probe_amplitude_ * probe_amplitude_; }

  FrameOperands get_operands(size_t frame, bool has_probe_gradient) {
    const size_t offset = 2 * stride_ * static_cast<size_t>(positions_[frame].row) +
                          static_cast<size_t>(positions_[frame].column);
    return {.pixels = &pixels_[pixels_.size() / kFrameCount * frame],
            .object = {&object_[offset], stride_},
            .object_sums = {&object_sums_[offset], stride_},
            .probe = probe_.data(),
            .probe_sums = has_probe_gradient ? probe_sums_.data() : nullptr,
            .object_quantization = {1 / (kResidualStep * probe_amplitude_), 10000},
            .probe_quantization = {1 / kResidualStep, 10000}};
  }

 private:
  std::vector<Position> positions_;
  size_t stride_;
  float probe_amplitude_ = 0;
  std::vector<uint16_t> pixels_;
  std::vector<float> object_;
  std::vector<int32_t> object_sums_;
  std::vector<ComplexBlock> probe_;
  std::vector<SumBlock> probe_sums_;
};

struct Variant {
  std::string name;
  std::function<void()> process_frames;
  std::vector<double> microseconds;  ///< Of CPU time per frame, for each repeat.
};

/// The variants alternate, and each time is divided by that of the first variant in the same repeat.
void measure_variants(std::vector<Variant>& variants) {
  for (size_t repeat = 0; repeat <= kRepeatCount; ++repeat) {
    for (Variant& variant : variants) {
      const std::clock_t start = std::clock();
      variant.process_frames();
      const double seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
      if (repeat > 0) variant.microseconds.push_back(seconds * 1e6 / kFrameCount);
    }
  }
  for (const Variant& variant : variants) {
    std::vector<double> ratios(kRepeatCount);
    std::ranges::transform(variant.microseconds, variants.front().microseconds, ratios.begin(),
                           std::divides());
    fmt::print("  {:<48} minimum {:6.1f} us, median {:6.1f} us, maximum {:6.1f} us, {:.2f} times the FFTs\n",
               variant.name, std::ranges::min(variant.microseconds), compute_median(variant.microseconds),
               std::ranges::max(variant.microseconds), compute_median(ratios));
  }
}

/// Adds a variant for each workload. It checks the sum of its frames' errors against `expected_errors`, which
/// the first kernel sets.
void add_kernel_variants(std::string_view name, KernelKind kind, const ScanSimulator& simulator,
                         size_t node_count, std::span<double> expected_errors,
                         std::vector<Variant>& variants) {
  const auto nodes = std::make_shared<std::vector<NodeData>>(node_count, NodeData(simulator, kind));
  for (size_t index = 0; index < std::size(kWorkloads); ++index) {
    const Workload workload = kWorkloads[index];
    const FrameShape shape = simulator.get_probe().shape;
    const std::shared_ptr kernel = make_frame_kernel(kind, shape, workload.mode_count);
    const auto process_frames = [=, interpolating_kernel = InterpolatingKernel(*kernel, kind, shape),
                                 shifter = ProbeShifter(*kernel)]() mutable {
      std::ranges::rotate(*nodes, nodes->begin() + 1);
      NodeData& node = nodes->front();
      if (workload.fraction == Fraction::kShifted)
        shifter.set_probe(node.get_probe(workload.mode_count), workload.mode_count);
      const std::vector<BeamRow> beam_rows =
          find_beam_rows(node.get_probe(workload.mode_count), shape, node.get_dark_intensity());
      double error = 0;
      for (size_t frame = 0; frame < kFrameCount; ++frame) {
        FrameOperands operands = node.get_operands(frame, workload.has_probe_gradient);
        if (workload.fraction != Fraction::kShifted) operands.beam_rows = beam_rows.data();
        if (workload.fraction == Fraction::kShifted) operands.probe = shifter.shift_probe(kFraction).data();
        Position term;
        const bool is_refined = workload.fraction == Fraction::kRefined;
        error +=
            is_refined || workload.fraction == Fraction::kInterpolated
                ? interpolating_kernel.accumulate_gradients(kFraction, operands, is_refined ? &term : nullptr)
                : kernel->accumulate_gradients(operands);
      }
      if (expected_errors[index] == 0) expected_errors[index] = error;
      LOCKSTEP_CHECK(std::abs(error / expected_errors[index] - 1) < kErrorTolerance);
    };
    variants.push_back({fmt::format("{}, {}", name, workload.name), process_frames});
  }
}

void measure_side(uint32_t side, size_t node_count) {
  fmt::print("{0} x {0}, {1} nodes of {2} frames\n", side, node_count, kFrameCount);
  const SimulationOptions options{.frame_count = kFrameCount,
                                  .detector_shape = {side, side},
                                  .probe_size = side,
                                  .object_size = side + kScanExtentPixels};
  const std::unique_ptr<ScanSimulator> simulator = ScanSimulator::create(options).value();
  const int size = static_cast<int>(side);
  fftwf_complex* data = fftwf_alloc_complex(options.detector_shape.pixel_count());
  fftwf_plan forward = fftwf_plan_dft_2d(size, size, data, data, FFTW_FORWARD, FFTW_PATIENT);
  fftwf_plan backward = fftwf_plan_dft_2d(size, size, data, data, FFTW_BACKWARD, FFTW_PATIENT);
  std::fill_n(&data[0][0], 2 * size * size, 0.0f);
  const auto transform_frames = [&] {
    for (size_t frame = 0; frame < kFrameCount; ++frame) {
      fftwf_execute(forward);
      fftwf_execute(backward);
    }
  };
  std::vector<Variant> variants{{"two FFTW_PATIENT FFTs", transform_frames}};
  std::vector<double> expected_errors(std::size(kWorkloads));
  for (const auto& [name, kind] :
       {std::pair("general", KernelKind::kGeneral), std::pair("AVX2", KernelKind::kAvx2),
        std::pair("AVX-512", KernelKind::kAvx512)}) {
    if (!is_kernel_supported(kind, options.detector_shape)) continue;
    add_kernel_variants(name, kind, *simulator, node_count, expected_errors, variants);
  }
  measure_variants(variants);
  fftwf_destroy_plan(forward);
  fftwf_destroy_plan(backward);
  fftwf_free(data);
}

}  // namespace
}  // namespace lockstep::ptycho

int main(int argument_count, char** arguments) {
  std::vector<uint32_t> values;
  for (const char* argument : std::span(arguments, argument_count).subspan(1)) {
    values.push_back(std::strtoul(argument, nullptr, 10));
    if (values.back() > 0) continue;
    fmt::print(stderr, "usage: solver_kernel_benchmark [NODE_COUNT [SIDE...]], with positive integers\n");
    return 1;
  }
  if (values.empty()) values.push_back(1);
  if (values.size() == 1) values.insert(values.end(), {128, 256, 96, 100, 160, 170, 192, 200});
  for (const uint32_t side : std::span(values).subspan(1))
    lockstep::ptycho::measure_side(side, values.front());
}
