#pragma once

#include "lockstep/data_type.h"
#include "lockstep/types.h"

namespace lockstep::collectives {

/// Sets `size_bytes` of `output` to the element-wise reduction of `inputs`, from the first to the last. There
/// is at least one input, and any of them may equal `output`.
using ReductionKernel = void (*)(std::span<const std::byte* const> inputs, std::byte* output,
                                 size_t size_bytes);

/// Returns the kernel for this processor's widest vectors, or null if `type` does not have `reduction`.
ReductionKernel find_reduction_kernel(DataType type, Reduction reduction);

/// Sets `result` to the reduction of `left` and `right`. If `result` is empty, `kernel` may be null.
inline void reduce_pair(ReductionKernel kernel, const std::byte* left, const std::byte* right,
                        MutableByteSpan result) {
  const std::byte* const inputs[] = {left, right};
  if (!result.empty()) kernel({inputs, 2}, result.data(), result.size());
}

/// Reduces `operand` into `accumulator`.
inline void accumulate_bytes(ReductionKernel kernel, MutableByteSpan accumulator, const std::byte* operand) {
  reduce_pair(kernel, accumulator.data(), operand, accumulator);
}

}  // namespace lockstep::collectives
