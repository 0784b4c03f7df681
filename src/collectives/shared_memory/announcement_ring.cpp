#include "collectives/shared_memory/announcement_ring.h"

#include "collectives/transport/peer.h"

namespace lockstep::collectives {
namespace {

/// The largest difference between the current indices of two ranks.
constexpr uint64_t kMaximumLead = kPayloadSlotCount - 1;

// A rank reads announcements up to kMaximumLead behind its own, while their writer may be as far ahead.
static_assert(kAnnouncementSlotCount > 2 * kMaximumLead);
static_assert(sizeof(AnnouncementSlot) == 2 * kCacheLineSizeBytes);

constexpr uint32_t kAllRanks = UINT32_MAX;
/// Readers may already poll the next slot.
constexpr uint64_t kPrefetchDistance = 2;

#ifdef __x86_64__
[[gnu::target("prfchw")]]
#endif
void prefetch_for_write(const void* data, size_t size_bytes) {
  for (size_t offset = 0; offset < size_bytes; offset += kCacheLineSizeBytes) {
    __builtin_prefetch(static_cast<const std::byte*>(data) + offset, /*rw=*/1);
    std::atomic_signal_fence(
        std::memory_order_seq_cst);  // g++ removes calls of a function that only prefetches.
  }
}

}  // namespace

Task AnnouncementRing::publish_announcement(const Announcement& announcement, ByteSpan payload) {
  AnnouncementSlot& slot = memory_.get_announcement_slot(topology_.local_rank, ++index_);
  copy_bytes(payload, get_payload(topology_.local_rank, payload.size()));
  slot.announcement = announcement;
  slot.index.store(index_);
  wake_waiting_ranks();
  // The next calls probably have the same size, and their slots are still in the caches of their last
  // readers.
  AnnouncementSlot& later_slot =
      memory_.get_announcement_slot(topology_.local_rank, index_ + kPrefetchDistance);
  prefetch_for_write(&later_slot, sizeof(later_slot));
  if (payload.size() > slot.payload.size()) {
    prefetch_for_write(memory_.get_payload_slot(topology_.local_rank, index_ + kPrefetchDistance),
                       std::min(payload.size(), kKibibyte));
  }
  return index_ - verified_index_ < kMaximumLead ? Task() : verify_all_ranks(index_ - kMaximumLead / 2);
}

std::byte* AnnouncementRing::get_payload(uint32_t local_rank, size_t size_bytes) const {
  auto& payload = memory_.get_announcement_slot(local_rank, index_).payload;
  return size_bytes <= payload.size() ? payload.data() : memory_.get_payload_slot(local_rank, index_);
}

Task AnnouncementRing::verify_all_ranks(uint64_t index) {
  verified_index_ = index;
  return wait_for_ranks({index, 0, topology_.local_rank_count});
}

Task AnnouncementRing::wait_for_ranks(Selection selection) {
  // These cache misses overlap, unlike those of the loops that test each slot.
  for (uint32_t local_rank = selection.first_rank; local_rank < selection.end_rank; ++local_rank) {
    const AnnouncementSlot& slot = memory_.get_announcement_slot(local_rank, selection.index);
    __builtin_prefetch(&slot.index);
    __builtin_prefetch(&slot.payload);
  }
  if (is_published(selection) && !find_mismatched_rank(selection)) return {};
  return suspend_until_published(selection);
}

Task AnnouncementRing::suspend_until_published(Selection selection) {
  RankControl& control = memory_.get_rank_control(topology_.local_rank);
  const bool is_single_rank = selection.end_rank == selection.first_rank + 1;
  // Poller::announce_sleep orders these stores before the state that makes another rank read them.
  control.awaited_local_rank.store(is_single_rank ? selection.first_rank : kAllRanks,
                                   std::memory_order_relaxed);
  control.awaited_announcement_index.store(selection.index, std::memory_order_relaxed);
  co_await executor_.wait_until([this, &selection] { return is_published(selection); });
  if (const std::optional<uint32_t> local_rank = find_mismatched_rank(selection)) {
    const Status error = describe_mismatch(*local_rank, selection.index);
    co_await executor_.report_error(error);
  }
}

std::optional<uint32_t> AnnouncementRing::find_mismatched_rank(const Selection& selection) const {
  const uint64_t hash = get_record(topology_.local_rank, selection.index).hash;
  for (uint32_t local_rank = selection.first_rank; local_rank < selection.end_rank; ++local_rank) {
    if (get_record(local_rank, selection.index).hash != hash) return local_rank;
  }
  return std::nullopt;
}

bool AnnouncementRing::is_published(const Selection& selection) const {
  for (uint32_t local_rank = selection.first_rank; local_rank < selection.end_rank; ++local_rank) {
    if (memory_.get_announcement_slot(local_rank, selection.index).index != selection.index) return false;
  }
  return true;
}

void AnnouncementRing::wake_waiting_ranks() {
  std::optional<bool> is_complete;
  waker_.wake_ranks([&](uint32_t local_rank) {
    const RankControl& control = memory_.get_rank_control(local_rank);
    if (local_rank == topology_.local_rank || control.awaited_announcement_index != index_) return false;
    if (control.awaited_local_rank != kAllRanks) return control.awaited_local_rank == topology_.local_rank;
    // Of ranks that publish at the same time, at least one sees all the others' announcements.
    if (!is_complete) is_complete = is_published({index_, 0, topology_.local_rank_count});
    return *is_complete;
  });
}

const OperationRecord& AnnouncementRing::get_record(uint32_t local_rank, uint64_t index) const {
  return memory_.get_announcement_slot(local_rank, index).announcement.record;
}

// The calls that differ may be earlier ones, in which neither rank waited for the other.
Status AnnouncementRing::describe_mismatch(uint32_t local_rank, uint64_t index) const {
  while (index + kMaximumLead > index_ &&
         get_record(local_rank, index - 1).hash != get_record(topology_.local_rank, index - 1).hash) {
    --index;
  }
  return make_mismatch_error(topology_.get_gang_rank(topology_.rank), get_record(topology_.local_rank, index),
                             topology_.get_gang_rank(topology_.get_first_local_rank() + local_rank),
                             get_record(local_rank, index));
}

}  // namespace lockstep::collectives
