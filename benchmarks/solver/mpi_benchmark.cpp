// Runs the solver's rounds on Open MPI, with dense allreduce and no checkpoints. The default scan is `small`.
// Usage: mpirun -n RANKS solver_mpi_benchmark [OPTION...]
#include <CLI/CLI.hpp>

#include "common/file.h"
#include "mpi_communicator.h"
#include "ptycho/records/parameters.h"
#include "ptycho/simulation/image_error.h"
#include "ptycho_solver/support/simulated_input.h"
#include "ptycho_solver/support/standalone_gang.h"
#include "support/temporary_directory.h"

namespace lockstep::ptycho {
namespace {

constexpr double kMaximumImageError = 0.06;

/// Copies every rank's output file to the directory of rank 0, which may be on another machine.
Status gather_outputs(const StandaloneStage& stage, Communicator& communicator) {
  if (communicator.rank() > 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string output, read_file(get_output_path(stage, communicator.rank()),
                                                                  kMaximumRecordSizeBytes));
    const uint64_t size_bytes = output.size();
    LOCKSTEP_RETURN_IF_ERROR(communicator.send(std::span(&size_bytes, 1), 0));
    return communicator.send(std::span(output), 0);
  }
  for (uint32_t rank = 1; rank < communicator.rank_count(); ++rank) {
    uint64_t size_bytes = 0;
    LOCKSTEP_RETURN_IF_ERROR(communicator.receive(std::span(&size_bytes, 1), rank));
    std::string output(size_bytes, '\0');
    LOCKSTEP_RETURN_IF_ERROR(communicator.receive(std::span(output), rank));
    LOCKSTEP_RETURN_IF_ERROR(write_file_atomically(get_output_path(stage, rank), output));
  }
  return {};
}

Status run_benchmark(const SimulationOptions& options, uint32_t round_count) {
  MpiCommunicator communicator;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::unique_ptr<ScanSimulator> simulator, ScanSimulator::create(options));
  const TemporaryDirectory directory;
  const StandaloneStage stage{
      .parameters = encode_solver_parameters(
          {.round_count = round_count, .checkpoint_interval = 0, .allreduce_mode = AllreduceMode::kDense}),
      .inputs = make_simulated_inputs(*simulator, communicator.rank_count()),
      .directory = directory.path()};
  LOCKSTEP_RETURN_IF_ERROR(run_standalone_solver(stage, communicator));
  LOCKSTEP_RETURN_IF_ERROR(gather_outputs(stage, communicator));
  if (communicator.rank() != 0) return {};

  LOCKSTEP_ASSIGN_OR_RETURN(const SolverResult result,
                            read_standalone_result(stage, communicator.rank_count(), options.frame_count));
  LOCKSTEP_ASSIGN_OR_RETURN(const double image_error, compute_image_error(simulator->get_object(), result));
  if (round_count >= SolverParameters().round_count && image_error > kMaximumImageError) {
    return make_error(ErrorCode::kInternal, "image_error {} exceeds {}", image_error, kMaximumImageError);
  }
  const std::map<std::string, double>& seconds = result.phase_seconds;
  fmt::print("rounds {:.2f} s (frames of the mean rank {:.2f} s), error {:.5f}, image_error {:.4f}\n",
             seconds.at("compute") + seconds.at("collectives"), seconds.at("mean_node_frames"), result.error,
             image_error);
  return {};
}

}  // namespace
}  // namespace lockstep::ptycho

int main(int argument_count, char** arguments) {
  lockstep::ptycho::SimulationOptions options;
  uint32_t round_count = lockstep::ptycho::SolverParameters().round_count;
  CLI::App application("Times the solver's rounds on Open MPI");
  application.option_defaults()->always_capture_default();
  application.add_option("--seed", options.seed, "Determines the scan");
  application.add_option("--frames", options.frame_count, "The frame count");
  application.add_option("--frame-size", options.probe_size, "The side of a frame");
  application.add_option("--object-size", options.object_size, "The side of the image");
  application.add_option("--rounds", round_count, "With fewer than the default, image_error has no limit");
  CLI11_PARSE(application, argument_count, arguments);
  options.detector_shape = {options.probe_size, options.probe_size};
  MPI_Init(&argument_count, &arguments);
  const lockstep::Status status = lockstep::ptycho::run_benchmark(options, round_count);
  if (!status.ok()) {
    fmt::print(stderr, "{}\n", status.to_string());
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_Finalize();
}
