// The parts of a benchmark's report that say what was run.
#pragma once

#include "ptycho/command/report.h"
#include "scan/program/benchmark_command.h"

namespace lockstep::ptycho {

Report make_parameter_report(const BenchmarkOptions& options, const Workload& workload);
Report make_attempt_report(std::span<const AttemptMeasurement> attempts);
/// Returns the update schedule that the solver used, which depends on the model that it selected.
Report make_schedule_report(const SolverParameters& parameters, const SolverResult& solution);

}  // namespace lockstep::ptycho
