// What the ranks and the workers share about the profile of a gang (docs/explain.md).
#pragma once

#include "proto/profile.pb.h"

namespace lockstep {

/// These bound the profile, which is stored with its job.
inline constexpr int kMaximumPhaseCount = 16;
inline constexpr size_t kMaximumPhaseNameSizeBytes = 64;

/// Adds `factor` times `term` to `sum`.
inline void add_usage(const proto::TimeUsage& term, double factor, proto::TimeUsage& sum) {
  sum.set_cpu_seconds(sum.cpu_seconds() + factor * term.cpu_seconds());
  sum.set_communication_seconds(sum.communication_seconds() + factor * term.communication_seconds());
  sum.set_polling_seconds(sum.polling_seconds() + factor * term.polling_seconds());
  sum.set_storage_seconds(sum.storage_seconds() + factor * term.storage_seconds());
  sum.set_run_queue_seconds(sum.run_queue_seconds() + factor * term.run_queue_seconds());
  sum.set_work_amount(sum.work_amount() + factor * term.work_amount());
}

}  // namespace lockstep
