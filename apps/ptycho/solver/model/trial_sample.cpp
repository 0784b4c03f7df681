#include "ptycho/solver/model/trial_sample.h"

#include <array>
#include <cmath>

#include "ptycho/solver/model/trial_frames.h"
#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

constexpr int64_t kMinimumSampleFrameCount = 256;
/// One of this many frames is held out.
constexpr uint64_t kHeldOutPeriod = 5;
/// The cells along the longer side of the scan.
constexpr int64_t kGridSide = 96;
constexpr double kContrastScale = 0x1p30;

/// Sums over the frames in square cells of positions.
class PositionGrid {
 public:
  static Result<PositionGrid> create(Communicator& communicator, const NodeFrames& frames,
                                     const FrameStatistics& statistics) {
    PositionGrid grid;
    const Position extent = frames.scan.position_extent;
    grid.cell_side_ = std::floor(std::max(extent.row, extent.column) / kGridSide) + 1;
    NodeArrayAllocator allocator;
    allocator.add_array(grid.frame_counts_, kTableSide * kTableSide);
    allocator.add_array(grid.contrasts_, kTableSide * kTableSide);
    LOCKSTEP_ASSIGN_OR_RETURN(grid.buffer_, allocator.allocate_arrays(communicator));
    if (communicator.local_rank() == 0) grid.add_frames(frames, statistics);
    LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(grid.buffer_.as_span<int64_t>()).wait());
    return grid;
  }

  double get_cell_side() const { return cell_side_; }
  Rectangle get_cell(Position position) const {
    return {static_cast<int64_t>(position.row / cell_side_),
            static_cast<int64_t>(position.column / cell_side_), 1, 1};
  }

  /// Returns the square of cells with the most contrast, of the least size that gives it `frame_count`
  /// frames.
  Rectangle find_window(int64_t frame_count) const {
    for (int64_t side = 1;; ++side) {
      Rectangle best{0, 0, side, side};
      for (int64_t row = 0; row + side <= kGridSide; ++row) {
        for (int64_t column = 0; column + side <= kGridSide; ++column) {
          const Rectangle window{row, column, side, side};
          if (get_sum(contrasts_, window) > get_sum(contrasts_, best)) best = window;
        }
      }
      if (side == kGridSide || get_sum(frame_counts_, best) >= frame_count) return best;
    }
  }

 private:
  static constexpr int64_t kTableSide = kGridSide + 1;

  static int64_t& get_entry(std::span<int64_t> table, int64_t row, int64_t column) {
    return table[row * kTableSide + column];
  }
  static int64_t get_sum(std::span<int64_t> table, const Rectangle& cells) {
    return get_entry(table, cells.end_row(), cells.end_column()) -
           get_entry(table, cells.row, cells.end_column()) - get_entry(table, cells.end_row(), cells.column) +
           get_entry(table, cells.row, cells.column);
  }

  void add_frames(const NodeFrames& frames, const FrameStatistics& statistics) {
    for (size_t index = 0; index < frames.positions.size(); ++index) {
      const Rectangle cell = get_cell(frames.positions[index]);
      ++get_entry(frame_counts_, cell.end_row(), cell.end_column());
      get_entry(contrasts_, cell.end_row(), cell.end_column()) +=
          1 + std::llround(statistics.compute_contrast(frames, index) * kContrastScale);
    }
    for (const std::span<int64_t> table : {frame_counts_, contrasts_}) {
      for (int64_t row = 1; row < kTableSide; ++row) {
        int64_t row_sum = 0;
        for (int64_t column = 1; column < kTableSide; ++column) {
          row_sum += get_entry(table, row, column);
          get_entry(table, row, column) = get_entry(table, row - 1, column) + row_sum;
        }
      }
    }
  }

  double cell_side_ = 1;  ///< In whole pixels, so that a sample's positions round like the scan's.
  // Summed-area tables: an entry is the sum over the cells with a lower row and a lower column.
  std::span<int64_t> frame_counts_;
  std::span<int64_t> contrasts_;
  SharedBuffer buffer_;
};

/// Hashes the position, because a periodic choice would remove whole lines of a raster.
bool is_held_out(Position position) {
  uint64_t hash = 0;
  for (const double coordinate : {position.row, position.column, 0.0}) {
    hash = (hash + std::llround(16 * coordinate) + 1) * 0x9E37'79B9'7F4A'7C15;
    hash ^= hash >> 29;
  }
  return hash % kHeldOutPeriod == 0;
}

}  // namespace

Result<TrialSample> select_trial_sample(Communicator& communicator, const NodeFrames& frames,
                                        const FrameStatistics& statistics) {
  LOCKSTEP_ASSIGN_OR_RETURN(const PositionGrid grid, PositionGrid::create(communicator, frames, statistics));
  const Rectangle window = grid.find_window(kMinimumSampleFrameCount);
  std::vector<size_t> indices;
  for (size_t index = 0; index < frames.positions.size(); ++index) {
    if (!window.intersect(grid.get_cell(frames.positions[index])).is_empty()) indices.push_back(index);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(TrialFrames copy,
                            spread_trial_frames(communicator, frames, indices, is_held_out));
  TrialSample sample{.frames = std::move(copy.frames), .unused_nodes = std::move(copy.unused_nodes)};
  const std::span<Position> positions = sample.frames.positions;
  sample.node_held_out_count = std::ranges::count_if(positions, is_held_out);
  std::array<uint64_t, 2> counts{};
  if (communicator.local_rank() == 0) counts = {positions.size(), sample.node_held_out_count};
  LOCKSTEP_RETURN_IF_ERROR(communicator.allreduce<uint64_t>(counts, Reduction::kSum));

  const double cell_side = grid.get_cell_side();
  const Position offset{window.row * cell_side, window.column * cell_side};
  // The allreduce has followed every rank's count.
  if (communicator.local_rank() == 0) {
    for (Position& position : positions)
      position = {position.row - offset.row, position.column - offset.column};
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  ScanSummary& scan = sample.frames.scan;
  scan.frame_count = counts[0];
  sample.held_out_count = counts[1];
  scan.position_extent = {
      std::clamp(scan.position_extent.row - offset.row, 0.0, window.row_count * cell_side),
      std::clamp(scan.position_extent.column - offset.column, 0.0, window.column_count * cell_side)};
  LOCKSTEP_ASSIGN_OR_RETURN(const FrameStatistics sample_statistics,
                            compute_frame_statistics(communicator, sample.frames));
  sample.error_scale = sample_statistics.error_scale;
  if (sample_statistics.sampled_intensity > 0) {
    scan.mean_frame_intensity *= sample_statistics.sampled_intensity / statistics.sampled_intensity;
  }
  return sample;
}

}  // namespace lockstep::ptycho
