#include "collectives/operation.h"

namespace lockstep::collectives {
namespace {

using enum CollectiveKind;

bool is_one_of(CollectiveKind kind, auto... candidates) { return ((kind == candidates) || ...); }

Status check_size(std::string_view name, ByteSpan buffer, size_t expected_size_bytes) {
  if (buffer.size() == expected_size_bytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} has {} bytes, expected {}", name, buffer.size(),
                    expected_size_bytes);
}

Status check_elements(std::string_view name, ByteSpan buffer, DataType type) {
  const size_t element_size = get_element_size(type);
  const size_t alignment =
      type == DataType::kComplex64 || type == DataType::kComplex128 ? element_size / 2 : element_size;
  if ((buffer.size() & (element_size - 1)) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has {} bytes, which is not a multiple of the element size {}", name, buffer.size(),
                      element_size);
  }
  if (buffer.empty() || (reinterpret_cast<uintptr_t>(buffer.data()) & (alignment - 1)) == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is not aligned to {} bytes", name, alignment);
}

/// Returns the kind with equal blocks whose algorithms also run `kind`.
CollectiveKind get_algorithm_kind(CollectiveKind kind) {
  if (kind == kGatherV) return kGather;
  if (kind == kScatterV) return kScatter;
  return kind == kReduceScatterV ? kReduceScatter : kind;
}

/// `buffer` is absent on a rank that does not have the blocks.
Result<std::vector<size_t>> compute_offsets(std::string_view name, std::span<const uint64_t> counts,
                                            std::optional<ByteSpan> buffer, DataType type,
                                            uint32_t rank_count) {
  if (counts.size() != rank_count) {
    return make_error(ErrorCode::kInvalidArgument, "{}_counts has {} entries, expected rank_count {}", name,
                      counts.size(), rank_count);
  }
  const size_t size_bytes = buffer ? buffer->size() : kNodeMemorySizeBytes;
  std::vector<size_t> offsets(rank_count + 1);
  for (uint32_t rank = 0; rank < rank_count; ++rank) {
    if (counts[rank] > size_bytes) {
      return make_error(ErrorCode::kInvalidArgument, "{0}_counts[{1}] is {2}, but {0} has only {3} bytes",
                        name, rank, counts[rank], size_bytes);
    }
    offsets[rank + 1] = offsets[rank] + counts[rank] * get_element_size(type);
  }
  if (buffer) LOCKSTEP_RETURN_IF_ERROR(check_size(name, *buffer, offsets.back()));
  return offsets;
}

Status select_buffers(const Collective& collective, bool is_root, Operation& operation) {
  const CollectiveKind kind = operation.kind;
  if (!is_one_of(kind, kBroadcast, kReceive) && (kind != kScatter || is_root))
    operation.input = collective.input;
  if (kind != kSend && (!is_one_of(kind, kReduce, kGather) || is_root)) operation.output = collective.output;
  const ByteSpan input = operation.input;
  const ByteSpan output = operation.output;
  LOCKSTEP_RETURN_IF_ERROR(check_elements("input", input, collective.type));
  LOCKSTEP_RETURN_IF_ERROR(check_elements("output", output, collective.type));
  const bool is_in_place = is_one_of(kind, kAllreduce, kReduce) && input.data() == output.data();
  if (!is_in_place && !input.empty() && !output.empty() && input.data() < output.data() + output.size() &&
      output.data() < input.data() + input.size()) {
    return make_error(ErrorCode::kInvalidArgument, "input and output overlap");
  }
  if (kind == kBroadcast && is_root) operation.input = output;
  return {};
}

Status divide_into_blocks(const Collective& collective, uint32_t rank_count, uint32_t rank,
                          Operation& operation) {
  const ByteSpan input = operation.input;
  const ByteSpan output = operation.output;
  const bool is_root = rank == collective.root;
  operation.block_size_bytes = is_one_of(collective.kind, kReduceScatter, kBroadcast, kScatter, kReceive)
                                   ? output.size()
                                   : input.size();
  switch (collective.kind) {
    case kAllreduce:
      return check_size("output", output, input.size());
    case kReduce:
      return check_size("output", output, is_root ? input.size() : 0);
    case kReduceScatter:
      return check_size("input", input, output.size() * rank_count);
    case kAllgather:
      return check_size("output", output, input.size() * rank_count);
    case kGather:
      return check_size("output", output, is_root ? input.size() * rank_count : 0);
    case kScatter:
      return check_size("input", input, is_root ? output.size() * rank_count : 0);
    case kAllToAll:
      operation.block_size_bytes = input.size() / rank_count;
      if (input.size() % (rank_count * get_element_size(collective.type)) != 0) {
        return make_error(ErrorCode::kInvalidArgument,
                          "input has {} elements, which is not a multiple of rank_count {}",
                          input.size() / get_element_size(collective.type), rank_count);
      }
      return check_size("output", output, input.size());
    case kAllgatherV:
    case kAllToAllV: {
      operation.block_size_bytes = 0;
      LOCKSTEP_ASSIGN_OR_RETURN(
          operation.output_offsets,
          compute_offsets("output", collective.output_counts, output, collective.type, rank_count));
      if (collective.kind == kAllgatherV)
        return check_size("input", input, operation.get_output_block(rank).size());
      LOCKSTEP_ASSIGN_OR_RETURN(operation.input_offsets, compute_offsets("input", collective.input_counts,
                                                                         input, collective.type, rank_count));
      return {};
    }
    case kGatherV:
    case kScatterV:
    case kReduceScatterV: {
      const bool is_gather = collective.kind == kGatherV;
      const bool has_blocks = is_root || collective.kind == kReduceScatterV;
      operation.block_size_bytes = 0;
      LOCKSTEP_ASSIGN_OR_RETURN(
          const std::vector<size_t> offsets,
          compute_offsets(is_gather ? "output" : "input",
                          is_gather ? collective.output_counts : collective.input_counts,
                          has_blocks ? std::optional(is_gather ? output : input) : std::nullopt,
                          collective.type, rank_count));
      operation.input_offsets = operation.output_offsets = offsets;
      return check_size(is_gather ? "input" : "output", is_gather ? input : output,
                        offsets[rank + 1] - offsets[rank]);
    }
    default:
      return {};
  }
}

}  // namespace

Status prepare_operation(const Collective& collective, const Topology& topology, Operation& operation) {
  const CollectiveKind kind = get_algorithm_kind(collective.kind);
  if (kind == kBarrier) return {};
  if (kind > kReceive || static_cast<size_t>(collective.type) >= kDataTypeCount) {
    return make_error(ErrorCode::kInvalidArgument, "kind {} or type {} is not defined",
                      static_cast<int>(kind), static_cast<int>(collective.type));
  }
  operation.kind = kind;
  operation.tag = collective.tag;
  OperationArguments& arguments = operation.record.arguments;
  arguments = {static_cast<OperationKind>(collective.kind), static_cast<uint8_t>(collective.type)};
  const bool has_peer = is_one_of(kind, kSend, kReceive);
  // A collective has no untyped form, so its bytes and uint8 are one type.
  if (collective.type == DataType::kByte &&
      (has_peer || collective.type_digest != get_type_digest<uint8_t>()))
    arguments.type_digest = collective.type_digest;
  if (is_one_of(kind, kReduce, kBroadcast, kGather, kScatter)) arguments.root = collective.root;
  operation.root = has_peer ? collective.peer : arguments.root;
  if (operation.root >= topology.rank_count) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} is not below rank_count {}",
                      has_peer ? "peer" : "root", operation.root, topology.rank_count);
  }
  LOCKSTEP_RETURN_IF_ERROR(select_buffers(collective, topology.rank == collective.root, operation));
  LOCKSTEP_RETURN_IF_ERROR(divide_into_blocks(collective, topology.rank_count, topology.rank, operation));
  arguments.count = operation.block_size_bytes / get_element_size(collective.type);
  if (kind != kAllToAllV) {
    for (const size_t offset : operation.output_offsets)
      arguments.count = extend_hash(arguments.count, offset);
  }
  if (!is_one_of(kind, kAllreduce, kReduce, kReduceScatter)) return {};
  arguments.reduction = static_cast<uint8_t>(collective.reduction);
  operation.kernel = find_reduction_kernel(collective.type, collective.reduction);
  if (operation.kernel) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}: the reduction is not defined for the type",
                    describe_arguments(arguments));
}

}  // namespace lockstep::collectives
