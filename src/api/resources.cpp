#include "lockstep/resources.h"

#include <fmt/format.h>

#include <algorithm>

namespace lockstep {

uint32_t RankResources::count_fitting_ranks(uint32_t slot_count, uint64_t available_gpu_count,
                                            uint64_t available_memory_bytes) const {
  uint64_t rank_count = slot_count / core_count;
  if (gpu_count > 0) rank_count = std::min(rank_count, available_gpu_count / gpu_count);
  if (memory_bytes > 0) rank_count = std::min(rank_count, available_memory_bytes / memory_bytes);
  return static_cast<uint32_t>(rank_count);
}

std::string to_string(const RankResources& resources) {
  return fmt::format("{} core{}, {} GPU{} and {:g} GB of memory", resources.core_count,
                     resources.core_count == 1 ? "" : "s", resources.gpu_count,
                     resources.gpu_count == 1 ? "" : "s", static_cast<double>(resources.memory_bytes) / 1e9);
}

}  // namespace lockstep
