#include "ptycho/solver/rounds/error_sums.h"

#include "ptycho/solver/rounds/value_hash.h"

namespace lockstep::ptycho {

void ErrorSums::end_range(uint32_t end_round, NodeRoles roles) {
  if (end_round <= end_round_) return;
  ranges_.push_back({std::exchange(end_round_, end_round), end_round, std::move(roles),
                     cross_checks_ ? cross_checks_->take_table() : std::vector<int32_t>()});
}

void ErrorSums::start_sums(uint32_t end_round) {
  while (!ranges_.empty() && sums_->is_complete(ranges_.front().get_key())) take_first_range();
  for (Range& range : ranges_) {
    if (range.end_round > end_round || !range.values.empty()) continue;
    const std::span<const int64_t> errors =
        state_->node_errors.first(range.end_round).subspan(range.first_round);
    std::vector<int64_t> values(errors.begin(), errors.end());
    // A follower's values are ignored, so it keeps its counters.
    const bool adds_values = adds_terms(range.roles[sums_->get_node_index()]);
    values.push_back(adds_values ? jobs_->take_frame_cpu_time() / std::chrono::microseconds(1) : 0);
    values.push_back(adds_values ? static_cast<int64_t>(pass_->take_handoff_count()) : 0);
    range.values.resize(values.size() * kDigitCount);
    for (size_t index = 0; index < values.size(); ++index)
      write_digits(values[index], std::span(range.values).subspan(index * kDigitCount));
    range.values.insert(range.values.end(), range.check_table.begin(), range.check_table.end());
    range.values.push_back(static_cast<int32_t>(sums_->take_array_checksum(range.end_round)));
    range.values.emplace_back();
    seal_values(range.values, range.values.back());
    sums_->start_dense_sum(range.get_key(), range.roles, range.values);
  }
}

Status ErrorSums::wait_for_sums(uint32_t end_round) {
  start_sums(end_round);
  while (!ranges_.empty() && ranges_.front().end_round <= end_round) {
    LOCKSTEP_RETURN_IF_ERROR(pass_->wait_for_sum(ranges_.front().get_key(), statistics_->probe_wait));
    take_first_range();
  }
  return sums_->get_defect() ? sums_->get_status() : Status();
}

std::optional<Defect> ErrorSums::find_defect(const Range& range) const {
  if (compute_checksum(range.values) != 0)
    return Defect{std::nullopt,
                  fmt::format("the sum of the errors before round {} is wrong", range.end_round)};
  if (!cross_checks_) return std::nullopt;
  const std::span<const int32_t> checks = std::span(range.values).last(range.check_table.size() + 2);
  std::optional<Defect> defect =
      cross_checks_->find_defect(checks.first(range.check_table.size()), range.roles, range.end_round);
  if (defect || checks[range.check_table.size()] == 0) return defect;
  return Defect{std::nullopt, fmt::format("a sum over the object before round {} is wrong", range.end_round)};
}

void ErrorSums::take_first_range() {
  const Range& range = ranges_.front();
  if (std::optional<Defect> defect = find_defect(range)) sums_->record_defect(std::move(*defect));
  auto read_next = [digits = std::span(range.values)]() mutable {
    return read_digits(std::exchange(digits, digits.subspan(kDigitCount)));
  };
  for (uint32_t round = range.first_round; round < range.end_round; ++round)
    state_->error_sums[round] = read_next();
  statistics_->frame_cpu += std::chrono::microseconds(read_next());
  statistics_->handed_off_frame_count += read_next();
  ranges_.pop_front();
}

}  // namespace lockstep::ptycho
