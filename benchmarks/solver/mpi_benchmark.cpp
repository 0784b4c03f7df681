// Runs the solver's 300 rounds of the `small` scan on Open MPI, with dense allreduce and no checkpoints.
// Usage: mpirun -n RANKS solver_mpi_benchmark OUTPUT_DIRECTORY
#include "mpi_communicator.h"
#include "ptycho/simulation/image_error.h"
#include "ptycho/solver/records/parameters.h"
#include "ptycho_solver/support/simulated_input.h"
#include "ptycho_solver/support/standalone_gang.h"

namespace lockstep::ptycho {
namespace {

constexpr double kMaximumImageError = 0.06;

Status run_benchmark(std::span<char*> arguments) {
  if (arguments.size() != 2) return {ErrorCode::kInvalidArgument, "expected one argument: OUTPUT_DIRECTORY"};
  MpiCommunicator communicator;
  const SimulationOptions options{.detector_shape = {128, 128}};
  LOCKSTEP_ASSIGN_OR_RETURN(const std::unique_ptr<ScanSimulator> simulator, ScanSimulator::create(options));
  const StandaloneStage stage{.parameters = encode_solver_parameters(
                                  {.checkpoint_interval = 0, .allreduce_mode = AllreduceMode::kDense}),
                              .inputs = make_simulated_inputs(*simulator, communicator.rank_count()),
                              .directory = arguments[1]};
  LOCKSTEP_RETURN_IF_ERROR(run_standalone_solver(stage, communicator));
  MPI_Barrier(MPI_COMM_WORLD);
  if (communicator.rank() != 0) return {};

  LOCKSTEP_ASSIGN_OR_RETURN(const SolverResult result,
                            read_standalone_result(stage, communicator.rank_count(), options.frame_count));
  LOCKSTEP_ASSIGN_OR_RETURN(const double image_error, compute_image_error(simulator->get_object(), result));
  if (image_error > kMaximumImageError) {
    return make_error(ErrorCode::kInternal, "image_error {} exceeds {}", image_error, kMaximumImageError);
  }
  const double compute_seconds = result.phase_seconds.at("compute");
  const double collective_seconds = result.phase_seconds.at("collectives");
  fmt::print("rounds {:.2f} s (compute {:.2f} s, collectives {:.2f} s), error {:.5f}, image_error {:.4f}\n",
             compute_seconds + collective_seconds, compute_seconds, collective_seconds, result.error,
             image_error);
  return {};
}

}  // namespace
}  // namespace lockstep::ptycho

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  const lockstep::Status status = lockstep::ptycho::run_benchmark(std::span(arguments, argument_count));
  if (!status.ok()) {
    fmt::print(stderr, "{}\n", status.to_string());
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  MPI_Finalize();
}
