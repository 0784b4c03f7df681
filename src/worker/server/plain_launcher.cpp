#include "worker/server/library_front_ends.h"
#include "worker/server/process_setup.h"

namespace lockstep {
namespace {

class PlainLauncher final : public RankLauncher {
 public:
  explicit PlainLauncher(RankLaunch launch) : launch_(std::move(launch)), libraries_(launch_) {}

  Status create_processes() override {
    LOCKSTEP_RETURN_IF_ERROR(libraries_.prepare_launch());
    for (uint32_t local_rank = 0; local_rank < launch_.ranks.size(); ++local_rank) {
      LOCKSTEP_ASSIGN_OR_RETURN(FileDescriptor pmi_socket, libraries_.create_pmi_socket(local_rank));
      LOCKSTEP_RETURN_IF_ERROR(
          launch_.ranks[local_rank].process().fork_process(launch_.image, std::move(pmi_socket)));
    }
    launch_.on_launched();
    return {};
  }

  Status start_processes() override {
    const Environment node_environment =
        merge_environments(libraries_.make_node_environment(), libraries_.make_start_environment());
    for (uint32_t local_rank = 0; local_rank < launch_.ranks.size(); ++local_rank) {
      LOCKSTEP_RETURN_IF_ERROR(launch_.ranks[local_rank].process().execute_program(
          merge_environments(node_environment, libraries_.make_rank_environment(local_rank))));
    }
    return {};
  }

  Status check_successful_exit(uint32_t local_rank) const override {
    if (!libraries_.is_mpi_initialized(local_rank)) return {};
    return make_error(ErrorCode::kFailedPrecondition, "{} exited with status 0 without calling MPI_Finalize",
                      launch_.ranks[local_rank].process().name());
  }

  bool is_rendezvous_blocked(uint32_t running_rank_count) override {
    return libraries_.is_rendezvous_blocked(running_rank_count);
  }

 private:
  RankLaunch launch_;
  LibraryFrontEnds libraries_;
};

}  // namespace

std::unique_ptr<RankLauncher> create_plain_launcher(RankLaunch launch) {
  return std::make_unique<PlainLauncher>(std::move(launch));
}

}  // namespace lockstep
