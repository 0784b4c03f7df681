#include "ptycho/solver/rounds/error_sums.h"

namespace lockstep::ptycho {

void ErrorSums::end_range(uint32_t end_round, NodeRoles roles) {
  if (end_round > end_round_)
    ranges_.push_back({std::exchange(end_round_, end_round), end_round, std::move(roles)});
}

void ErrorSums::start_sums(uint32_t end_round) {
  while (!ranges_.empty() && sums_->is_complete(ranges_.front().get_key())) take_first_range();
  for (Range& range : ranges_) {
    if (range.end_round > end_round || !range.digits.empty()) continue;
    const std::span<const int64_t> errors =
        state_->node_errors.first(range.end_round).subspan(range.first_round);
    std::vector<int64_t> values(errors.begin(), errors.end());
    // A follower's values are ignored, so it keeps its counters.
    const bool adds_values = adds_terms(range.roles[sums_->get_node_index()]);
    values.push_back(adds_values ? jobs_->take_frame_cpu_time() / std::chrono::microseconds(1) : 0);
    values.push_back(adds_values ? static_cast<int64_t>(pass_->take_handoff_count()) : 0);
    range.digits.resize(values.size() * kDigitCount);
    for (size_t index = 0; index < values.size(); ++index)
      write_digits(values[index], std::span(range.digits).subspan(index * kDigitCount));
    sums_->start_dense_sum(range.get_key(), range.roles, range.digits);
  }
}

Status ErrorSums::wait_for_sums(uint32_t end_round) {
  start_sums(end_round);
  while (!ranges_.empty() && ranges_.front().end_round <= end_round) {
    LOCKSTEP_RETURN_IF_ERROR(pass_->wait_for_sum(ranges_.front().get_key(), statistics_->probe_wait));
    take_first_range();
  }
  return {};
}

void ErrorSums::take_first_range() {
  const Range& range = ranges_.front();
  auto read_next = [digits = std::span(range.digits)]() mutable {
    return read_digits(std::exchange(digits, digits.subspan(kDigitCount)));
  };
  for (uint32_t round = range.first_round; round < range.end_round; ++round)
    state_->error_sums[round] = read_next();
  statistics_->frame_cpu += std::chrono::microseconds(read_next());
  statistics_->handed_off_frame_count += read_next();
  ranges_.pop_front();
}

}  // namespace lockstep::ptycho
