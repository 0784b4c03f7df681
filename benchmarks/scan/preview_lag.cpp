#include "scan/preview_lag.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "lockstep/rectangle.h"
#include "utilities/unix_time.h"

namespace lockstep::ptycho {
namespace {

constexpr double kMinimumCorrelation = 0.8;
constexpr size_t kMeasuredFrameCount = 1000;
/// A coarse preview has too few pixels under one beam, so the area then extends along the scan's line.
constexpr int64_t kMinimumPixelCount = 48;

double compute_correlation(std::span<const double> first, std::span<const double> second) {
  const auto compute_covariance = [](std::span<const double> left, std::span<const double> right) {
    return std::inner_product(left.begin(), left.end(), right.begin(), 0.0) -
           std::reduce(left.begin(), left.end()) * std::reduce(right.begin(), right.end()) /
               static_cast<double>(left.size());
  };
  return compute_covariance(first, second) /
         std::sqrt(compute_covariance(first, first) * compute_covariance(second, second));
}

/// Returns the preview's pixels that are within `radius` of `center`, in a preview with `step`.
Rectangle select_area(Position center, double radius, int64_t step, const Rectangle& lit_area) {
  const auto convert_to_index = [&](double coordinate) {
    return static_cast<int64_t>(std::ceil(coordinate / static_cast<double>(step)));
  };
  const int64_t row = convert_to_index(center.row - radius);
  const int64_t row_count = std::max<int64_t>(convert_to_index(center.row + radius) - row, 1);
  const int64_t column_count =
      std::min(std::max(row_count, kMinimumPixelCount / row_count), lit_area.column_count);
  const int64_t column = std::clamp(convert_to_index(center.column) - column_count / 2, lit_area.column,
                                    lit_area.end_column() - column_count);
  return {row, column, row_count, column_count};
}

}  // namespace

Status record_preview(Client& client, const JobInfo& job, std::vector<TimedPreview>& previews) {
  Result<Preview> preview =
      client.read_preview(job.job_id, StageIndex{static_cast<uint32_t>(job.stages.size() - 1)}, "phase");
  if (preview.status().code() == ErrorCode::kNotFound) return {};
  LOCKSTEP_RETURN_IF_ERROR(preview.status());
  if (previews.empty() || previews.back().phase.pixels != preview->pixels)
    previews.push_back({get_unix_time(), std::move(*preview)});
  return {};
}

PreviewLag measure_preview_lag(std::span<const TimedPreview> previews, const SolverResult& result,
                               std::span<const Position> positions, double beam_width, double start_time,
                               double end_time) {
  if (previews.empty()) return {HUGE_VAL, HUGE_VAL};
  const auto [top, bottom] = std::ranges::minmax(positions, {}, &Position::row);
  const auto [left, right] = std::ranges::minmax(positions, {}, &Position::column);
  const FrameShape frame = result.probe.shape;
  const Preview& last = previews.back().phase;
  const auto step =
      static_cast<int64_t>(std::max(std::ceil((bottom.row - top.row + frame.height) / last.height),
                                    std::ceil((right.column - left.column + frame.width) / last.width)));
  const Rectangle lit_area{0, frame.width / 2 / step, 0,
                           static_cast<int64_t>(right.column - left.column) / step + 1};
  const Rectangle object{std::llround(result.origin.row - top.row),
                         std::llround(result.origin.column - left.column), result.object.height,
                         result.object.width};
  const Complex mean = std::reduce(result.object.values.begin(), result.object.values.end());

  std::vector<double> lags;
  for (size_t index = 0; index < positions.size(); index += positions.size() / kMeasuredFrameCount + 1) {
    const Position center{positions[index].row - top.row + frame.height / 2.0,
                          positions[index].column - left.column + frame.width / 2.0};
    const Rectangle area =
        select_area(center, beam_width / 2, step, lit_area).intersect({0, 0, last.height, last.width});
    std::vector<size_t> pixel_indices;
    std::vector<double> phases;
    for (int64_t row = area.row; row < area.end_row(); ++row) {
      for (int64_t column = area.column; column < area.end_column(); ++column) {
        if (object.intersect({row * step, column * step, 1, 1}).is_empty()) continue;
        pixel_indices.push_back(row * last.width + column);
        phases.push_back(std::arg(result.object.values[(row * step - object.row) * object.column_count +
                                                       column * step - object.column] /
                                  mean));
      }
    }
    const auto match = std::ranges::find_if(previews, [&](const TimedPreview& preview) {
      if (preview.phase.pixels.size() != last.pixels.size()) return false;
      std::vector<double> values;
      for (const size_t pixel_index : pixel_indices)
        values.push_back(static_cast<uint8_t>(preview.phase.pixels[pixel_index]));
      return compute_correlation(values, phases) >= kMinimumCorrelation;
    });
    const double arrival_time =
        std::lerp(start_time, end_time, static_cast<double>(index) / static_cast<double>(positions.size()));
    lags.push_back(match == previews.end() ? HUGE_VAL : std::max(0.0, match->time - arrival_time));
  }
  std::ranges::sort(lags);
  return {lags[lags.size() / 2], lags[lags.size() * 95 / 100]};
}

}  // namespace lockstep::ptycho
