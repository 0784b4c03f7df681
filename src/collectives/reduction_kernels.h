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

/// Reduces `operand` into `accumulator`.
inline void accumulate_bytes(ReductionKernel kernel, MutableByteSpan accumulator, const std::byte* operand) {
  const std::byte* const inputs[] = {accumulator.data(), operand};
  kernel({inputs, 2}, accumulator.data(), accumulator.size());
}

}  // namespace lockstep::collectives
