// The task stages that filter frames and batch them by image tile, and that read late positions.
#pragma once

#include "lockstep/stage_context.h"
#include "ptycho/filter/frame_filter.h"
#include "ptycho/records/tile_grid.h"

namespace lockstep::ptycho {

inline constexpr char kSolverProgramName[] = "lockstep-ptycho-solver";
inline constexpr char kFilterFunctionName[] = "filter";
inline constexpr char kPositionsFunctionName[] = "read_positions";
inline constexpr char kSolverFunctionName[] = "solve";

/// The key in Program::files of encode_filter_plan, which can exceed the limit of Stage::parameters.
inline constexpr char kFilterPlanFileName[] = "filter-plan";
/// The key of the Position of each frame index, of which a task reads only those of its frames.
inline constexpr char kPositionFileName[] = "positions";

struct FilterPlan {
  ScanMetadata metadata;
  ScanGeometry geometry;
  FilterOptions options;
  TileGrid grid;
  uint64_t position_count = 0;  ///< 0 if the positions follow the scan.
  /// For the live schedule: the partitions are the FrameRanges of the positions instead of the tiles of
  /// `grid`.
  bool partitions_by_index = false;

  uint32_t get_partition_count() const;
};

std::string encode_filter_plan(const FilterPlan& plan);
/// Reads the plan of the calling task.
Result<FilterPlan> read_filter_plan();

/// Returns the path of an entry of Program::files, in a process that a worker started.
std::filesystem::path get_program_file_path(const std::filesystem::path& name);

/// Input 0: stored frames. Input 1 (optional, broadcast): the output of run_locate_beam_task.
/// Output: the solver's input records; by tile if the plan has positions.
Status run_filter_task(Task& task);
/// Like run_filter_task, but `transform_record` may replace the frame or rejection record of each frame.
Status filter_stored_frames(Task& task, const std::function<Status(std::string&)>& transform_record);

/// Input 0 (broadcast): the scan's description. Output: a ScanPlan with its positions.
Status run_positions_task(Task& task);

}  // namespace lockstep::ptycho
