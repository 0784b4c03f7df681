// The parts of a benchmark's report that say what was run.
#pragma once

#include "ptycho/command/report.h"
#include "scan/program/benchmark_command.h"

namespace lockstep::ptycho {

Report make_parameter_report(const BenchmarkOptions& options, const Workload& workload);
Report make_attempt_report(std::span<const AttemptMeasurement> attempts);

}  // namespace lockstep::ptycho
