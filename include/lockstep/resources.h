#pragma once

#include <cstdint>
#include <string>

namespace lockstep {

/// What each rank of a gang holds while it runs. A gang gets the resources of all its ranks, or none.
struct RankResources {
  uint32_t core_count = 1;  ///< Each core is one slot of the worker.
  /// CUDA_VISIBLE_DEVICES lists this many devices, which no other gang can request meanwhile.
  uint32_t gpu_count = 0;
  uint64_t memory_bytes = 0;  ///< Limits how many ranks share a worker, not what a rank can allocate.

  /// Returns how many such ranks fit into the given amounts. Requires a nonzero core_count.
  uint32_t count_fitting_ranks(uint32_t slot_count, uint64_t available_gpu_count,
                               uint64_t available_memory_bytes) const;

  friend bool operator==(const RankResources&, const RankResources&) = default;
};

/// Returns a text such as "2 cores, 1 GPU and 8 GB of memory".
std::string to_string(const RankResources& resources);

}  // namespace lockstep
