#include "collectives/node_calls.h"

namespace lockstep::collectives {
namespace {

size_t get_slot_index(uint64_t call_index) { return call_index % kMaximumConcurrentOperationCount; }

}  // namespace

Status NodeCalls::check_capacity() const {
  if (!is_slot_used_[get_slot_index(started_count_)]) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "{} node and region allreduces have been started since the oldest one that has not been waited for",
      kMaximumConcurrentOperationCount);
}

uint64_t NodeCalls::start_call(const OperationRecord& record, uint64_t buffer_offset) {
  const uint64_t index = started_count_++;
  is_slot_used_[get_slot_index(index)] = true;
  RankControl& control = get_control(context_.topology.local_rank);
  control.calls[get_slot_index(index)] = {record, buffer_offset};
  control.started_call_count.store(started_count_);
  if (context_.topology.local_rank != 0 && have_all_started(index, rank_count_)) context_.waker.wake_rank(0);
  return index;
}

bool NodeCalls::have_all_started(uint64_t index, uint32_t rank_count) const {
  for (uint32_t local_rank = 0; local_rank < rank_count; ++local_rank) {
    if (get_control(local_rank).started_call_count <= index) return false;
  }
  return true;
}

Task NodeCalls::wait_for_ranks(uint64_t index, uint32_t rank_count) {
  const Topology& topology = context_.topology;
  Executor& executor = context_.executor;
  co_await executor.wait_until([this, index, rank_count] { return have_all_started(index, rank_count); });
  const NodeCall& own = get_control(topology.local_rank).calls[get_slot_index(index)];
  for (uint32_t local_rank = 0; local_rank < rank_count; ++local_rank) {
    const NodeCall& other = get_control(local_rank).calls[get_slot_index(index)];
    const uint32_t other_rank = topology.get_first_local_rank() + local_rank;
    if (other.record.hash != own.record.hash) {
      co_await executor.report_error(make_mismatch_error(topology.get_gang_rank(topology.rank), own.record,
                                                         topology.get_gang_rank(other_rank), other.record));
    }
    if (other.buffer_offset == own.buffer_offset) continue;
    const Status error =
        ((other.buffer_offset ^ own.buffer_offset) & kIncrementalCallFlag) != 0
            ? make_error(ErrorCode::kInvalidArgument,
                         "only one of rank {} and rank {} started an incremental {}", topology.rank,
                         other_rank, describe_arguments(own.record.arguments))
            : make_error(ErrorCode::kInvalidArgument,
                         "rank {} and rank {} passed different memory to {}, expected one node buffer",
                         topology.rank, other_rank, describe_arguments(own.record.arguments));
    co_await executor.report_error(error);
  }
}

void NodeCalls::complete_call(uint64_t index) {
  context_.memory->get_node_control().completed_calls[get_slot_index(index)] = index + 1;
  context_.waker.wake_ranks([&](uint32_t local_rank) {
    return local_rank != context_.topology.local_rank &&
           get_control(local_rank).awaited_call_count == index + 1;
  });
}

void NodeCalls::begin_wait(uint64_t index) {
  get_control(context_.topology.local_rank).awaited_call_count = index + 1;
  is_slot_used_[get_slot_index(index)] = false;
}

bool NodeCalls::is_complete(uint64_t index) const {
  return context_.memory->get_node_control().completed_calls[get_slot_index(index)] > index;
}

Task allocate_for_node(Context& context, StepBarrier& barrier, size_t size_bytes,
                       Result<SharedBuffer>& result) {
  const Topology& topology = context.topology;
  NodeMemory& memory = *context.memory;
  uint64_t& offset = memory.get_node_control().node_buffer_offset;
  memory.get_rank_control(topology.local_rank).requested_size_bytes = size_bytes;
  if (topology.local_rank == 0) {
    result = memory.allocate_node_buffer(size_bytes);
    offset = result.ok() ? memory.get_offset(result->bytes().data()) : 0;
  }
  co_await barrier.synchronize();
  for (uint32_t local_rank = 0; local_rank < topology.local_rank_count; ++local_rank) {
    const uint64_t other_size_bytes = memory.get_rank_control(local_rank).requested_size_bytes;
    if (other_size_bytes == size_bytes) continue;
    const Status error =
        make_error(ErrorCode::kInvalidArgument,
                   "allocate_node_buffer: rank {} passed size_bytes {}, but rank {} passed {}", topology.rank,
                   size_bytes, topology.get_first_local_rank() + local_rank, other_size_bytes);
    co_await context.executor.report_error(error);
  }
  if (topology.local_rank != 0 && size_bytes > 0) {
    if (std::optional<SharedBuffer> buffer = memory.retain_buffer(ByteSpan(memory.get_address(offset), 1))) {
      result = *std::move(buffer);
    } else {
      result = make_error(ErrorCode::kResourceExhausted, "cannot allocate a node buffer with size_bytes {}",
                          size_bytes);
    }
  }
  // The first rank's reference must last until the others have theirs.
  co_await barrier.synchronize();
}

}  // namespace lockstep::collectives
