#include "worker/server/slot_table.h"

#include <algorithm>

namespace lockstep {

SlotTable::SlotTable(uint32_t slot_count, std::vector<std::string> gpus)
    : holder_counts_(std::max(slot_count, 1U)), gpus_(std::move(gpus)) {}

size_t SlotTable::get_free_slot_count() const { return std::ranges::count(holder_counts_, 0U); }

SlotTable::Lease::Lease(SlotTable& table)
    : table_(table),
      slot_index_(std::ranges::min_element(table.holder_counts_) - table.holder_counts_.begin()) {
  ++table_.holder_counts_[slot_index_];
}

std::optional<std::string> SlotTable::Lease::get_visible_gpus() const {
  const std::vector<std::string>& gpus = table_.gpus_;
  if (gpus.empty()) return std::nullopt;
  std::string list;
  for (size_t index = slot_index_ % gpus.size(); index < gpus.size(); index += table_.holder_counts_.size()) {
    list += (list.empty() ? "" : ",") + gpus[index];
  }
  return list;
}

}  // namespace lockstep
