// The fixture of the tests that run the solver on threads.
#pragma once

#include <gtest/gtest.h>

#include <numeric>

#include "ptycho_solver/support/simulated_input.h"
#include "ptycho_solver/support/standalone_gang.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"
#include "thread_gang/thread_gang.h"

namespace lockstep::ptycho {

using Placement = std::vector<uint32_t>;

inline constexpr UpdateSchedule kSynchronousSchedule{.mode = UpdateMode::kSynchronous, .probe_interval = 1};

inline bool are_identical(const SolverResult& left, const SolverResult& right) {
  const auto get_fields = [](const SolverResult& result) {
    return std::tie(result.object, result.probe, result.positions, result.frame_indices, result.error,
                    result.error_history, result.frame_accounting.duplicate_count,
                    result.frame_accounting.rejected_indices);
  };
  return get_fields(left) == get_fields(right);
}

struct Variant {
  std::string name;
  uint32_t frame_size = 32;
  SolverParameters parameters;
  bool has_probe = true;

  friend std::ostream& operator<<(std::ostream& stream, const Variant& variant) {
    return stream << variant.name;
  }
};

class SolverFixture : public testing::Test {
 protected:
  void simulate_scan(uint64_t frame_count, uint32_t frame_size, uint32_t object_size) {
    simulator_ = ScanSimulator::create({.frame_count = frame_count,
                                        .detector_shape = {frame_size, frame_size},
                                        .probe_size = frame_size,
                                        .object_size = object_size,
                                        .defect_fraction = 0.02})
                     .value();
    stage_.inputs = make_simulated_inputs(*simulator_, 8);
  }

  Result<SolverResult> run_gang(const Placement& placement, const SolverParameters& parameters) {
    stage_.parameters = encode_solver_parameters(parameters);
    LOCKSTEP_RETURN_IF_ERROR(run_thread_gang(
        placement, [&](Communicator& communicator) { return run_standalone_solver(stage_, communicator); }));
    return read_standalone_result(stage_, std::reduce(placement.begin(), placement.end()), 0);
  }

  TemporaryDirectory directory_;
  StandaloneStage stage_{.inputs = {{std::vector<std::vector<std::string>>(1)}},
                         .directory = directory_.path()};
  std::unique_ptr<ScanSimulator> simulator_;
};

}  // namespace lockstep::ptycho
