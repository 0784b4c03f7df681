// The collectives that the solver's dense mode uses, on MPI_COMM_WORLD.
#pragma once

#include <mpi.h>

#include "lockstep/collectives.h"

namespace lockstep {

/// As in an ordinary MPI program, each rank has its own copy of the state: it counts as one node. MPI's
/// default error handler ends the program if a call fails.
class MpiCommunicator final : public Communicator {
 public:
  MpiCommunicator() {
    int rank_count = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    node_rank_counts_.assign(rank_count, 1);
  }

  uint32_t rank() const override { return rank_; }
  uint32_t rank_count() const override { return node_count(); }
  uint32_t node_index() const override { return rank_; }
  uint32_t local_rank() const override { return 0; }
  uint32_t host_rank_count() const override { return rank_count(); }
  std::span<const uint32_t> node_rank_counts() const override { return node_rank_counts_; }

  Result<SharedBuffer> allocate_buffer(size_t size_bytes) override {
    struct alignas(4096) Page {
      std::byte bytes[4096];
    };
    const auto pages = std::make_shared<std::vector<Page>>(size_bytes / sizeof(Page) + 1);
    return SharedBuffer({pages, pages->front().bytes}, size_bytes);
  }
  Result<SharedBuffer> allocate_node_buffer(size_t size_bytes) override {
    return allocate_buffer(size_bytes);
  }
  Status node_barrier() override { return {}; }
  Status set_tuning(const CollectiveTuning&) override { return {}; }

  void set_stall_timeout(Duration) override {}
  void set_background_progress(bool) override {}
  void advance_requests() override {}
  void record_span(std::string_view, TimePoint, TimePoint) override {}
  Status run_on_first_ranks(uint32_t, const std::function<Status()>& body) override { return body(); }

  Status run(const Collective& collective) override {
    const MutableByteSpan values = collective.output;
    if (collective.kind == CollectiveKind::kBroadcast) {
      MPI_Bcast(values.data(), static_cast<int>(values.size()), MPI_BYTE, static_cast<int>(collective.root),
                MPI_COMM_WORLD);
      return {};
    }
    if (collective.kind == CollectiveKind::kAllreduce && collective.input.data() == values.data()) {
      return reduce_in_place(values, collective.type, collective.reduction);
    }
    return reject_operation();
  }

  // Open MPI's nonblocking collectives neither progress in the background nor use its tuned algorithms.
  Request start(const Collective& collective) override { return run(collective); }
  Request start_node_allreduce(MutableByteSpan values, DataType type, Reduction reduction) override {
    return reduce_in_place(values, type, reduction);
  }
  Request start_node_reduce(MutableByteSpan values, DataType type, Reduction reduction) override {
    return reduce_in_place(values, type, reduction);
  }

  Result<RegionPlanId> plan_region_allreduce(std::span<const RegionDeclaration>) override {
    return reject_operation();
  }
  Request start_region_allreduce(RegionPlanId, size_t) override { return reject_operation(); }

 private:
  static Status reject_operation() {
    return {ErrorCode::kInvalidArgument, "MpiCommunicator has only broadcast, and sum and maximum in place"};
  }

  static Status reduce_in_place(MutableByteSpan values, DataType type, Reduction reduction) {
    MPI_Datatype mpi_type = MPI_DATATYPE_NULL;
    if (type == DataType::kInt32) mpi_type = MPI_INT32_T;
    if (type == DataType::kInt64) mpi_type = MPI_INT64_T;
    if (type == get_data_type<double>()) mpi_type = MPI_DOUBLE;
    if (mpi_type == MPI_DATATYPE_NULL || (reduction != Reduction::kSum && reduction != Reduction::kMaximum)) {
      return reject_operation();
    }
    MPI_Allreduce(MPI_IN_PLACE, values.data(), static_cast<int>(values.size() / get_element_size(type)),
                  mpi_type, reduction == Reduction::kSum ? MPI_SUM : MPI_MAX, MPI_COMM_WORLD);
    return {};
  }

  int rank_ = 0;
  std::vector<uint32_t> node_rank_counts_;
};

}  // namespace lockstep
