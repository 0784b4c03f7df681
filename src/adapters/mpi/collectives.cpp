#include "adapters/mpi/collectives.h"

#include <algorithm>
#include <climits>
#include <cstring>
#include <memory>

#include "adapters/mpi/session.h"

namespace lockstep::mpi {
namespace {

/// What the ranks of a served call have in common.
struct Call {
  Handle communicator = 0;
  LockstepGroup* group = nullptr;
  int rank = 0;
  int rank_count = 0;
  size_t block_size_bytes = 0;
};

/// Returns 0 for an invalid argument, which the library then reports.
uint64_t get_size_bytes(const Buffer& buffer) {
  int64_t type_size_bytes = 0;
  if (buffer.count <= 0 || LOCKSTEP_CALL_MPI(PMPI_Type_size_x, buffer.type, &type_size_bytes) != kSuccess)
    return 0;
  return buffer.count * type_size_bytes;
}

std::optional<Call> select_call(LockstepCollectiveKind kind, const Buffer& block, int root,
                                Handle communicator) {
  Session& session = Session::get();
  // The root of an intercommunicator is negative, and its other arguments may be invalid.
  if (!session.is_serving() || root < 0) return std::nullopt;
  Call call{.communicator = communicator, .block_size_bytes = get_size_bytes(block)};
  if (call.block_size_bytes == 0 || !session.is_faster(kind, call.block_size_bytes) ||
      LOCKSTEP_CALL_MPI(PMPI_Comm_size, communicator, &call.rank_count) != kSuccess || call.rank_count == 1 ||
      root >= call.rank_count)
    return std::nullopt;
  // MPI_Pack counts bytes in an int.
  if (kind >= LOCKSTEP_BROADCAST && call.block_size_bytes > INT_MAX) return std::nullopt;
  LOCKSTEP_CALL_MPI(PMPI_Comm_rank, communicator, &call.rank);
  call.group = session.find_group(communicator);
  return call.group != nullptr ? std::optional(call) : std::nullopt;
}

/// The bytes of consecutive blocks of a Buffer: the buffer itself if possible, and otherwise a packed copy.
class PackedBlocks {
 public:
  PackedBlocks(const Call& call, const Buffer& buffer, int block_count, bool needs_copy = false)
      : call_(call), buffer_(buffer), block_count_(block_count), is_contiguous_(is_contiguous(buffer.type)) {
    if (needs_copy || !is_contiguous_) copy_ = std::make_unique_for_overwrite<char[]>(get_total_size_bytes());
    intptr_t lower_bound = 0;
    LOCKSTEP_CALL_MPI(PMPI_Type_get_extent, buffer.type, &lower_bound, &extent_bytes_);
  }

  char* get_data() const { return copy_ ? copy_.get() : get_block_address(0); }
  size_t get_total_size_bytes() const { return call_.block_size_bytes * block_count_; }
  char* get_block_address(int index) const {
    return const_cast<char*>(static_cast<const char*>(buffer_.address)) +
           index * buffer_.count * extent_bytes_;
  }

  void pack_blocks() const {
    if (copy_ && is_contiguous_) std::memcpy(copy_.get(), buffer_.address, get_total_size_bytes());
    for (int index = 0, offset = 0; !is_contiguous_ && index < block_count_; ++index, offset = 0) {
      LOCKSTEP_CALL_MPI(PMPI_Pack, get_block_address(index), static_cast<int>(buffer_.count), buffer_.type,
                        &copy_[index * call_.block_size_bytes], static_cast<int>(call_.block_size_bytes),
                        &offset, call_.communicator);
    }
  }

  void unpack_blocks() const {
    if (copy_ && is_contiguous_) std::memcpy(get_block_address(0), copy_.get(), get_total_size_bytes());
    for (int index = 0, offset = 0; !is_contiguous_ && index < block_count_; ++index, offset = 0) {
      LOCKSTEP_CALL_MPI(PMPI_Unpack, &copy_[index * call_.block_size_bytes],
                        static_cast<int>(call_.block_size_bytes), &offset, get_block_address(index),
                        static_cast<int>(buffer_.count), buffer_.type, call_.communicator);
    }
  }

 private:
  const Call& call_;
  Buffer buffer_;
  int block_count_;
  bool is_contiguous_;
  intptr_t extent_bytes_ = 0;
  std::unique_ptr<char[]> copy_;
};

void run_call(const Call& call, LockstepCollective collective, const PackedBlocks* input,
              const PackedBlocks* output) {
  if (input != nullptr) {
    input->pack_blocks();
    collective.input = input->get_data();
    collective.input_size_bytes = input->get_total_size_bytes();
  }
  if (output != nullptr) {
    collective.output = output->get_data();
    collective.output_size_bytes = output->get_total_size_bytes();
  }
  Session::get().run_collective(call.group, collective);
  if (output != nullptr) output->unpack_blocks();
}

bool is_misaligned(const void* address, const Call& call, int64_t count) {
  return reinterpret_cast<uintptr_t>(address) % std::min(call.block_size_bytes / count, sizeof(double)) != 0;
}

}  // namespace

bool try_reduction(LockstepCollectiveKind kind, const void* input, const Buffer& output, Handle operation,
                   int root, Handle communicator) {
  const Constants& constants = Session::get().constants();
  const std::optional<LockstepReduction> reduction = constants.find_reduction(operation);
  const std::optional<Call> call = reduction ? select_call(kind, output, root, communicator) : std::nullopt;
  const std::optional<LockstepDataType> type = call ? find_data_type(output.type, *reduction) : std::nullopt;
  if (!type) return false;
  const bool is_scattered = kind == LOCKSTEP_REDUCE_SCATTER;
  const bool is_in_place = input == constants.in_place;
  const Buffer source{is_in_place ? output.address : input, output.count, output.type};
  const PackedBlocks terms(
      *call, source, is_scattered ? call->rank_count : 1,
      (is_in_place && is_scattered) || is_misaligned(source.address, *call, output.count));
  std::optional<PackedBlocks> result;
  if (kind != LOCKSTEP_REDUCE || call->rank == root)
    result.emplace(*call, output, 1, is_misaligned(output.address, *call, output.count));
  run_call(*call, {.kind = kind, .type = *type, .reduction = *reduction, .root = static_cast<uint32_t>(root)},
           &terms, result ? &*result : nullptr);
  return true;
}

bool try_broadcast(const Buffer& buffer, int root, Handle communicator) {
  const std::optional<Call> call = select_call(LOCKSTEP_BROADCAST, buffer, root, communicator);
  if (!call) return false;
  const PackedBlocks values(*call, buffer, 1);
  if (call->rank == root) values.pack_blocks();
  Session::get().run_collective(call->group, {.kind = LOCKSTEP_BROADCAST,
                                              .output = values.get_data(),
                                              .output_size_bytes = call->block_size_bytes,
                                              .root = static_cast<uint32_t>(root)});
  if (call->rank != root) values.unpack_blocks();
  return true;
}

bool try_allgather(const Buffer& input, const Buffer& output, Handle communicator) {
  const std::optional<Call> call = select_call(LOCKSTEP_ALLGATHER, output, /*root=*/0, communicator);
  if (!call) return false;
  const PackedBlocks received(*call, output, call->rank_count);
  const bool is_in_place = input.address == Session::get().constants().in_place;
  const Buffer own{received.get_block_address(call->rank), output.count, output.type};
  const PackedBlocks sent(*call, is_in_place ? own : input, 1, is_in_place);
  run_call(*call, {.kind = LOCKSTEP_ALLGATHER}, &sent, &received);
  return true;
}

}  // namespace lockstep::mpi
