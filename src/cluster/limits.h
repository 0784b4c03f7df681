#pragma once

#include <cstdint>

namespace lockstep {

inline constexpr uint32_t kMaximumSlotsPerWorker = 4096;
inline constexpr uint32_t kMaximumConfiguredReplicationFactor = 8;
inline constexpr uint32_t kMaximumLocalWorkerCount = 10000;

}  // namespace lockstep
