// A Gang without a cluster: its input is in memory, and its output and checkpoints are files.
#pragma once

#include <set>

#include "lockstep/collectives.h"
#include "lockstep/gang.h"
#include "lockstep/job.h"
#include "ptycho/records/result.h"

namespace lockstep::ptycho {

/// What a node's worker keeps between attempts.
struct StandaloneWorker {
  std::string retained_bytes;  ///< Of the only key. Empty without a buffer.
};

struct StandaloneStage {
  std::string parameters;
  /// The frames in any partitions, and optionally the probe. The gang derives the batches and the plan from
  /// them.
  std::vector<UploadedDataset> inputs;
  std::filesystem::path directory;  ///< Shared by all ranks. It keeps every checkpoint.
  uint64_t restored_round = 0;
  uint32_t attempt_number = 1;
  /// For each node. Without them, no memory is retained.
  std::vector<std::shared_ptr<StandaloneWorker>> workers;
  /// Each node's first rank calls it with the name of Gang::end_phase.
  std::function<void(uint32_t node_index, std::string_view phase)> on_phase_ended;
  /// Each node's first rank calls it in every round, with the arguments of Gang::report_work.
  std::function<void(uint32_t node_index, double frame_count, Duration busy_duration)> on_work_reported;
  std::function<void(const Progress&)> on_progress_reported;
  bool has_late_positions = false;              ///< Whether only a second plan has the positions.
  std::set<uint64_t> unknown_position_indices;  ///< The frames for which that plan has none.
  std::vector<Position> missing_positions;  ///< Of planned frames that follow the last one, and never arrive.
};

std::filesystem::path get_output_path(const StandaloneStage& stage, uint32_t rank);

/// Runs one rank of `function`, and discards its output.
Status run_standalone_function(const StandaloneStage& stage, Communicator& communicator,
                               const std::function<Status(Gang&)>& function);

/// Runs one rank of the solver and stores its output at get_output_path.
Status run_standalone_solver(const StandaloneStage& stage, Communicator& communicator);

/// Reads the output that run_standalone_solver stored.
Result<SolverResult> read_standalone_result(const StandaloneStage& stage, uint32_t rank_count,
                                            uint64_t expected_frame_count);

/// Returns a reader of `records`, whose bytes must outlive it.
std::unique_ptr<RecordReader> make_memory_reader(std::vector<ByteSpan> records);

}  // namespace lockstep::ptycho
