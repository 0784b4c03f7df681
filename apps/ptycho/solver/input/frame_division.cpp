#include "ptycho/solver/input/frame_division.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <random>
#include <utility>

namespace lockstep::ptycho {
namespace {

/// An area with a lower ratio of its sides may be cut across either axis.
constexpr double kSquareAspectRatio = 1.1;
/// The frames from which the shape of an area is estimated.
constexpr size_t kExtentSampleCount = 1024;

struct Frame {
  std::array<uint16_t, 2> coordinates;
  uint32_t index = 0;
};

/// The first half of the nodes gets the frames with the least keys.
struct CutOrder {
  size_t axis = 0;
  bool is_descending = false;

  /// Distinct for all frames.
  uint64_t get_key(Frame frame) const {
    const uint64_t coordinates = std::rotl(std::bit_cast<uint32_t>(frame.coordinates), axis == 0 ? 16 : 0);
    return (coordinates << 32 | frame.index) ^ (is_descending ? UINT64_MAX : 0);
  }
};

/// Moves the `count` frames with the least keys to the front. Unlike std::nth_element, its inner loop has no
/// branch to mispredict.
void select_first_frames(std::span<Frame> frames, size_t count, CutOrder order) {
  for (std::minstd_rand random; count > 0 && count < frames.size();) {
    std::array<uint64_t, 5> samples{};
    for (uint64_t& sample : samples) sample = order.get_key(frames[random() % frames.size()]);
    std::ranges::sort(samples);
    const uint64_t pivot = samples[count * samples.size() / frames.size()];
    size_t lower_count = 0;
    for (Frame& slot : frames) {
      const Frame frame = std::exchange(slot, frames[lower_count]);
      frames[lower_count] = frame;
      lower_count += order.get_key(frame) < pivot;
    }
    if (count < lower_count) {
      frames = frames.first(lower_count);
    } else {
      frames = frames.subspan(lower_count);
      count -= lower_count;
    }
  }
}

/// Returns the nodes before a cut across the longer side. They fill whole columns of a grid of squares, so
/// that neighbouring shares line up and meet at common corners.
uint32_t count_first_nodes(std::span<const Frame> frames, uint32_t node_count) {
  std::array<uint16_t, 2> minima{UINT16_MAX, UINT16_MAX}, maxima{};
  for (size_t index = 0; index < frames.size(); index += frames.size() / kExtentSampleCount + 1) {
    const Frame& frame = frames[index];
    for (const size_t axis : {0, 1}) {
      minima[axis] = std::min(minima[axis], frame.coordinates[axis]);
      maxima[axis] = std::max(maxima[axis], frame.coordinates[axis]);
    }
  }
  const auto [shorter, longer] = std::minmax({maxima[0] - minima[0] + 1.0, maxima[1] - minima[1] + 1.0});
  const double column_count =
      std::clamp<double>(std::round(std::sqrt(node_count * longer / shorter)), 2, node_count);
  return static_cast<uint32_t>(std::round(node_count * std::floor(column_count / 2) / column_count));
}

class Bisection {
 public:
  Bisection(std::span<const FrameCell> cells, std::span<const uint32_t> held_counts,
            std::span<const double> weights)
      : frame_nodes_(cells.size()) {
    frames_.reserve(cells.size());
    for (uint32_t index = 0; index < cells.size(); ++index)
      frames_.push_back({{cells[index].row, cells[index].column}, index});
    const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);
    double weight_sum = 0;
    for (size_t node = 0; node < weights.size(); ++node) {
      weight_sum += weights[node];
      old_offsets_.push_back(old_offsets_.back() + held_counts[node]);
      new_offsets_.push_back(std::llround(weight_sum / total_weight * static_cast<double>(cells.size())));
    }
  }

  void divide_between_nodes(uint32_t begin_node, uint32_t end_node) {
    const std::span<Frame> frames = get_frames(begin_node, end_node);
    if (frames.empty() || end_node - begin_node == 1) {
      for (const Frame& frame : frames) frame_nodes_[frame.index] = begin_node;
      return;
    }
    const uint32_t middle_node = begin_node + count_first_nodes(frames, end_node - begin_node);
    const CutOrder order = select_cut_order(begin_node, middle_node, end_node);
    select_first_frames(frames, get_frames(begin_node, middle_node).size(), order);
    divide_between_nodes(begin_node, middle_node);
    divide_between_nodes(middle_node, end_node);
  }

  std::vector<uint32_t> take_frame_nodes() { return std::move(frame_nodes_); }

 private:
  struct AxisSummary {
    double extent = 0;
    /// Of the coordinate with the half of the nodes that holds the frame now.
    double covariance = 0;
  };

  std::span<Frame> get_frames(uint32_t begin_node, uint32_t end_node) {
    return std::span(frames_).first(new_offsets_[end_node]).subspan(new_offsets_[begin_node]);
  }

  AxisSummary summarize_axis(size_t axis, uint32_t begin_node, uint32_t middle_node, uint32_t end_node) {
    const std::span<const Frame> frames = get_frames(begin_node, end_node);
    int64_t minimum = UINT16_MAX, maximum = 0, sum = 0, side_sum = 0, product_sum = 0;
    for (const Frame& frame : frames) {
      const int64_t coordinate = frame.coordinates[axis];
      const auto is_held_from = [&](uint32_t node) -> int64_t { return frame.index >= old_offsets_[node]; };
      // -1 if the first half holds the frame, 1 for the second half, and 0 for any other node.
      const int64_t side = 2 * is_held_from(middle_node) - is_held_from(begin_node) - is_held_from(end_node);
      minimum = std::min(minimum, coordinate);
      maximum = std::max(maximum, coordinate);
      sum += coordinate;
      side_sum += side;
      product_sum += side * coordinate;
    }
    const double mean = static_cast<double>(sum) / static_cast<double>(frames.size());
    return {static_cast<double>(maximum - minimum),
            static_cast<double>(product_sum) - static_cast<double>(side_sum) * mean};
  }

  CutOrder select_cut_order(uint32_t begin_node, uint32_t middle_node, uint32_t end_node) {
    const std::array axes{summarize_axis(0, begin_node, middle_node, end_node),
                          summarize_axis(1, begin_node, middle_node, end_node)};
    size_t axis = axes[1].extent > axes[0].extent ? 1 : 0;
    if (axes[axis].extent < kSquareAspectRatio * axes[1 - axis].extent &&
        std::abs(axes[axis].covariance) < std::abs(axes[1 - axis].covariance))
      axis = 1 - axis;
    return {axis, axes[axis].covariance < 0};
  }

  std::vector<Frame> frames_;
  std::vector<size_t> old_offsets_{0};  ///< The Frame::index of each node's first frame.
  std::vector<size_t> new_offsets_{0};  ///< The index in `frames_` of each node's first new frame.
  std::vector<uint32_t> frame_nodes_;
};

}  // namespace

std::vector<uint32_t> assign_frames_to_nodes(std::span<const FrameCell> cells,
                                             std::span<const uint32_t> held_counts,
                                             std::span<const double> weights) {
  Bisection bisection(cells, held_counts, weights);
  bisection.divide_between_nodes(0, static_cast<uint32_t>(weights.size()));
  return bisection.take_frame_nodes();
}

}  // namespace lockstep::ptycho
