#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace lockstep {

/// Assigns a worker's slots, and with them its GPUs, to processes. The coordinator decides how many processes
/// run; while a preempted process is still exiting, a slot has two holders.
class SlotTable {
 public:
  /// Holds the slot with the fewest holders until it is destroyed.
  class Lease {
   public:
    explicit Lease(SlotTable& table);
    Lease(const Lease&) = delete;
    ~Lease() { --table_.holder_counts_[slot_index_]; }

    /// Returns the slot's CUDA_VISIBLE_DEVICES, or nothing if the worker declares no GPUs. With fewer GPUs
    /// than slots, slots share them evenly. With more, each GPU belongs to one slot.
    std::optional<std::string> get_visible_gpus() const;

   private:
    SlotTable& table_;
    size_t slot_index_;
  };

  SlotTable(uint32_t slot_count, std::vector<std::string> gpus);

  size_t get_free_slot_count() const;

 private:
  std::vector<uint32_t> holder_counts_;
  std::vector<std::string> gpus_;
};

}  // namespace lockstep
