#include "ptycho/solver/rounds/round_sums.h"

#include <numeric>

namespace lockstep::ptycho {
namespace {

/// A follower that lags for this long is detached, before its late votes fill the pending checkpoints.
constexpr uint32_t kMaximumLaggingRoundCount = 20;
constexpr uint32_t kMinimumLaggingReportCount = 5;

WorkQueue make_work_queue(const Communicator& communicator, const NodeState& state) {
  const NodeFrames& frames = state.frames;
  if (!frames.groups.empty()) {
    const uint32_t interval = state.parameters.checkpoint_interval;
    const WorkOptions options{
        .has_delayed_sums = state.rule.object_delay > 0,
        .maximum_missed_report_count =
            std::max(kMinimumLaggingReportCount, kMaximumLaggingRoundCount / state.rule.probe_interval),
        // The gang stops when a follower's votes lag by this many rounds and two more.
        .maximum_lag_round_count =
            interval == 0
                ? UINT32_MAX
                : kMaximumPendingCheckpointCount * std::min(interval, kMaximumLaggingRoundCount) - 2,
        // By then it has sent its errors, and copied its pending sums for a checkpoint.
        .pending_round_count = state.rule.object_delay + 1,
        .joining_nodes = state.known_layout.joining_nodes};
    WorkQueue queue(frames.groups, communicator.node_count(), communicator.node_index(), frames.item_ids,
                    options);
    std::vector<SpeedReport> speeds = frames.initial_speeds;
    for (SpeedReport& speed : speeds) speed.item_seconds *= static_cast<float>(state.model.mode_count);
    if (!state.known_layout.speeds.empty()) speeds = state.known_layout.speeds;
    if (!speeds.empty() && state.has_shared_groups) queue.apply_reports(speeds);
    return queue;
  }
  std::vector<uint32_t> item_ids(frames.positions.size());
  std::iota(item_ids.begin(), item_ids.end(), 0);
  const WorkGroup group{.item_count = static_cast<uint32_t>(item_ids.size()),
                        .holders = {communicator.node_index()}};
  return {{&group, 1},
          communicator.node_count(),
          communicator.node_index(),
          item_ids,
          {.detached_nodes = state.known_layout.detached_nodes}};
}

}  // namespace

Result<RoundSums> RoundSums::create(Communicator& communicator, const NodeState& state) {
  LOCKSTEP_ASSIGN_OR_RETURN(SumExchange exchange,
                            SumExchange::create(communicator, *state.region.gang_region));
  return RoundSums(state, communicator.node_index(), std::move(exchange),
                   make_work_queue(communicator, state));
}

const std::vector<Rectangle>& RoundSums::list_stored_patches() {
  if (std::ranges::equal(stored_patch_roles_, queue_.get_roles())) return stored_patches_;
  stored_patch_roles_ = get_roles();
  stored_patches_ = exchange_.list_stored_areas(stored_patch_roles_);
  for (Rectangle& patch : stored_patches_) patch = convert_from_planar(patch);
  return stored_patches_;
}

void RoundSums::write_reports(const NodeRoles& roles, std::span<SpeedReport> reports) {
  if (!queue_.has_shared_groups()) return;
  queue_.record_link_delay(exchange_.take_link_delay());
  queue_.write_reports(roles, reports);
}

void RoundSums::start_array_sum(SumKey key, std::span<int32_t> sums) {
  if (state_->checks_sums) unchecked_sums_.push_back({key, sums, list_stored_patches()});
  if (state_->has_dense_sums) {
    dense_array_roles_.emplace(key.get_id(), get_roles());
    return;
  }
  started_ids_.insert(key.get_id());
  exchange_.start_region_sum(key.get_id(), queue_.get_roles(),
                             state_->region.make_array_patch(sums, state_->region.area));
  subtract_array_results();
}

void RoundSums::add_array_terms(SumKey key, std::span<int32_t> sums,
                                std::span<const uint32_t> frame_indices) {
  post_messages();
  if (state_->checks_sums) checksums_.add_terms(key.round, sums, frame_indices);
  if (state_->has_dense_sums) {
    start_dense_sum(key, dense_array_roles_.extract(key.get_id()).mapped(), sums);
    return;
  }
  if (frame_indices.empty()) return;
  std::vector<Rectangle> areas;
  areas.reserve(frame_indices.size());
  for (const uint32_t index : frame_indices)
    areas.push_back(convert_to_planar(state_->get_frame_reach(index)));
  exchange_.add_region_terms(key.get_id(), state_->region.make_array_patch(sums, state_->region.area), areas);
  subtract_array_results();
}

void RoundSums::start_dense_sum(SumKey key, std::span<const NodeRole> roles, std::span<int32_t> values) {
  started_ids_.insert(key.get_id());
  exchange_.start_dense_sum(key.get_id(), roles, values);
  subtract_array_results();
}

void RoundSums::subtract_array_results() {
  std::erase_if(unchecked_sums_, [this](const UncheckedSum& sum) {
    if (!is_complete(sum.key)) return false;
    checksums_.subtract_results(sum.key.round, sum.sums, sum.stored_patches);
    return true;
  });
}

uint32_t RoundSums::take_array_checksum(uint32_t end_round) {
  LOCKSTEP_CHECK(is_detached() || !status_.ok() ||
                 std::ranges::none_of(unchecked_sums_,
                                      [&](const UncheckedSum& sum) { return sum.key.round < end_round; }));
  return checksums_.take_checksum(end_round);
}

void RoundSums::record_defect(Defect defect) {
  if (!status_.ok()) return;
  status_ = {ErrorCode::kDefectiveNode, defect.reason};
  defect_ = std::move(defect);
}

bool RoundSums::is_complete(SumKey key) const {
  return status_.ok() && !is_detached() && started_ids_.contains(key.get_id()) &&
         exchange_.is_complete(key.get_id());
}

void RoundSums::call_after_sum(SumKey key, std::function<void()> function) {
  deferred_calls_.emplace_back(key, std::move(function));
}

void RoundSums::post_messages() {
  for (const NodeMessage& message : queue_.take_messages())
    exchange_.post_message(message.node_index, message.bytes);
}

Status RoundSums::poll() {
  post_messages();
  if (status_.ok()) status_ = exchange_.poll();
  if (status_.ok()) status_ = handle_events();
  return status_;
}

Status RoundSums::wait_for_event() {
  post_messages();
  if (status_.ok()) status_ = exchange_.wait_for_event();
  if (status_.ok()) status_ = handle_events();
  return status_;
}

Status RoundSums::handle_events() {
  for (;;) {
    if (is_detached()) return make_error(ErrorCode::kCancelled, "node {} is detached", node_index_);
    subtract_array_results();
    while (const std::optional<NodeMessage> message = exchange_.take_message())
      LOCKSTEP_RETURN_IF_ERROR(queue_.handle_message(*message, Clock::now()));
    if (deferred_calls_.empty() || !is_complete(deferred_calls_.front().first)) return {};
    const std::function<void()> function = std::move(deferred_calls_.front().second);
    deferred_calls_.pop_front();
    function();
    post_messages();
    LOCKSTEP_RETURN_IF_ERROR(exchange_.poll());
  }
}

}  // namespace lockstep::ptycho
