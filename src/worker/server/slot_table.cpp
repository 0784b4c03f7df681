#include "worker/server/slot_table.h"

#include <algorithm>

namespace lockstep {

SlotTable::SlotTable(uint32_t slot_count, const std::vector<std::string>& gpus)
    : holder_counts_(std::max(slot_count, 1U)) {
  for (const std::string& name : gpus) gpus_.push_back({name});
}

size_t SlotTable::get_free_slot_count() const { return std::ranges::count(holder_counts_, 0U); }

std::vector<size_t> SlotTable::list_unrequested_gpus() const {
  std::vector<size_t> indices;
  for (size_t index = 0; index < gpus_.size(); ++index) {
    if (!gpus_[index].is_requested) indices.push_back(index);
  }
  return indices;
}

SlotTable::Lease::Lease(SlotTable& table, const RankResources& resources)
    : table_(table), requested_gpu_count_(resources.gpu_count) {
  while (slot_indices_.size() < resources.core_count) {
    slot_indices_.push_back(std::ranges::min_element(table.holder_counts_) - table.holder_counts_.begin());
    ++table.holder_counts_[slot_indices_.back()];
  }
  if (requested_gpu_count_ > 0) {
    std::vector<size_t> candidates = table.list_unrequested_gpus();
    std::ranges::stable_sort(candidates, {}, [&](size_t index) { return table.gpus_[index].holder_count; });
    candidates.resize(std::min<size_t>(candidates.size(), requested_gpu_count_));
    gpu_indices_ = std::move(candidates);
  } else {
    gpu_indices_ = select_shared_gpus();
  }
  for (const size_t index : gpu_indices_) {
    ++table.gpus_[index].holder_count;
    table.gpus_[index].is_requested = requested_gpu_count_ > 0;
  }
}

SlotTable::Lease::~Lease() {
  for (const size_t index : slot_indices_) --table_.holder_counts_[index];
  for (const size_t index : gpu_indices_) {
    --table_.gpus_[index].holder_count;
    if (requested_gpu_count_ > 0) table_.gpus_[index].is_requested = false;
  }
}

std::vector<size_t> SlotTable::Lease::select_shared_gpus() const {
  const std::vector<size_t> candidates = table_.list_unrequested_gpus();
  if (candidates.empty()) return {};
  // The GPUs are divided among the processes of this size that fit on the worker.
  const size_t process_index = slot_indices_[0] / slot_indices_.size();
  const size_t process_count = std::max<size_t>(table_.holder_counts_.size() / slot_indices_.size(), 1);
  std::vector<size_t> indices;
  for (size_t index = process_index % candidates.size(); index < candidates.size(); index += process_count)
    indices.push_back(candidates[index]);
  return indices;
}

std::optional<std::string> SlotTable::Lease::get_visible_gpus() const {
  if (table_.gpus_.empty()) return std::nullopt;
  std::string list;
  for (const size_t index : gpu_indices_) list += (list.empty() ? "" : ",") + table_.gpus_[index].name;
  return list;
}

}  // namespace lockstep
