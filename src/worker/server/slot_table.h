#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "lockstep/resources.h"

namespace lockstep {

/// Assigns a worker's slots and GPUs to processes. The coordinator decides how many processes run; while a
/// preempted process is still exiting, a slot has two holders.
class SlotTable {
 public:
  /// Holds the slots with the fewest holders, and as many of the requested GPUs as no other lease has
  /// requested, until it is destroyed.
  class Lease {
   public:
    explicit Lease(SlotTable& table, const RankResources& resources = {});
    Lease(const Lease&) = delete;
    ~Lease();

    bool has_requested_gpus() const { return gpu_indices_.size() >= requested_gpu_count_; }
    /// Returns CUDA_VISIBLE_DEVICES, or nothing if the worker declares no GPUs. A lease that requests none
    /// gets its slot's share of the unrequested GPUs: with fewer GPUs than slots, slots share them evenly.
    std::optional<std::string> get_visible_gpus() const;
    /// For a lease that requests no GPUs: whether it would get the same ones now.
    bool has_current_gpus() const { return gpu_indices_ == select_shared_gpus(); }

   private:
    std::vector<size_t> select_shared_gpus() const;

    SlotTable& table_;
    uint32_t requested_gpu_count_;
    std::vector<size_t> slot_indices_;
    std::vector<size_t> gpu_indices_;
  };

  SlotTable(uint32_t slot_count, const std::vector<std::string>& gpus);

  size_t get_free_slot_count() const;

 private:
  struct Gpu {
    std::string name;
    uint32_t holder_count = 0;
    bool is_requested = false;
  };

  std::vector<size_t> list_unrequested_gpus() const;

  std::vector<uint32_t> holder_counts_;
  std::vector<Gpu> gpus_;
};

}  // namespace lockstep
