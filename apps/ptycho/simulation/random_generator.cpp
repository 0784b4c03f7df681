#include "ptycho/simulation/random_generator.h"

#include <cmath>
#include <numbers>

namespace lockstep::ptycho {
namespace {

constexpr double kMinimumRejectionMean = 10;

}  // namespace

double RandomGenerator::draw_exponential() { return -std::log(draw_uniform()); }

double RandomGenerator::draw_normal() {
  const double radius = std::sqrt(2 * draw_exponential());
  return radius * std::cos(static_cast<float>(2 * std::numbers::pi * draw_uniform()));
}

uint32_t RandomGenerator::draw_poisson(double mean) {
  return mean < kMinimumRejectionMean ? draw_poisson_by_inversion(mean) : draw_poisson_by_rejection(mean);
}

uint32_t RandomGenerator::draw_poisson_by_inversion(double mean) {
  double probability = std::exp(-mean);
  uint32_t count = 0;
  for (double remainder = draw_uniform() - probability; remainder > 0 && probability > 0;
       remainder -= probability) {
    probability *= mean / ++count;
  }
  return count;
}

/// Hörmann's transformed rejection with squeeze (PTRS), with the constants of that method.
uint32_t RandomGenerator::draw_poisson_by_rejection(double mean) {
  const double slope = 0.931 + 2.53 * std::sqrt(mean);
  const double tail_weight = -0.059 + 0.02483 * slope;
  const double squeeze_limit = 0.9277 - 3.6224 / (slope - 2);
  while (true) {
    const double abscissa = draw_uniform() - 0.5;
    const double ordinate = draw_uniform();
    const double margin = 0.5 - std::abs(abscissa);
    const double candidate = (2 * tail_weight / margin + slope) * abscissa + mean + 0.43;
    if (margin >= 0.07 && ordinate <= squeeze_limit) return static_cast<uint32_t>(candidate);
    if (candidate < 0 || (margin < 0.013 && ordinate > margin)) continue;
    const double count = std::floor(candidate);
    const double hat = (1.1239 + 1.1328 / (slope - 3.4)) / (tail_weight / (margin * margin) + slope);
    int sign = 0;
    if (std::log(ordinate * hat) <= count * std::log(mean) - mean - lgamma_r(count + 1, &sign)) {
      return static_cast<uint32_t>(count);
    }
  }
}

}  // namespace lockstep::ptycho
