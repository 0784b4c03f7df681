// Usage: lockstep-fault-workload [JOB_ID]. Runs a new job, or reads the results of JOB_ID again.
#include <pthread.h>

#include "faults/workload/history.h"
#include "faults/workload/parameters.h"
#include "faults/workload/workload.h"
#include "lockstep/program.h"

int main(int argument_count, char** arguments) {
  using namespace lockstep;
  using namespace lockstep::faults;
  // This process is a node's template, and its ranks do not exist yet.
  if (std::getenv(kGangVariable) != nullptr) {
    History("gang", 0, 0).enter_phase("launch");
    // The parent's handler runs before the template reports its ranks, and thus before the start fence.
    static const History kTemplateHistory("gang", 0, std::stoul(std::getenv("LOCKSTEP_ATTEMPT_NUMBER")));
    const auto record_fork = [] { kTemplateHistory.record_event("rank_forked"); };
    LOCKSTEP_CHECK(::pthread_atfork(nullptr, record_fork, nullptr) == 0);
  }
  serve_functions({.task_functions = {{"route", route_records},
                                      {"tag", tag_records},
                                      {"sum", sum_records},
                                      {"copy", copy_records}},
                   .gang_functions = {{"gang", run_rounds}}});
  const Status status = argument_count > 1 ? read_results({std::stoull(arguments[1])}) : run_job();
  if (!status.ok()) fmt::print(stderr, "{}\n", status.to_string());
  return status.ok() ? 0 : 1;
}
