// The order in which work gets and loses slots.
#pragma once

#include <compare>
#include <cstdint>

namespace lockstep::scheduling {

/// Work takes slots only from work with a smaller value. All guaranteed work is equal, so it takes none from
/// other guaranteed work.
struct EffectivePriority {
  bool is_guaranteed = false;
  int32_t job_priority = 0;
  /// False for a task that has borrowed a slot from a gang of its own priority. It stays evictable by such
  /// gangs if that reservation is cleared.
  bool owns_slot = true;

  friend auto operator<=>(const EffectivePriority&, const EffectivePriority&) = default;
};

inline constexpr EffectivePriority kGuaranteedPriority{.is_guaranteed = true};

}  // namespace lockstep::scheduling
