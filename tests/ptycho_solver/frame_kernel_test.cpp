#include "ptycho/solver/kernel/frame_kernel.h"

#include <gtest/gtest.h>

#include <numbers>
#include <optional>

#include "ptycho/simulation/random_generator.h"
#include "ptycho/solver/kernel/frame_exposure.h"
#include "ptycho/solver/kernel/interpolating_kernel.h"
#include "ptycho/solver/kernel/probe_shifter.h"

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
  Position position;
  float exposure = 1;

  friend bool operator==(const FrameTerms&, const FrameTerms&) = default;
};

struct KernelOptions {
  PixelType pixel_type = PixelType::kUint16;
  Quantization object_quantization = kObjectQuantization;
  bool has_object_sums = true;
  bool has_probe_sums = true;
  bool fits_exposure = false;
  std::optional<float> dark_intensity;  ///< Of FrameOperands::beam_rows.
  std::optional<Position> fraction;
  /// Multiplies the probe and the measured amplitudes, and divides the quantization scales accordingly.
  float amplitude_factor = 1;
};

FrameTerms run_kernel(KernelKind kind, const FrameProblem& problem, const KernelOptions& options = {}) {
  const FrameShape shape = problem.probe.shape;
  const std::unique_ptr<FrameKernel> kernel = make_frame_kernel(kind, shape, problem.probe.mode_count);
  const std::vector<uint32_t> order = kernel->make_pixel_order();
  const size_t width = shape.width;
  const size_t stride = get_planar_stride(width + 1);
  // The first and the last row, and the first and the last column, are outside the patch.
  const auto get_real_index = [&](size_t index) {
    return (index / width + 1) * 2 * stride + index % width + 1;
  };
  const size_t first_index = get_real_index(0);
  const float factor = options.amplitude_factor;
  std::vector<uint16_t> counts(order.size());
  std::vector<float> intensities(order.size());
  std::vector<float> object(2 * stride * (shape.height + 2), NAN);  // Reveals a read outside the patch.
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
  const std::vector<BeamRow> beam_rows = find_beam_rows(probe, shape, options.dark_intensity.value_or(0));
  const void* pixels =
      options.pixel_type == PixelType::kUint16 ? static_cast<void*>(counts.data()) : intensities.data();
  FrameTerms terms;
  const FrameOperands operands{
      .pixels = pixels,
      .pixel_type = options.pixel_type,
      .object = {&object[first_index], stride},
      .object_sums = {options.has_object_sums ? &object_sums[first_index] : nullptr, stride},
      .probe = probe.data(),
      .probe_sums = options.has_probe_sums ? probe_sums.data() : nullptr,
      .object_quantization = {options.object_quantization.scale / factor / factor,
                              options.object_quantization.limit},
      .probe_quantization = {kProbeQuantization.scale / factor, kProbeQuantization.limit},
      .beam_rows = options.dark_intensity ? beam_rows.data() : nullptr,
      .total_intensity =
          options.fits_exposure ? sum_frame_intensity(pixels, options.pixel_type, order.size()) : 0,
      .exposure = &terms.exposure};
  // An earlier frame fills the scratch memory with NaN.
  const std::vector<float> invalid_object(object.size(), NAN);
  InterpolatingKernel interpolating_kernel(*kernel, kind, shape);
  FrameOperands invalid_operands{
      .pixels = counts.data(), .object = {&invalid_object[first_index], stride}, .probe = probe.data()};
  if (options.fraction) {
    interpolating_kernel.accumulate_gradients({}, invalid_operands, &terms.position);
    terms.error = interpolating_kernel.accumulate_gradients(*options.fraction, operands, &terms.position);
  } else {
    std::vector<SumBlock> invalid_sums(probe.size());
    invalid_operands.probe_sums = invalid_sums.data();
    kernel->accumulate_gradients(invalid_operands);
    terms.error = kernel->accumulate_gradients(operands);
  }
  terms.error /= factor * factor;
  for (int32_t& sum : object_sums) sum -= kInitialObjectSum;
  for (size_t index = 0; index < problem.object.size(); ++index) {
    terms.object.emplace_back(std::exchange(object_sums[get_real_index(index)], 0),
                              std::exchange(object_sums[get_real_index(index) + stride], 0));
  }
  EXPECT_EQ(std::ranges::count(object_sums, 0), std::ssize(object_sums)) << "a sum outside the frame changed";
  std::vector<ComplexBlock> probe_terms(probe.size());
  std::ranges::copy(get_block_values(std::span(probe_sums)),
                    get_block_values(std::span(probe_terms)).begin());
  terms.probe = convert_to_probe(probe_terms, shape).values;
  return terms;
}

Probe shift_probe(KernelKind kind, const Probe& probe, Position shift) {
  const std::unique_ptr<FrameKernel> kernel = make_frame_kernel(kind, probe.shape, probe.mode_count);
  ProbeShifter shifter(*kernel);
  shifter.set_probe(convert_to_blocks(probe), probe.mode_count);
  return convert_to_probe(shifter.shift_probe(shift), probe.shape);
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

size_t get_centred_index(size_t index, FrameShape shape) {
  return (index / shape.width + shape.height / 2) % shape.height * shape.width +
         (index + shape.width / 2) % shape.width;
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
    const uint16_t count = problem.counts[get_centred_index(index, shape)];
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
  EXPECT_TRUE(are_near(actual.object, expected.object, 4));
  EXPECT_TRUE(are_near(actual.probe, expected.probe, 2));
  EXPECT_NEAR(actual.error / expected.error, 1, 1e-4);
}

/// Keys' cubic convolution.
double compute_tap(double distance) {
  constexpr double kSlope = -0.75;
  const double length = std::abs(distance);
  if (length <= 1) return (kSlope + 2) * std::pow(length, 3) - (kSlope + 3) * length * length + 1;
  return kSlope * (std::pow(length, 3) - 5 * length * length + 8 * length - 4);
}

FrameTerms compute_interpolated_terms(const FrameProblem& problem, Position fraction) {
  const FrameShape shape = problem.probe.shape;
  const auto visit_taps = [&](auto visit) {
    for (size_t pixel = 0; pixel < shape.pixel_count(); ++pixel) {
      for (int row = 0; row < 4; ++row) {
        for (int column = 0; column < 4; ++column) {
          visit(pixel,
                (pixel / shape.width + row + shape.height - 1) % shape.height * shape.width +
                    (pixel + column + shape.width - 1) % shape.width,
                static_cast<float>(compute_tap(row - 1 - fraction.row) *
                                   compute_tap(column - 1 - fraction.column)));
        }
      }
    }
  };
  FrameProblem interpolated = problem;
  interpolated.object.assign(shape.pixel_count(), 0);
  visit_taps([&](size_t pixel, size_t source, float tap) {
    interpolated.object[pixel] += tap * problem.object[source];
  });
  FrameTerms terms = compute_expected_terms(interpolated);
  const std::vector<Complex> patch_terms =
      std::exchange(terms.object, std::vector<Complex>(problem.object.size()));
  visit_taps(
      [&](size_t pixel, size_t source, float tap) { terms.object[source] += tap * patch_terms[pixel]; });
  const size_t width = shape.width;
  for (size_t index = width; index + width < shape.pixel_count(); ++index) {
    if (index % width == 0 || index % width == width - 1) continue;
    const auto multiply_slope = [&](size_t distance) {
      return std::real(std::conj(problem.object[index + distance] - problem.object[index - distance]) *
                       terms.object[index]) /
             2;
    };
    terms.position = {terms.position.row + multiply_slope(width), terms.position.column + multiply_slope(1)};
  }
  return terms;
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

TEST(KernelDefinitionTest, HoldsForInterpolatedFrames) {
  for (uint32_t side = 1; side <= 70; ++side) {
    for (const FrameShape shape :
         {FrameShape{side, side % 16 == 0 ? 32 : 1 + side % 5}, {1 + side % 7, side}}) {
      SCOPED_TRACE(testing::Message() << shape.height << " x " << shape.width);
      const FrameProblem problem(shape, 1 + side % 3);
      const Position fraction{side % 10 / 10.0, side % 7 / 7.0};
      const FrameTerms expected = compute_interpolated_terms(problem, fraction);
      for (const KernelKind kind : {KernelKind::kGeneral, KernelKind::kAvx2, KernelKind::kAvx512}) {
        if (!is_kernel_supported(kind, shape)) continue;
        const FrameTerms terms = run_kernel(kind, problem, {.fraction = fraction});
        expect_near(terms, expected);
        EXPECT_NEAR(terms.position.row, expected.position.row, 1);
        EXPECT_NEAR(terms.position.column, expected.position.column, 1);
      }
    }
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
      const Probe probe = FrameProblem(shape, mode_count).probe;
      const Probe shifted = shift_probe(KernelKind::kAvx2, probe, {0.3, 0.9});
      EXPECT_TRUE(
          are_near(shifted.values, shift_probe(KernelKind::kGeneral, probe, {0.3, 0.9}).values, 1e-4f));
      EXPECT_TRUE(shifted == shift_probe(select_fastest_kernel(shape), probe, {0.3, 0.9}));
      for (const KernelOptions& options : {KernelOptions{}, KernelOptions{.fraction = Position{0.3, 0.9}}}) {
        const FrameProblem problem(shape, mode_count);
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
  using Case = std::pair<uint32_t, std::optional<Position>>;
  for (const auto& [mode_count, fraction] : {Case{1, {}}, {2, {}}, {1, {{0.5, 0.2}}}, {2, {{0.5, 0.2}}}}) {
    const FrameProblem problem(shape_, mode_count);
    const FrameTerms all = run_kernel(kind_, problem, {.fraction = fraction});
    for (const auto& [has_object_sums, has_probe_sums] :
         {std::pair(true, false), {false, true}, {false, false}}) {
      FrameTerms expected = all;
      if (!has_object_sums) std::ranges::fill(expected.object, 0);
      if (!has_probe_sums) std::ranges::fill(expected.probe, 0);
      EXPECT_TRUE(expected == run_kernel(kind_, problem,
                                         {.has_object_sums = has_object_sums,
                                          .has_probe_sums = has_probe_sums,
                                          .fraction = fraction}));
    }
  }
}

TEST_P(FrameKernelTest, OmitsOnlyTermsThatRoundToZero) {
  for (const uint32_t mode_count : {1, 3}) {
    // The amplitude outside the beam passes through the range in which terms begin to round to 0.
    for (float amplitude = 1e-6f; amplitude < 0.1f; amplitude *= 1.7f) {
      FrameProblem problem(shape_, mode_count);
      for (size_t index = 0; index < problem.probe.values.size(); ++index) {
        const size_t row = index / shape_.width % shape_.height, column = index % shape_.width;
        if (column < 3 * row || column >= 4 * row) problem.probe.values[index] *= amplitude;
      }
      const float dark_intensity = 4 * amplitude * amplitude;
      EXPECT_TRUE(run_kernel(kind_, problem, {.dark_intensity = dark_intensity}) ==
                  run_kernel(kind_, problem))
          << amplitude;
      const Position fraction{0.4, 0.7};
      const FrameTerms terms =
          run_kernel(kind_, problem, {.dark_intensity = dark_intensity, .fraction = fraction});
      EXPECT_TRUE(are_near(terms.object, run_kernel(kind_, problem, {.fraction = fraction}).object, 1.5f))
          << amplitude;
      if (kind_ == KernelKind::kAvx512) {
        EXPECT_TRUE(terms == run_kernel(KernelKind::kAvx2, problem,
                                        {.dark_intensity = dark_intensity, .fraction = fraction}));
      }
    }
  }
}

TEST_P(FrameKernelTest, InterpolatesTheTermsOfANarrowBeamAnywhereInTheFrame) {
  const int64_t height = shape_.height;
  const int64_t width = shape_.width;
  for (const Rectangle& beam : {Rectangle{height / 2, width / 2, 3, 3}, Rectangle{2, 0, 2, 3},
                                Rectangle{height - 5, width - 20, 2, 3}, Rectangle{}}) {
    FrameProblem problem = problem_;
    for (int64_t index = 0; Complex & value : problem.probe.values) {
      if (beam.intersect({index / width % height, index % width, 1, 1}).is_empty()) value = 0;
      ++index;
    }
    const Position fraction{0.4, 0.7};
    EXPECT_TRUE(run_kernel(kind_, problem, {.dark_intensity = 0, .fraction = fraction}) ==
                run_kernel(kind_, problem, {.fraction = fraction}))
        << "beam at " << beam.row << ", " << beam.column;
  }
}

TEST_P(FrameKernelTest, FitsTheExposureOnlyOfAFrameThatResemblesTheModel) {
  EXPECT_TRUE(run_kernel(kind_, problem_, {.fits_exposure = true}) == run_kernel(kind_, problem_));
  for (Complex& value : problem_.object) value *= 40;
  Wave wave(shape_.pixel_count());
  std::ranges::transform(problem_.object, problem_.probe.values, wave.begin(), std::multiplies());
  wave = transform_directly(wave, shape_, -1);
  for (const double exposure : {0.2, 1.02, 30.0}) {
    for (size_t index = 0; index < wave.size(); ++index) {
      uint16_t& count = problem_.counts[get_centred_index(index, shape_)];
      if (count != kInvalidCount) count = std::lround(exposure * std::norm(wave[index]));
    }
    const FrameTerms plain = run_kernel(kind_, problem_);
    for (const PixelType type : {PixelType::kUint16, PixelType::kFloat32}) {
      const FrameTerms fitted = run_kernel(kind_, problem_, {.pixel_type = type, .fits_exposure = true});
      if (exposure == 1.02) {
        EXPECT_TRUE(fitted == plain);
      } else {
        EXPECT_NEAR(fitted.exposure / exposure, 1, 0.01);
        EXPECT_LT(fitted.error, 0.01 * plain.error);
      }
    }
  }
}

TEST(BeamRowTest, SpansTheBlocksWithABrightPixelInTheSumOfTheModes) {
  Probe probe{2, {2, 70}, std::vector<Complex>(280)};
  probe.values[3] = 2;
  probe.values[20] = probe.values[140 + 20] = 2;
  probe.values[140 + 50] = {0, 3};
  const std::vector<BeamRow> rows = find_beam_rows(convert_to_blocks(probe), probe.shape, 5);
  EXPECT_EQ(std::tuple(rows[0].first_block, rows[0].end_block, rows[0].dark_intensity), std::tuple(1, 4, 4));
  EXPECT_EQ(rows[1].first_block, rows[1].end_block);
}

TEST_P(FrameKernelTest, ClampsInterpolatedTermsAtTheLimit) {
  const KernelOptions options{.object_quantization = {1e15f, 7}, .fraction = {{0.5, 0.5}}};
  for (const Complex term : run_kernel(kind_, FrameProblem(shape_, 3), options).object)
    ASSERT_EQ(Complex(std::abs(term.real()), std::abs(term.imag())), Complex(7, 7));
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
