// The validation of a collective's arguments, and the form in which algorithms receive them.
#pragma once

#include "collectives/algorithms/reduction_kernels.h"
#include "collectives/shared_memory/status_page.h"
#include "collectives/topology.h"
#include "lockstep/collectives.h"

namespace lockstep::collectives {

/// A valid collective. Buffers that this rank does not use are empty.
struct Operation {
  /// Returns where the block of `rank` begins in a buffer with a block for every rank.
  size_t get_input_offset(uint32_t rank) const {
    return input_offsets.empty() ? rank * block_size_bytes : input_offsets[rank];
  }
  size_t get_output_offset(uint32_t rank) const {
    return output_offsets.empty() ? rank * block_size_bytes : output_offsets[rank];
  }
  ByteSpan get_input_block(uint32_t rank) const {
    return clip_span(input, get_input_offset(rank), get_input_offset(rank + 1) - get_input_offset(rank));
  }
  MutableByteSpan get_output_block(uint32_t rank) const {
    return clip_span(output, get_output_offset(rank), get_output_offset(rank + 1) - get_output_offset(rank));
  }

  CollectiveKind kind = CollectiveKind::kBarrier;  ///< A gather, scatter or reduce-scatter may have offsets.
  OperationRecord record;
  ByteSpan input;  ///< For a broadcast, the root's `output`.
  MutableByteSpan output;
  size_t block_size_bytes = 0;         ///< If blocks are equal. Without blocks, the size of the values.
  std::vector<size_t> input_offsets;   ///< If blocks are unequal.
  std::vector<size_t> output_offsets;  ///< If blocks are unequal.
  ReductionKernel kernel = nullptr;
  uint32_t root = 0;  ///< For a send or a receive, the peer.
  uint32_t tag = 0;
  CollectiveTuning tuning;
};

/// Validates `collective` and describes it in `operation`, except for the sequence number, hash and tuning.
Status prepare_operation(const Collective& collective, const Topology& topology, Operation& operation);

}  // namespace lockstep::collectives
