// Times wire-up with each way for ranks to learn their peers' endpoints, on the cluster of LOCKSTEP_CLUSTER,
// whose workers must be able to read that file (journal/decisions/endpoint-exchange.md).
//
//   bench-endpoint-exchange node_table|wire_up|fence_all|coordinator RANK_COUNT REPEAT_COUNT

#include <algorithm>
#include <cstdlib>

#include "lockstep/collectives.h"
#include "lockstep/program.h"
#include "wire_up/wire_up_command.h"

namespace lockstep::ptycho {
namespace {

constexpr char kClusterVariable[] = "LOCKSTEP_CLUSTER";

std::string make_endpoint(uint32_t rank) { return fmt::format("{:032}", rank); }

/// Every rank gets every rank's endpoint from its worker, as MPICH does.
Status exchange_all_in_fence(Gang& gang) {
  LOCKSTEP_RETURN_IF_ERROR(gang.put(std::to_string(gang.rank()), make_endpoint(gang.rank())));
  LOCKSTEP_RETURN_IF_ERROR(gang.fence());
  for (uint32_t rank = 0; rank < gang.rank_count(); ++rank) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string endpoint, gang.get(std::to_string(rank)));
    LOCKSTEP_CHECK(endpoint == make_endpoint(rank));
  }
  return gang.communicator().barrier();
}

/// Every rank sends its endpoint to the coordinator and reads all of them from it, as in Spark's allGather.
/// The job's log is the coordinator's volatile store. The fence only prevents polling.
Status exchange_through_coordinator(Gang& gang) {
  fmt::print("{}\n", make_endpoint(gang.rank()));
  LOCKSTEP_RETURN_IF_ERROR(gang.fence());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  uint64_t cursor = 0;
  for (size_t endpoint_count = 0; endpoint_count < gang.rank_count();) {
    LOCKSTEP_ASSIGN_OR_RETURN(const LogPage page,
                              client->read_logs(gang.job_id(), cursor, std::chrono::seconds(10)));
    for (const LogChunk& chunk : page.chunks) endpoint_count += std::ranges::count(chunk.text, '\n');
    cursor = page.next_cursor;
  }
  return gang.communicator().barrier();
}

}  // namespace
}  // namespace lockstep::ptycho

int main(int argument_count, char** arguments) {
  using namespace lockstep::ptycho;
  lockstep::serve_functions(
      {.gang_functions = {{"node_table", [](lockstep::Gang& gang) { return gang.communicator().barrier(); }},
                          {kWireUpFunctionName, run_wire_up_rank},
                          {"fence_all", exchange_all_in_fence},
                          {"coordinator", exchange_through_coordinator}}});
  const char* cluster_file = std::getenv(kClusterVariable);
  if (argument_count != 4 || cluster_file == nullptr || std::atoi(arguments[3]) < 1) {
    fmt::print(stderr,
               "usage: LOCKSTEP_CLUSTER=FILE bench-endpoint-exchange FUNCTION RANK_COUNT REPEAT_COUNT\n");
    return EXIT_FAILURE;
  }
  const lockstep::Status status =
      run_wire_up_command({.rank_count = static_cast<uint32_t>(std::atoi(arguments[2])),
                           .repeat_count = static_cast<uint32_t>(std::atoi(arguments[3])),
                           .program = {.environment = {{kClusterVariable, cluster_file}}},
                           .function = arguments[1]});
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
