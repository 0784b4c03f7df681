#include "collectives/active_ranks.h"

namespace lockstep::collectives {

Status ActiveRanks::check_all_active(std::string_view operation_name) const {
  if (!is_restricted()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} needs all ranks, so the body of run_on_first_ranks cannot call it", operation_name);
}

Task ActiveRanks::begin_body(uint32_t active_rank_count) {
  const Topology& topology = context_.topology;
  context_.memory->get_rank_control(topology.local_rank).active_rank_count = active_rank_count;
  // Local rank 0 publishes no checkpoint between two bodies.
  checkpoint_count_ = control_.checkpoint_count;
  co_await barrier_.synchronize();
  for (uint32_t local_rank = 0; local_rank < topology.local_rank_count; ++local_rank) {
    const uint32_t other_count = context_.memory->get_rank_control(local_rank).active_rank_count;
    if (other_count == active_rank_count) continue;
    const Status error = make_error(
        ErrorCode::kInvalidArgument,
        "run_on_first_ranks: rank {} passed active_rank_count {}, but rank {} passed {}", topology.rank,
        active_rank_count, topology.get_first_local_rank() + local_rank, other_count);
    co_await context_.executor.report_error(error);
  }
  // No barrier follows a body that fails, so this one keeps the next call from replacing an unread count.
  co_await barrier_.synchronize();
  ++started_body_count_;
  set_active_rank_count(active_rank_count);
  if (topology.local_rank >= active_rank_count) log_.begin_idle_period();
}

void ActiveRanks::publish_checkpoint() {
  if (!is_restricted() || context_.topology.local_rank != 0) return;
  control_.checkpoints[control_.checkpoint_count % control_.checkpoints.size()] = log_.latest_record();
  ++control_.checkpoint_count;
  wake_idle_ranks();
}

void ActiveRanks::finish_body(const Status& result) {
  if (context_.topology.local_rank == 0) {
    control_.latest_record = log_.latest_record();
    control_.started_call_count = calls_.started_count();
    control_.node_barrier_step = barrier_.step();
    control_.error_code = result.code();
    auto& message = control_.error_message;
    message[result.message().copy(message.data(), message.size() - 1)] = '\0';
    control_.finished_body_count = started_body_count_;
    wake_idle_ranks();
  }
  set_active_rank_count(std::nullopt);
}

OperationRecord ActiveRanks::pop_checkpoint() {
  return control_.checkpoints[checkpoint_count_++ % control_.checkpoints.size()];
}

Status ActiveRanks::rejoin_active_ranks() {
  log_.end_idle_period(control_.latest_record);
  calls_.skip_to_call(control_.started_call_count);
  barrier_.skip_to_step(control_.node_barrier_step);
  set_active_rank_count(std::nullopt);
  if (control_.error_code == ErrorCode::kOk) return {};
  return {control_.error_code, control_.error_message.data()};
}

void ActiveRanks::set_active_rank_count(std::optional<uint32_t> rank_count) {
  active_rank_count_ = rank_count;
  barrier_.set_rank_count(rank_count.value_or(context_.topology.local_rank_count));
  calls_.set_rank_count(rank_count.value_or(context_.topology.local_rank_count));
}

void ActiveRanks::wake_idle_ranks() {
  context_.waker.wake_ranks([this](uint32_t local_rank) { return local_rank >= *active_rank_count_; });
}

}  // namespace lockstep::collectives
