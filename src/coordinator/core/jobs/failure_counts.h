// The failures that count against the retry limits of one task or gang.
#pragma once

#include "proto/worker.pb.h"

namespace lockstep::coordinator {

struct FailureCounts {
  uint32_t user_count = 0;
  uint32_t infrastructure_count = 0;

  /// `kill_count` belongs to the failed task or rank. One kill may be an operator's. From the second on, all
  /// count as failures of the program, which probably runs out of memory.
  void add_failure(const proto::Failure& failure, uint32_t& kill_count) {
    const bool is_repeated_kill = failure.is_killed() && ++kill_count > 1;
    if (is_repeated_kill && kill_count == 2) {
      --infrastructure_count;
      ++user_count;
    }
    ++(failure.is_user_failure() || is_repeated_kill ? user_count : infrastructure_count);
  }

  uint32_t get_total() const { return user_count + infrastructure_count; }

  bool allows_retry(const proto::Stage& spec) const {
    return user_count < spec.max_user_failures() &&
           infrastructure_count < spec.max_infrastructure_failures() &&
           (spec.max_attempts() == 0 || get_total() < spec.max_attempts());
  }
};

}  // namespace lockstep::coordinator
