#include "ptycho/solver/kernel/frame_kernel.h"

#include <gtest/gtest.h>

#include <numbers>
#include <optional>

#include "ptycho/simulation/random_generator.h"
#include "ptycho/solver/kernel/subpixel_kernel.h"

namespace lockstep::ptycho {
namespace {

using Wave = std::vector<std::complex<double>>;

constexpr Quantization kObjectQuantization{1000, 60000};
constexpr Quantization kProbeQuantization{500, 60000};
constexpr int32_t kInitialObjectSum = 12345;

/// A random object patch, probe and frame.
struct FrameProblem {
  FrameProblem(FrameShape shape, uint32_t mode_count) : probe{mode_count, shape} {
    RandomGenerator random(shape.height, shape.width);
    const auto draw_value = [&] {
      return Complex(std::polar(random.draw_uniform(), 7 * random.draw_uniform()));
    };
    std::generate_n(std::back_inserter(probe.values), mode_count * shape.pixel_count(), draw_value);
    std::generate_n(std::back_inserter(object), shape.pixel_count(), draw_value);
    for (size_t index = 0; index < shape.pixel_count(); ++index) {
      counts.push_back(index % 11 == 5 ? kInvalidCount : random.draw_poisson(2));
    }
  }

  Probe probe;
  std::vector<Complex> object;
  std::vector<uint16_t> counts;
};

/// Row-major terms, multiplied by their quantization scales.
struct FrameTerms {
  std::vector<Complex> object;
  std::vector<Complex> probe;
  double error = 0;

  friend bool operator==(const FrameTerms&, const FrameTerms&) = default;
};

enum class ProbeOutput { kNone, kSums, kTerms };

struct KernelOptions {
  PixelType pixel_type = PixelType::kUint16;
  Quantization object_quantization = kObjectQuantization;
  bool has_object_sums = true;
  ProbeOutput probe_output = ProbeOutput::kSums;
  std::optional<Position> shift;
  /// Multiplies the probe and the measured amplitudes, and divides the quantization scales accordingly.
  float amplitude_factor = 1;
};

FrameTerms run_kernel(KernelKind kind, const FrameProblem& problem, const KernelOptions& options = {}) {
  const FrameShape shape = problem.probe.shape;
  const std::unique_ptr<FrameKernel> kernel = make_frame_kernel(kind, shape, problem.probe.mode_count);
  const std::vector<uint32_t> order = kernel->make_pixel_order();
  const size_t stride = get_planar_stride(shape.width);
  const auto get_real_index = [&](size_t index) {
    return index / shape.width * 2 * stride + index % shape.width;
  };
  const float factor = options.amplitude_factor;
  std::vector<uint16_t> counts(order.size());
  std::vector<float> intensities(order.size());
  std::vector<float> object(2 * stride * shape.height, NAN);  // Reveals a read outside the frame.
  for (size_t index = 0; index < order.size(); ++index) {
    counts[order[index]] = problem.counts[index];
    intensities[order[index]] =
        factor * factor * get_pixel_intensity(problem.counts.data(), PixelType::kUint16, index);
    object[get_real_index(index)] = problem.object[index].real();
    object[get_real_index(index) + stride] = problem.object[index].imag();
  }
  std::vector<ComplexBlock> probe = convert_to_blocks(problem.probe);
  for (float& value : get_block_values(std::span(probe))) value *= factor;
  std::vector<SumBlock> probe_sums(probe.size());
  std::vector<int32_t> object_sums(object.size(), kInitialObjectSum);
  std::vector<ComplexBlock> probe_terms(probe.size());
  const FrameOperands operands{
      .pixels =
          options.pixel_type == PixelType::kUint16 ? static_cast<void*>(counts.data()) : intensities.data(),
      .pixel_type = options.pixel_type,
      .object = {object.data(), stride},
      .object_sums = {options.has_object_sums ? object_sums.data() : nullptr, stride},
      .probe = probe.data(),
      .probe_sums = options.probe_output == ProbeOutput::kSums ? probe_sums.data() : nullptr,
      .object_quantization = {options.object_quantization.scale / factor / factor,
                              options.object_quantization.limit},
      .probe_quantization = {kProbeQuantization.scale / factor, kProbeQuantization.limit},
      .probe_terms = options.probe_output == ProbeOutput::kTerms ? probe_terms.data() : nullptr};
  // An earlier frame fills the scratch memory with NaN.
  const std::vector<float> invalid_object(object.size(), NAN);
  std::vector<ComplexBlock> invalid_terms(probe.size());
  kernel->accumulate_gradients({.pixels = counts.data(),
                                .object = {invalid_object.data(), stride},
                                .probe = probe.data(),
                                .probe_terms = invalid_terms.data()});
  SubpixelKernel subpixel_kernel(*kernel);
  if (options.shift) subpixel_kernel.set_probe(probe, problem.probe.mode_count);
  FrameTerms terms;
  terms.error = options.shift ? subpixel_kernel.accumulate_gradients(*options.shift, operands)
                              : kernel->accumulate_gradients(operands);
  terms.error /= factor * factor;
  for (int32_t& sum : object_sums) sum -= kInitialObjectSum;
  for (size_t index = 0; index < order.size(); ++index) {
    terms.object.emplace_back(std::exchange(object_sums[get_real_index(index)], 0),
                              std::exchange(object_sums[get_real_index(index) + stride], 0));
  }
  EXPECT_EQ(std::ranges::count(object_sums, 0), std::ssize(object_sums)) << "a sum outside the frame changed";
  if (options.probe_output != ProbeOutput::kTerms) {
    std::ranges::copy(get_block_values(std::span(probe_sums)),
                      get_block_values(std::span(probe_terms)).begin());
  }
  terms.probe = convert_to_probe(probe_terms, shape).values;
  return terms;
}

Probe shift_probe(KernelKind kind, const Probe& probe, Position shift) {
  const std::unique_ptr<FrameKernel> kernel = make_frame_kernel(kind, probe.shape, probe.mode_count);
  SubpixelKernel subpixel_kernel(*kernel);
  subpixel_kernel.set_probe(convert_to_blocks(probe), probe.mode_count);
  return convert_to_probe(subpixel_kernel.shift_probe(shift), probe.shape);
}

/// Returns the transpose of the unitary transforms of the rows, computed by their definition.
Wave transform_rows(const Wave& input, size_t width, int sign) {
  Wave factors, output(input.size());
  for (size_t index = 0; index < width; ++index)
    factors.push_back(std::polar(1 / std::sqrt(width), sign * 2 * std::numbers::pi * index / width));
  for (size_t source = 0; source < input.size(); ++source) {
    for (size_t frequency = 0; frequency < width; ++frequency) {
      output[frequency * (input.size() / width) + source / width] +=
          input[source] * factors[frequency * source % width];
    }
  }
  return output;
}

Wave transform_directly(const Wave& input, FrameShape shape, int sign) {
  return transform_rows(transform_rows(input, shape.width, sign), shape.height, sign);
}

FrameTerms compute_expected_terms(const FrameProblem& problem) {
  const FrameShape shape = problem.probe.shape;
  const size_t pixel_count = shape.pixel_count();
  std::vector<Wave> waves(problem.probe.mode_count);
  for (size_t index = 0; index < problem.probe.values.size(); ++index) {
    waves[index / pixel_count].emplace_back(problem.probe.values[index] *
                                            problem.object[index % pixel_count]);
  }
  for (Wave& wave : waves) wave = transform_directly(wave, shape, -1);
  FrameTerms terms{.object = std::vector<Complex>(pixel_count)};
  for (size_t index = 0; index < pixel_count; ++index) {
    const uint16_t count =
        problem.counts[(index / shape.width + shape.height / 2) % shape.height * shape.width +
                       (index + shape.width / 2) % shape.width];
    double power = 0;
    for (const Wave& wave : waves) power += std::norm(wave[index]);
    const double difference = count == kInvalidCount ? 0 : std::sqrt(count) - std::sqrt(power);
    terms.error += difference * difference;
    for (Wave& wave : waves) wave[index] *= difference / std::sqrt(power);
  }
  for (Wave& wave : waves) wave = transform_directly(wave, shape, 1);
  for (size_t index = 0; index < problem.probe.values.size(); ++index) {
    const size_t pixel = index % pixel_count;
    const Complex residual(waves[index / pixel_count][pixel]);
    terms.object[pixel] += kObjectQuantization.scale * std::conj(problem.probe.values[index]) * residual;
    terms.probe.push_back(kProbeQuantization.scale * std::conj(problem.object[pixel]) * residual);
  }
  return terms;
}

bool are_near(const std::vector<Complex>& actual, const std::vector<Complex>& expected, float tolerance) {
  return std::ranges::equal(actual, expected,
                            [&](Complex left, Complex right) { return std::abs(left - right) <= tolerance; });
}

void expect_near(const FrameTerms& actual, const FrameTerms& expected) {
  // Each mode's term is rounded by itself, by up to 0.5 in each part.
  const size_t mode_count = expected.probe.size() / expected.object.size();
  EXPECT_TRUE(are_near(actual.object, expected.object, std::max(4.0f, 0.71f * mode_count)));
  EXPECT_TRUE(are_near(actual.probe, expected.probe, 2));
  EXPECT_NEAR(actual.error / expected.error, 1, 1e-4);
}

void expect_kernels_match_definition(FrameShape shape, uint32_t mode_count) {
  SCOPED_TRACE(testing::Message() << mode_count << " modes of " << shape.height << " x " << shape.width);
  const FrameProblem problem(shape, mode_count);
  const FrameTerms expected = compute_expected_terms(problem);
  for (const KernelKind kind : {KernelKind::kGeneral, KernelKind::kAvx2, KernelKind::kAvx512}) {
    if (is_kernel_supported(kind, shape)) expect_near(run_kernel(kind, problem), expected);
  }
}

TEST(KernelDefinitionTest, HoldsForEverySideUpTo260) {
  for (uint32_t side = 1; side <= 260; ++side) {
    expect_kernels_match_definition({side, 1 + side % 9}, 1 + side % 3);
    expect_kernels_match_definition({1 + side % 11, side}, 1 + side % 2);
  }
}

TEST(KernelDefinitionTest, HoldsForTheGreatestSideAndModeCount) {
  expect_kernels_match_definition({kMaximumFrameSide, 1}, 1);
  expect_kernels_match_definition({1, kMaximumFrameSide}, 1);
  for (const FrameShape shape : {FrameShape{1, 1}, {32, 48}, {35, 18}})
    expect_kernels_match_definition(shape, kMaximumProbeModeCount);
}

TEST(SimdKernelTest, MatchesTheGeneralKernelWithTheSameBitsOnEachInstructionSet) {
  for (const FrameShape shape :
       {FrameShape{32, 512}, {512, 32}, {64, 256},  {256, 64}, {128, 128}, {48, 384}, {384, 48}, {80, 320},
        {320, 80},           {96, 160}, {160, 192}, {192, 96}, {1, 1},     {1, 6},    {2, 3},    {4, 5},
        {100, 100},          {63, 88},  {156, 45},  {32, 250}, {1024, 14}}) {
    if (!is_kernel_supported(KernelKind::kAvx2, {32, 32})) GTEST_SKIP() << "the CPU lacks AVX2";
    SCOPED_TRACE(testing::Message() << shape.height << " x " << shape.width);
    for (const uint32_t mode_count : {1, 2}) {
      const FrameProblem problem(shape, mode_count);
      for (const KernelOptions& options : {KernelOptions{}, KernelOptions{.shift = Position{0.3, 0.9}}}) {
        const FrameTerms terms = run_kernel(KernelKind::kAvx2, problem, options);
        expect_near(terms, run_kernel(KernelKind::kGeneral, problem, options));
        EXPECT_TRUE(terms == run_kernel(select_fastest_kernel(shape), problem, options));
      }
    }
  }
}

TEST(SimdKernelTest, LeavesLargePrimeFactorsToTheGeneralKernel) {
  EXPECT_EQ(select_fastest_kernel({128, 34}), KernelKind::kGeneral);
}

class FrameKernelTest : public testing::TestWithParam<std::tuple<KernelKind, FrameShape>> {
 protected:
  void SetUp() override {
    if (!is_kernel_supported(kind_, shape_)) GTEST_SKIP() << "the CPU lacks the instruction set";
  }

  KernelKind kind_ = std::get<KernelKind>(GetParam());
  FrameShape shape_ = std::get<FrameShape>(GetParam());
  FrameProblem problem_{shape_, 1};
};

INSTANTIATE_TEST_SUITE_P(AllKinds, FrameKernelTest,
                         testing::Combine(testing::Values(KernelKind::kGeneral, KernelKind::kAvx2,
                                                          KernelKind::kAvx512),
                                          testing::Values(FrameShape{32, 64}, FrameShape{21, 50})));

TEST_P(FrameKernelTest, OmitsAnOutputWithoutChangingTheOthers) {
  for (const std::optional<Position> shift : {std::optional<Position>(), {{0.5, 0.2}}}) {
    const FrameTerms all = run_kernel(kind_, problem_, {.shift = shift});
    const std::vector<Complex> zeros(shape_.pixel_count());
    EXPECT_TRUE(run_kernel(kind_, problem_, {.probe_output = ProbeOutput::kNone, .shift = shift}) ==
                (FrameTerms{all.object, zeros, all.error}));
    EXPECT_TRUE(run_kernel(kind_, problem_, {.has_object_sums = false, .shift = shift}) ==
                (FrameTerms{zeros, all.probe, all.error}));
    EXPECT_TRUE(run_kernel(kind_, problem_,
                           {.has_object_sums = false, .probe_output = ProbeOutput::kNone, .shift = shift}) ==
                (FrameTerms{zeros, zeros, all.error}));
  }
}

TEST_P(FrameKernelTest, ShiftsTheProbeAndShiftsItsTermsBack) {
  const Position shift{0.7, 0.4};
  const FrameProblem problem(shape_, 2);
  FrameProblem shifted_problem = problem;
  shifted_problem.probe = shift_probe(kind_, problem.probe, shift);
  FrameTerms expected = run_kernel(kind_, shifted_problem);
  expected.probe = shift_probe(kind_, {2, shape_, expected.probe}, {-shift.row, -shift.column}).values;
  for (const ProbeOutput output : {ProbeOutput::kSums, ProbeOutput::kTerms}) {
    expect_near(run_kernel(kind_, problem, {.probe_output = output, .shift = shift}), expected);
  }
}

TEST_P(FrameKernelTest, TreatsCountsAndIntensitiesAlike) {
  EXPECT_TRUE(run_kernel(kind_, problem_) ==
              run_kernel(kind_, problem_, {.pixel_type = PixelType::kFloat32}));
}

TEST_P(FrameKernelTest, ClampsTermsAtTheLimit) {
  for (const Complex term : run_kernel(kind_, problem_, {.object_quantization = {1e15f, 7}}).object) {
    ASSERT_EQ(Complex(std::abs(term.real()), std::abs(term.imag())), Complex(7, 7));
  }
}

TEST_P(FrameKernelTest, IsAccurateForTheLeastAndGreatestFrameIntensity) {
  const FrameTerms expected = compute_expected_terms(problem_);
  for (const float total_intensity : {1e-3f, 1e12f}) {
    const float factor = std::sqrt(total_intensity / 2 / static_cast<float>(shape_.pixel_count()));
    expect_near(run_kernel(kind_, problem_, {.pixel_type = PixelType::kFloat32, .amplitude_factor = factor}),
                expected);
  }
}

TEST_P(FrameKernelTest, AcceptsTheGreatestValidCount) {
  problem_.counts[3] = kInvalidCount - 1;
  expect_near(run_kernel(kind_, problem_), compute_expected_terms(problem_));
}

TEST_P(FrameKernelTest, AddsNothingForAFullyMaskedFrame) {
  std::ranges::fill(problem_.counts, kInvalidCount);
  const std::vector<Complex> zeros(shape_.pixel_count());
  EXPECT_TRUE(run_kernel(kind_, problem_) == (FrameTerms{zeros, zeros, 0}));
}

TEST_P(FrameKernelTest, AddsNothingWhereTheModelIsZero) {
  std::ranges::fill(problem_.object, 0);
  const FrameTerms terms = run_kernel(kind_, problem_);
  EXPECT_EQ(terms.object, problem_.object);
  EXPECT_EQ(terms.probe, problem_.object);
  EXPECT_TRUE(std::isfinite(terms.error));
}

TEST_P(FrameKernelTest, ShiftsAPlaneWaveByAFractionOfAPixel) {
  const auto make_plane_wave = [this](Position shift) {
    Probe wave{1, shape_};
    for (uint32_t row = 0; row < shape_.height; ++row) {
      for (uint32_t column = 0; column < shape_.width; ++column) {
        const double turns =
            3 * (row - shift.row) / shape_.height - 21 * (column - shift.column) / shape_.width;
        wave.values.emplace_back(std::polar(1.0, 2 * std::numbers::pi * turns));
      }
    }
    return wave;
  };
  const Position shift{0.25, -0.6};
  EXPECT_TRUE(
      are_near(shift_probe(kind_, make_plane_wave({}), shift).values, make_plane_wave(shift).values, 1e-5f));
}

}  // namespace
}  // namespace lockstep::ptycho
