#include "ptycho/control/scan_order.h"

namespace lockstep::ptycho {

ArrivalOrder get_arrival_order(const ScanStatus& scan) {
  ArrivalOrder order{.start_time = scan.start_time};
  for (const auto& [id, source] : scan.sources) order.sequence_numbers[id] = source.first_sequence_number;
  return order;
}

ArrivalOrder get_arrival_order(GatewayId gateway_id, const Part& part) {
  return {part.start_time, {{gateway_id, part.id.first_sequence_number}}};
}

DescribedScan make_described_scan(const ScanStatus& scan) {
  return {scan.name, get_arrival_order(scan), scan.announced_frame_count};
}

bool precedes(const ArrivalOrder& first, const ArrivalOrder& second) {
  for (const auto& [id, sequence_number] : first.sequence_numbers) {
    if (const auto other = second.sequence_numbers.find(id); other != second.sequence_numbers.end())
      return sequence_number < other->second;
  }
  return first.start_time < second.start_time;
}

void record_described_scan(const ScanStatus& scan, std::vector<DescribedScan>& described_scans) {
  constexpr size_t kMaximumScanCount = 16;
  const auto entry = std::ranges::find(described_scans, scan.name, &DescribedScan::name);
  if (entry != described_scans.end()) {
    *entry = make_described_scan(scan);
    return;
  }
  described_scans.push_back(make_described_scan(scan));
  if (described_scans.size() > kMaximumScanCount)
    described_scans.erase(std::ranges::min_element(described_scans, precedes, &DescribedScan::order));
}

const DescribedScan* find_nearer_previous_scan(const ScanStatus& scan,
                                               std::span<const DescribedScan> candidates) {
  const ArrivalOrder order = get_arrival_order(scan);
  const DescribedScan* nearest = nullptr;
  for (const DescribedScan& candidate : candidates) {
    if (precedes(candidate.order, order) && (nearest == nullptr || precedes(nearest->order, candidate.order)))
      nearest = &candidate;
  }
  const bool is_nearer = nearest != nullptr && nearest->name != scan.previous_scan_name &&
                         precedes(scan.previous_scan_order, nearest->order);
  return is_nearer ? nearest : nullptr;
}

}  // namespace lockstep::ptycho
