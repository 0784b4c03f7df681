#include "worker/server/slot_table.h"

#include <algorithm>

namespace lockstep {

SlotTable::SlotTable(uint32_t slot_count, const std::vector<std::string>& gpus)
    : holder_counts_(std::max(slot_count, 1U)) {
  for (const std::string& name : gpus) gpus_.push_back({name});
}

size_t SlotTable::get_free_slot_count() const { return std::ranges::count(holder_counts_, 0U); }

SlotTable::Lease::Lease(SlotTable& table, const RankResources& resources)
    : table_(table), requested_gpu_count_(resources.gpu_count) {
  while (slot_indices_.size() < resources.core_count) {
    slot_indices_.push_back(std::ranges::min_element(table.holder_counts_) - table.holder_counts_.begin());
    ++table.holder_counts_[slot_indices_.back()];
  }
  std::vector<size_t> candidates;
  for (size_t index = 0; index < table.gpus_.size(); ++index) {
    if (!table.gpus_[index].is_requested) candidates.push_back(index);
  }
  if (requested_gpu_count_ > 0) {
    std::ranges::stable_sort(candidates, {}, [&](size_t index) { return table.gpus_[index].holder_count; });
    candidates.resize(std::min<size_t>(candidates.size(), requested_gpu_count_));
    gpu_indices_ = std::move(candidates);
  } else if (!candidates.empty()) {
    for (size_t index = slot_indices_[0] % candidates.size(); index < candidates.size();
         index += table.holder_counts_.size())
      gpu_indices_.push_back(candidates[index]);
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

std::optional<std::string> SlotTable::Lease::get_visible_gpus() const {
  if (table_.gpus_.empty()) return std::nullopt;
  std::string list;
  for (const size_t index : gpu_indices_) list += (list.empty() ? "" : ",") + table_.gpus_[index].name;
  return list;
}

}  // namespace lockstep
