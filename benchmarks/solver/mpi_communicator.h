// The collectives that the solver's dense mode uses, on MPI_COMM_WORLD.
#pragma once

#include <mpi.h>

#include "lockstep/collectives.h"
#include "mpi_node_transport.h"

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
    MPI_Comm host_ranks = MPI_COMM_NULL;
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &host_ranks);
    MPI_Comm_size(host_ranks, &host_rank_count_);
    MPI_Comm_free(&host_ranks);
  }

  uint32_t rank() const override { return rank_; }
  uint32_t rank_count() const override { return node_count(); }
  uint32_t node_index() const override { return rank_; }
  uint32_t local_rank() const override { return 0; }
  uint32_t host_rank_count() const override { return host_rank_count_; }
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
  Result<std::unique_ptr<Communicator>> split(std::optional<int64_t>, int64_t) override {
    return reject_operation();
  }
  Result<std::unique_ptr<Communicator>> create_group(std::span<const uint32_t>) override {
    return reject_operation();
  }
  Status node_barrier() override { return {}; }
  Status set_tuning(const CollectiveTuning&) override { return {}; }

  void set_stall_timeout(Duration) override {}
  void set_background_progress(bool) override {}
  void advance_requests() override {}
  void record_span(std::string_view, TimePoint, TimePoint) override {}
  Status run_on_first_ranks(uint32_t, const std::function<Status()>& body,
                            const std::function<void()>&) override {
    return body();
  }
  Result<std::unique_ptr<NodeTransport>> open_node_transport(Granularity) override {
    return std::unique_ptr<NodeTransport>(
        new MpiNodeTransport(transport_count_++, host_rank_count() == rank_count()));
  }

  Status run(const Collective& collective) override { return start(collective).wait(); }

  // Open MPI's nonblocking collectives neither progress in the background nor use its tuned algorithms, so
  // only sends and receives are asynchronous.
  Request start(const Collective& collective) override {
    const void* input = collective.input.data();
    void* output = collective.output.data();
    const auto input_size_bytes = static_cast<int>(collective.input.size());
    const auto output_size_bytes = static_cast<int>(collective.output.size());
    const auto peer = static_cast<int>(collective.peer);
    const auto tag = static_cast<int>(collective.tag);
    auto completion = std::make_unique<MpiCompletion>();
    switch (collective.kind) {
      case CollectiveKind::kBroadcast:
        MPI_Bcast(output, output_size_bytes, MPI_BYTE, static_cast<int>(collective.root), MPI_COMM_WORLD);
        break;
      case CollectiveKind::kAllreduce:
        MPI_Allreduce(input == output ? MPI_IN_PLACE : input, output,
                      output_size_bytes / static_cast<int>(get_element_size(collective.type)),
                      get_mpi_type(collective.type), get_mpi_operation(collective.reduction), MPI_COMM_WORLD);
        break;
      case CollectiveKind::kSend:
        MPI_Isend(input, input_size_bytes, MPI_BYTE, peer, tag, MPI_COMM_WORLD, &completion->request);
        break;
      case CollectiveKind::kReceive:
        MPI_Irecv(output, output_size_bytes, MPI_BYTE, peer, tag, MPI_COMM_WORLD, &completion->request);
        break;
      default:
        return reject_operation();
    }
    return Request(std::move(completion));
  }
  Request start_node_allreduce(MutableByteSpan values, DataType type, Reduction reduction) override {
    return run({CollectiveKind::kAllreduce, values, values, type, reduction});
  }
  Request start_node_reduce(MutableByteSpan values, DataType type, Reduction reduction) override {
    return start_node_allreduce(values, type, reduction);
  }

  Result<RegionPlanId> plan_region_allreduce(std::span<const RegionDeclaration>) override {
    return reject_operation();
  }
  Request start_region_allreduce(RegionPlanId, size_t) override { return reject_operation(); }
  Request start_incremental_region_allreduce(RegionPlanId, size_t) override { return reject_operation(); }
  Status finish_region_tiles(RegionPlanId, size_t, size_t, const Rectangle&) override {
    return reject_operation();
  }

 private:
  struct MpiCompletion final : Request::Completion {
    Status wait() override {
      MPI_Wait(&request, MPI_STATUS_IGNORE);
      return {};
    }
    bool is_complete() override {
      int has_ended = 0;
      MPI_Test(&request, &has_ended, MPI_STATUS_IGNORE);
      return has_ended != 0;
    }

    MPI_Request request = MPI_REQUEST_NULL;
  };

  static Status reject_operation() {
    return {ErrorCode::kInvalidArgument, "MpiCommunicator has only broadcast, allreduce, send and receive"};
  }

  static MPI_Datatype get_mpi_type(DataType type) {
    const MPI_Datatype types[] = {MPI_UINT8_T, MPI_INT32_T,         MPI_UINT32_T,
                                  MPI_INT64_T, MPI_UINT64_T,        MPI_FLOAT,
                                  MPI_DOUBLE,  MPI_C_FLOAT_COMPLEX, MPI_C_DOUBLE_COMPLEX};
    return types[static_cast<size_t>(type)];
  }

  static MPI_Op get_mpi_operation(Reduction reduction) {
    const MPI_Op operations[] = {MPI_SUM, MPI_PROD, MPI_MIN, MPI_MAX};
    return operations[static_cast<size_t>(reduction)];
  }

  int rank_ = 0;
  int transport_count_ = 0;
  int host_rank_count_ = 0;
  std::vector<uint32_t> node_rank_counts_;
};

}  // namespace lockstep
