// The program that runs the stages of a reconstruction job on the workers.
#include "lockstep/program.h"
#include "ptycho/solver/solver.h"
#include "ptycho/stages/beam_stages.h"
#include "ptycho/stages/filter_stage.h"
#include "ptycho/stages/wire_up_function.h"

int main() {
  using namespace lockstep::ptycho;
  lockstep::serve_functions(
      {.task_functions = {{kMeasureBeamFunctionName, run_measure_beam_task},
                          {kLocateBeamFunctionName, run_locate_beam_task},
                          {kFilterFunctionName, run_filter_task},
                          {kPositionsFunctionName, run_positions_task}},
       .gang_functions = {{kSolverFunctionName, run_solver}, {kWireUpFunctionName, run_wire_up_rank}}});
  fmt::print(stderr, "{} is started by Lockstep's workers; use `lockstep reconstruct`\n", kSolverProgramName);
  return EXIT_FAILURE;
}
