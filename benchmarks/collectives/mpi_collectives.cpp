// Usage: lockstep run --ranks N -- openmpi_collectives|mpich_collectives PLAN
#include <mpi.h>

#include <numeric>

#include "collectives/harness/harness.h"

namespace lockstep::collective_benchmark {
namespace {

struct Blocks {
  explicit Blocks(std::span<const uint64_t> sizes)
      : counts(sizes.begin(), sizes.end()), offsets(sizes.size()) {
    std::exclusive_scan(counts.begin(), counts.end(), offsets.begin(), 0);
  }

  std::vector<int> counts;
  std::vector<int> offsets;
};

class MpiBackend : public Backend {
 public:
  MpiBackend() {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count_);
  }

  uint32_t rank() const override { return rank_; }
  uint32_t rank_count() const override { return rank_count_; }

  Status run_collective(const Collective& collective) override {
    const int error = call_library(collective);
    return error == MPI_SUCCESS ? Status() : make_error(ErrorCode::kInternal, "MPI error {}", error);
  }

 private:
  int call_library(const Collective& collective) const {
    const void* input = collective.input.data();
    void* output = collective.output.data();
    const int input_count = collective.input.size() / sizeof(float);
    const int output_count = collective.output.size() / sizeof(float);
    const MPI_Op reduction = collective.reduction == Reduction::kMaximum ? MPI_MAX : MPI_SUM;
    const MPI_Comm world = MPI_COMM_WORLD;
    switch (collective.kind) {
      case CollectiveKind::kBarrier:
        return MPI_Barrier(world);
      case CollectiveKind::kAllreduce:
        return MPI_Allreduce(input, output, input_count, MPI_FLOAT, reduction, world);
      case CollectiveKind::kReduce:
        return MPI_Reduce(input, output, input_count, MPI_FLOAT, reduction, 0, world);
      case CollectiveKind::kReduceScatter:
        return MPI_Reduce_scatter_block(input, output, output_count, MPI_FLOAT, reduction, world);
      case CollectiveKind::kBroadcast:
        return MPI_Bcast(output, output_count, MPI_FLOAT, 0, world);
      case CollectiveKind::kAllgather:
        return MPI_Allgather(input, input_count, MPI_FLOAT, output, input_count, MPI_FLOAT, world);
      case CollectiveKind::kGather:
        return MPI_Gather(input, input_count, MPI_FLOAT, output, input_count, MPI_FLOAT, 0, world);
      case CollectiveKind::kScatter:
        return MPI_Scatter(input, output_count, MPI_FLOAT, output, output_count, MPI_FLOAT, 0, world);
      case CollectiveKind::kAllToAll:
        return MPI_Alltoall(input, input_count / rank_count_, MPI_FLOAT, output, input_count / rank_count_,
                            MPI_FLOAT, world);
      case CollectiveKind::kAllToAllV: {
        const Blocks sent(collective.input_counts);
        const Blocks received(collective.output_counts);
        return MPI_Alltoallv(input, sent.counts.data(), sent.offsets.data(), MPI_FLOAT, output,
                             received.counts.data(), received.offsets.data(), MPI_FLOAT, world);
      }
      default:
        return MPI_ERR_OP;
    }
  }

  int rank_ = 0;
  int rank_count_ = 0;
};

}  // namespace
}  // namespace lockstep::collective_benchmark

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  lockstep::collective_benchmark::MpiBackend backend;
  const int exit_status = run_peer(backend, std::span(arguments, argument_count));
  return exit_status == EXIT_SUCCESS ? MPI_Finalize() : MPI_Abort(MPI_COMM_WORLD, exit_status);
}
