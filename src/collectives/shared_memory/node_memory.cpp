#include "collectives/shared_memory/node_memory.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <mutex>
#include <numeric>

namespace lockstep::collectives {
namespace {

constexpr size_t kMaximumAllocationCount = 65536;

size_t round_up_to_pages(size_t size_bytes) { return round_up(size_bytes, getpagesize()); }

/// In the order of NodeMemory::locate_sections.
std::array<size_t, 5> list_section_sizes(size_t local_rank_count) {
  return {round_up_to_pages(sizeof(NodeControl)), round_up_to_pages(local_rank_count * sizeof(RankControl)),
          round_up_to_pages(local_rank_count * kAnnouncementSlotCount * sizeof(AnnouncementSlot)),
          round_up_to_pages(local_rank_count * kPayloadSlotCount * kPayloadSlotSizeBytes),
          round_up_to_pages(local_rank_count * 2 * kStagingSlotSizeBytes)};
}

/// Includes the swap space.
uint64_t get_machine_memory_size() {
  struct sysinfo machine {};
  LOCKSTEP_CHECK(sysinfo(&machine) == 0);
  return (machine.totalram + machine.totalswap) * machine.mem_unit;
}

/// A mutex between processes that, unlike pthread_mutex_t, needs no initialization.
class SharedMutex {
 public:
  void lock() {
    if (uint32_t expected = kUnlocked; state_.compare_exchange_strong(expected, kLocked)) return;
    while (state_.exchange(kContended) != kUnlocked)
      syscall(SYS_futex, &state_, FUTEX_WAIT, kContended, nullptr);
  }
  void unlock() {
    if (state_.exchange(kUnlocked) == kContended) syscall(SYS_futex, &state_, FUTEX_WAKE, 1);
  }

 private:
  static constexpr uint32_t kUnlocked = 0;
  static constexpr uint32_t kLocked = 1;
  static constexpr uint32_t kContended = 2;

  std::atomic<uint32_t> state_;
};

}  // namespace

struct NodeMemory::Allocation {
  uint64_t offset;
  uint64_t size_bytes;
  uint64_t reference_count;
};

struct NodeMemory::AllocationTable {
  Allocation* begin() { return allocations.data(); }
  Allocation* end() { return begin() + count; }
  /// Returns the last allocation that begins at or before `offset`, or null.
  Allocation* find_allocation(uint64_t offset) {
    Allocation* next = std::ranges::upper_bound(begin(), end(), offset, {}, &Allocation::offset);
    return next == begin() ? nullptr : next - 1;
  }

  SharedMutex mutex;
  size_t count;
  uint64_t total_size_bytes;
  std::array<Allocation, kMaximumAllocationCount> allocations;  ///< Sorted by offset.
};

Result<std::shared_ptr<NodeMemory>> NodeMemory::map_file(int descriptor, uint32_t local_rank_count) {
  Result<MemoryMapping> mapping = MemoryMapping::map_file(descriptor, MemoryMapping::Access::kReadWrite);
  if (!mapping.ok())
    return mapping.status().with_context("no address space for shared memory; see ulimit -v");
  // A core dump would commit every page of the sparse file.
  if (madvise(mapping->bytes().data(), mapping->bytes().size(), MADV_DONTDUMP) != 0) {
    return make_errno_error("exclude shared memory from core dumps");
  }
  auto memory = std::make_shared<NodeMemory>(std::move(*mapping), local_rank_count);
  if (memory->heap_offset_ <= memory->get_size_bytes()) return memory;
  return make_error(ErrorCode::kResourceExhausted,
                    "{} ranks on one node need {} bytes of shared address space, but ulimit -v leaves {}",
                    local_rank_count, memory->heap_offset_, memory->get_size_bytes());
}

NodeMemory::NodeMemory(MemoryMapping mapping, uint32_t local_rank_count)
    : mapping_(std::move(mapping)),
      base_(reinterpret_cast<uintptr_t>(mapping_.bytes().data())),
      size_bytes_(mapping_.bytes().size()),
      local_rank_count_(local_rank_count) {
  heap_offset_ = locate_sections(0);
  table_ = reinterpret_cast<AllocationTable*>(get_address(heap_offset_));
  heap_offset_ += round_up_to_pages(sizeof(AllocationTable));
  rings_ = reinterpret_cast<SharedRing*>(get_address(heap_offset_));
  heap_offset_ += round_up_to_pages(sizeof(SharedRing) * local_rank_count * local_rank_count);
}

NodeMemory::NodeMemory(std::shared_ptr<NodeMemory> gang_memory, SharedBuffer sections,
                       uint32_t local_rank_count)
    : gang_memory_(std::move(gang_memory)),
      sections_(std::move(sections)),
      base_(gang_memory_->base_),
      size_bytes_(gang_memory_->size_bytes_),
      local_rank_count_(local_rank_count),
      table_(gang_memory_->table_),
      heap_offset_(gang_memory_->heap_offset_) {
  locate_sections(get_offset(sections_.bytes().data()));
}

size_t NodeMemory::get_section_size_bytes(uint32_t local_rank_count) {
  const auto sizes_bytes = list_section_sizes(local_rank_count);
  return std::reduce(sizes_bytes.begin(), sizes_bytes.end());
}

uint64_t NodeMemory::locate_sections(uint64_t offset) {
  const auto sizes_bytes = list_section_sizes(local_rank_count_);
  size_t index = 0;
  const auto add_section = [&]<typename T>(T*& section) {
    section = reinterpret_cast<T*>(get_address(std::exchange(offset, offset + sizes_bytes[index++])));
  };
  add_section(node_control_);
  add_section(rank_controls_);
  add_section(announcement_slots_);
  add_section(payload_slots_);
  add_section(staging_slots_);
  return offset;
}

Result<SharedBuffer> NodeMemory::allocate_from(uint64_t minimum_offset, size_t size_bytes) {
  if (size_bytes == 0) return SharedBuffer();
  const uint64_t machine_size_bytes = get_machine_memory_size();
  const std::lock_guard lock(table_->mutex);
  uint64_t offset = minimum_offset;
  Allocation* next = table_->begin();
  for (; next != table_->end() && (next->offset < offset || next->offset - offset < size_bytes); ++next) {
    offset = std::max(offset, next->offset + round_up_to_pages(next->size_bytes));
  }
  if (size_bytes > get_size_bytes() - offset || table_->count == kMaximumAllocationCount) {
    return make_error(
        ErrorCode::kResourceExhausted,
        "a shared buffer with size_bytes {} exceeds the node's limit of {} bytes in {} buffers, "
        "which a low ulimit -v reduces",
        size_bytes, get_size_bytes() - minimum_offset, kMaximumAllocationCount);
  }
  // The file is sparse, so the kernel would notice only when the pages are written.
  if (table_->total_size_bytes + size_bytes > machine_size_bytes) {
    return make_error(ErrorCode::kResourceExhausted,
                      "a shared buffer with size_bytes {} and the node's other buffers of {} bytes exceed "
                      "the machine's {} bytes of memory and swap",
                      size_bytes, table_->total_size_bytes, machine_size_bytes);
  }
  std::copy_backward(next, table_->end(), table_->end() + 1);
  ++table_->count;
  table_->total_size_bytes += size_bytes;
  *next = {offset, size_bytes, 1};
  return make_buffer(*next);
}

std::optional<SharedBuffer> NodeMemory::retain_buffer(ByteSpan bytes) {
  if (!contains(bytes.data()) || bytes.size() > get_size_bytes()) return std::nullopt;
  const uint64_t offset = get_offset(bytes.data());
  const std::lock_guard lock(table_->mutex);
  Allocation* allocation = table_->find_allocation(offset);
  if (!allocation || offset + bytes.size() > allocation->offset + allocation->size_bytes) return std::nullopt;
  ++allocation->reference_count;
  return make_buffer(*allocation);
}

SharedBuffer NodeMemory::make_buffer(const Allocation& allocation) {
  auto release = [self = gang_memory_ ? gang_memory_ : shared_from_this(),
                  owner_pid = getpid()](std::byte* data) {
    // A process that the rank forked has copies of its buffers, but holds no references.
    if (getpid() == owner_pid) self->release_buffer(self->get_offset(data));
  };
  return {std::shared_ptr<std::byte>(get_address(allocation.offset), std::move(release)),
          allocation.size_bytes};
}

void NodeMemory::release_buffer(uint64_t offset) {
  const std::lock_guard lock(table_->mutex);
  Allocation* allocation = table_->find_allocation(offset);
  LOCKSTEP_CHECK(allocation && allocation->offset == offset);
  if (--allocation->reference_count > 0) return;
  LOCKSTEP_CHECK(madvise(get_address(offset), round_up_to_pages(allocation->size_bytes), MADV_REMOVE) == 0);
  table_->total_size_bytes -= allocation->size_bytes;
  std::copy(allocation + 1, table_->end(), allocation);
  --table_->count;
}

}  // namespace lockstep::collectives
