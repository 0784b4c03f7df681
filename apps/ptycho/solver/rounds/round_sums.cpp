#include "ptycho/solver/rounds/round_sums.h"

#include <numeric>

namespace lockstep::ptycho {
namespace {

WorkQueue make_work_queue(const Communicator& communicator, const NodeFrames& frames) {
  if (!frames.groups.empty())
    return {frames.groups, communicator.node_count(), communicator.node_index(), frames.item_ids};
  std::vector<uint32_t> item_ids(frames.positions.size());
  std::iota(item_ids.begin(), item_ids.end(), 0);
  const WorkGroup group{.item_count = static_cast<uint32_t>(item_ids.size()),
                        .holders = {communicator.node_index()}};
  return {{&group, 1}, communicator.node_count(), communicator.node_index(), item_ids};
}

}  // namespace

Result<RoundSums> RoundSums::create(Communicator& communicator, const NodeState& state) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      SumExchange exchange,
      SumExchange::create(communicator, state.sums_in_place ? SharedRegion() : *state.region.gang_region));
  return RoundSums(state, std::move(exchange), make_work_queue(communicator, state.frames));
}

void RoundSums::start_array_sum(SumKey key, std::span<int32_t> sums) {
  if (state_->sums_in_place) {
    dense_array_roles_.emplace(key.get_id(), get_roles());
    return;
  }
  started_ids_.insert(key.get_id());
  exchange_.start_region_sum(key.get_id(), queue_.get_roles(),
                             state_->region.make_array_patch(sums, state_->region.area));
}

void RoundSums::add_array_terms(SumKey key, std::span<int32_t> terms,
                                std::span<const uint32_t> frame_indices) {
  post_messages();
  if (state_->sums_in_place) {
    start_dense_sum(key, dense_array_roles_.extract(key.get_id()).mapped(), terms);
    return;
  }
  if (frame_indices.empty()) return;
  std::vector<Rectangle> areas;
  areas.reserve(frame_indices.size());
  for (const uint32_t index : frame_indices)
    areas.push_back(convert_to_planar(state_->get_frame_reach(index)));
  exchange_.add_region_terms(key.get_id(), state_->region.make_array_patch(terms, state_->region.area),
                             areas);
}

void RoundSums::start_dense_sum(SumKey key, std::span<const NodeRole> roles, std::span<int32_t> values) {
  started_ids_.insert(key.get_id());
  exchange_.start_dense_sum(key.get_id(), roles, values);
}

bool RoundSums::is_complete(SumKey key) const {
  return started_ids_.contains(key.get_id()) && exchange_.is_complete(key.get_id());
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
