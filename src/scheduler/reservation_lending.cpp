// The part of a SchedulingPass that lends the slots of gangs which lack their input.
#include <algorithm>

#include "scheduler/scheduling_pass.h"

namespace lockstep::scheduling {
namespace {

/// A gang that may not borrow would delay the lender for an unbounded time.
bool may_borrow(const Reservation& borrower, const Reservation& lender) {
  return borrower.is_ready && !lender.is_ready && !lender.is_for_producers &&
         (borrower.priority >= lender.priority ||
          may_preempt_by_priority(*lender.job, *borrower.job, borrower.progress));
}

/// Whether the earlier gang `earlier` accumulates what `later` waits for. Otherwise gangs behind both could
/// keep taking it. A larger rank claims nothing on the workers that are too small for it.
bool claims_resources_of(const Reservation& earlier, const Reservation& later) {
  const RankResources& first = earlier.rank_resources;
  const RankResources& second = later.rank_resources;
  return earlier.job->pool == later.job->pool && first.core_count <= second.core_count &&
         first.gpu_count <= second.gpu_count && first.memory_bytes <= second.memory_bytes &&
         !may_borrow(later, earlier);
}

}  // namespace

std::vector<Reservation*> SchedulingPass::list_donors(const WaitingGang& gang, bool borrows) const {
  const Reservation& own = gang.reservation;
  std::vector<Reservation*> donors;
  std::ranges::copy_if(later_reservations_, std::back_inserter(donors), [&](const Reservation* other) {
    // A gang that exceeds its guarantee is served before others of a higher priority.
    return other->priority <= own.priority ? !may_borrow(*other, own) : borrows && may_borrow(own, *other);
  });
  if (borrows) {
    std::ranges::copy_if(unready_reservations_, std::back_inserter(donors),
                         [&](const Reservation* other) { return may_borrow(own, *other); });
  }
  return donors;
}

bool SchedulingPass::has_earlier_accumulation(const WaitingGang& gang) const {
  return std::ranges::any_of(accumulations_, [&](const Accumulation& earlier) {
    return claims_resources_of(earlier.gang->reservation, gang.reservation);
  });
}

uint32_t SchedulingPass::count_input_slots(const WaitingGang& gang, bool is_optional) const {
  if (!gang.request.is_ready || gang.reservation.priority.is_guaranteed) return 0;
  uint32_t count = 0;
  for (const auto& [key, slot_count] : input_slot_counts_) {
    const auto& [pool, account, priority] = key;
    const bool has_guarantee =
        account != nullptr && account != gang.job->account && account->definition.guaranteed_slot_count() > 0;
    if (pool == gang.job->pool.get() &&
        (is_optional || has_guarantee || priority > gang.job->policy.priority))
      count = std::max(count, slot_count);
  }
  return count;
}

}  // namespace lockstep::scheduling
