#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <memory>

namespace lockstep {

/// Asks the kernel to back the untouched memory at `data` with huge pages, which saves most of its page
/// faults.
inline void request_huge_pages(void* data, size_t size_bytes) {
  constexpr size_t kHugePageSizeBytes = size_t{2} << 20;
  if (std::align(kHugePageSizeBytes, kHugePageSizeBytes, data, size_bytes) != nullptr)
    ::madvise(data, size_bytes - size_bytes % kHugePageSizeBytes, MADV_HUGEPAGE);
}

}  // namespace lockstep
