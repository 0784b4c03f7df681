// The memory file that the ranks of one node share. docs/formats/collectives.md gives its layout.
#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "collectives/shared_memory/status_page.h"
#include "collectives/topology.h"
#include "lockstep/collectives.h"

namespace lockstep::collectives {

inline constexpr uint32_t kMaximumLocalRankCount = 1024;
inline constexpr size_t kMaximumConcurrentOperationCount = 64;
inline constexpr size_t kStagingSlotSizeBytes = 1088 * kKibibyte;
inline constexpr size_t kAnnouncementSlotCount = 64;
inline constexpr size_t kPayloadSlotCount = 32;
/// Not a multiple of the page size, so that the slots begin in different cache sets.
inline constexpr size_t kPayloadSlotSizeBytes = 33 * kKibibyte;

/// Two cache lines, because processors prefetch lines in pairs.
struct alignas(2 * kCacheLineSizeBytes) SharedCounter : std::atomic<uint64_t> {};

/// What a rank tells its node at the start of a collective.
struct Announcement {
  static constexpr uint64_t kAbsent = 0;
  static constexpr uint64_t kPrivate = 1;
  /// Marks an `input_offset` that is an address in the rank's process, for a ProcessReader.
  static constexpr uint64_t kProcessAddressFlag = uint64_t{1} << 63;

  bool has_process_input() const { return (input_offset & kProcessAddressFlag) != 0; }

  OperationRecord record;
  uint64_t input_offset;   ///< In the node's memory, or one of the constants.
  uint64_t output_offset;  ///< In the node's memory, kAbsent or kPrivate.
  uint64_t parameter;      ///< Defined by the algorithm.
};

struct alignas(SharedCounter) AnnouncementSlot {
  std::atomic<uint64_t> index;  ///< Stored last.
  Announcement announcement;
  std::array<std::byte, kCacheLineSizeBytes> payload;  ///< A larger payload is in a payload slot instead.
};

struct ProcessIdentity {
  pid_t pid;
  uint64_t token_address;  ///< Where the process holds `token`.
  uint64_t token;
};

/// What a rank passed to an operation on a node buffer.
struct NodeCall {
  OperationRecord record;
  uint64_t buffer_offset;
};

/// The state that one rank publishes to the others.
struct RankControl {
  SharedCounter collective_step;
  SharedCounter node_barrier_step;
  SharedCounter sleep_state;
  alignas(SharedCounter) std::atomic<uint64_t> awaited_announcement_index;
  std::atomic<uint32_t> awaited_local_rank;
  alignas(SharedCounter) ProcessIdentity process;
  SharedCounter entered_sequence_number;  ///< Only in a sub-communicator.
  SharedCounter started_call_count;
  std::atomic<uint64_t> awaited_call_count;
  std::array<char, 8> wakeup_address;
  uint64_t requested_size_bytes;  ///< Of allocate_node_buffer.
  uint32_t active_rank_count;     ///< Of run_on_first_ranks.
  std::array<NodeCall, kMaximumConcurrentOperationCount> calls;
};

/// What local rank 0 publishes to the ranks that are idle in run_on_first_ranks.
struct IdleRankControl {
  std::atomic<uint64_t> checkpoint_count;
  /// A commit needs the vote of every rank, so no rank is further behind than this.
  std::array<OperationRecord, kMaximumPendingCheckpointCount> checkpoints;
  std::atomic<uint64_t> finished_body_count;  ///< Stored after the following fields.
  OperationRecord latest_record;
  uint64_t started_call_count;
  uint64_t node_barrier_step;
  ErrorCode error_code;
  std::array<char, 4096> error_message;  ///< Null-terminated.
};

struct NodeControl {
  alignas(SharedCounter) std::atomic<uint32_t> wakeup_futex;
  SharedCounter progress_count;
  SharedCounter permitted_reader_count;  ///< The ranks that can read the memory of all local ranks.
  /// Element `index % size()` is `index + 1` once the node or region allreduce `index` has completed.
  std::array<std::atomic<uint64_t>, kMaximumConcurrentOperationCount> completed_calls;
  uint64_t node_buffer_offset;  ///< The result of allocate_node_buffer, or 0 if it failed.
  uint64_t scratch_offset;
  IdleRankControl idle_ranks;
};

/// A byte queue from one rank to another.
struct SharedRing {
  SharedCounter written_size_bytes;
  SharedCounter read_size_bytes;
  std::array<std::byte, 256 * kKibibyte> bytes;
};

/// Every rank maps the whole sparse file once, so an offset identifies memory throughout the node. All
/// structures in it start as zeros. Thread-safe.
class NodeMemory : public std::enable_shared_from_this<NodeMemory> {
 public:
  static Result<std::shared_ptr<NodeMemory>> map_file(int descriptor, uint32_t local_rank_count);
  NodeMemory(MemoryMapping mapping, uint32_t local_rank_count);
  /// For a sub-communicator, which has the heap of `gang_memory` and no rings. Its own sections are in
  /// `sections`, which has get_section_size_bytes.
  NodeMemory(std::shared_ptr<NodeMemory> gang_memory, SharedBuffer sections, uint32_t local_rank_count);
  static size_t get_section_size_bytes(uint32_t local_rank_count);

  NodeControl& get_node_control() const { return *node_control_; }
  RankControl& get_rank_control(uint32_t local_rank) const { return rank_controls_[local_rank]; }
  std::byte* get_staging_slot(uint32_t local_rank, uint64_t round) const {
    return staging_slots_ + (size_t{2} * local_rank + round % 2) * kStagingSlotSizeBytes;
  }
  AnnouncementSlot& get_announcement_slot(uint32_t local_rank, uint64_t index) const {
    return announcement_slots_[local_rank * kAnnouncementSlotCount + index % kAnnouncementSlotCount];
  }
  std::byte* get_payload_slot(uint32_t local_rank, uint64_t index) const {
    return payload_slots_ +
           (local_rank * kPayloadSlotCount + index % kPayloadSlotCount) * kPayloadSlotSizeBytes;
  }
  SharedRing& get_ring(uint32_t writer, uint32_t reader) const {
    return rings_[writer * local_rank_count_ + reader];
  }

  /// Returns zeroed memory, which is released when no rank has a SharedBuffer for it.
  Result<SharedBuffer> allocate_buffer(size_t size_bytes) { return allocate_from(heap_offset_, size_bytes); }
  /// The same, for memory that the user's code accesses from several ranks.
  Result<SharedBuffer> allocate_node_buffer(size_t size_bytes) {
    return allocate_from(std::max(heap_offset_, get_node_buffer_offset()), size_bytes);
  }
  /// False if only one rank's user code has access to the memory at `offset`.
  bool may_be_node_buffer(uint64_t offset) const { return offset >= get_node_buffer_offset(); }
  /// Returns another reference to the whole allocation that contains `bytes`, if there is one.
  std::optional<SharedBuffer> retain_buffer(ByteSpan bytes);

  bool contains(const void* address) const { return get_offset(address) < get_size_bytes(); }
  /// The offset of an address outside the file is meaningful only in this process.
  uint64_t get_offset(const void* address) const { return reinterpret_cast<uintptr_t>(address) - base_; }
  std::byte* get_address(uint64_t offset) const {
    return reinterpret_cast<std::byte*>(base_ + offset);  // NOLINT(performance-no-int-to-ptr)
  }

 private:
  struct Allocation;
  struct AllocationTable;

  size_t get_size_bytes() const { return size_bytes_; }
  /// Returns the end of the sections that each communicator has.
  uint64_t locate_sections(uint64_t offset);
  uint64_t get_node_buffer_offset() const { return get_size_bytes() / 4; }
  Result<SharedBuffer> allocate_from(uint64_t minimum_offset, size_t size_bytes);
  SharedBuffer make_buffer(const Allocation& allocation);
  void release_buffer(uint64_t offset);

  MemoryMapping mapping_;
  std::shared_ptr<NodeMemory> gang_memory_;  ///< Null if this is it.
  SharedBuffer sections_;
  uintptr_t base_;
  size_t size_bytes_;
  uint32_t local_rank_count_;
  NodeControl* node_control_;
  RankControl* rank_controls_;
  AllocationTable* table_;
  AnnouncementSlot* announcement_slots_;
  std::byte* payload_slots_;
  std::byte* staging_slots_;
  SharedRing* rings_ = nullptr;
  uint64_t heap_offset_ = 0;
};

}  // namespace lockstep::collectives
