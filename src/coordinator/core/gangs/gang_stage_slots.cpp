// What a GangStage requests from the scheduler, and yields to it.
#include <algorithm>

#include "common/failure_message.h"
#include "common/rank_resources.h"
#include "coordinator/core/gangs/gang_stage.h"

namespace lockstep::coordinator {

GangRequest GangStage::make_request() const {
  GangRequest request{.rank_count = spec_.process_count(),
                      .previous_nodes = attempts_.list_nodes(),
                      .avoided_workers = retry_policy_.get_avoided_workers(),
                      .minimum_rank_count = spec_.minimum_rank_count(),
                      // This and every worse defect delays all ranks.
                      .shrink_severity = proto::WORKER_DEFECT_SLOW_PROCESSOR,
                      .rank_resources = get_rank_resources(spec_),
                      .shrinks_at_once = spec_.defers_reservation(),
                      .defers_slots = spec_.defers_slots(),
                      .spare_workers = spares_.get_workers(),
                      .progress = attempts_.get_progress()};
  request.was_preempted =
      !request.previous_nodes.empty() && attempts_.get_last_attempt().info().is_preempted();
  if (spec_.minimum_initial_rank_count() == 0) return request;
  request.shrinks_at_once = true;
  if (!request.progress.has_checkpoint) {
    if (request.minimum_rank_count == 0 || request.minimum_rank_count > spec_.minimum_initial_rank_count())
      request.minimum_rank_count = spec_.minimum_initial_rank_count();
    return request;
  }
  uint32_t rank_count = 0;
  for (const WorkerSlots& node : request.previous_nodes) rank_count += node.slot_count;
  request.minimum_rank_count = std::min(request.minimum_rank_count, rank_count);
  if (request.minimum_rank_count == 0) request.rank_count = rank_count;
  return request;
}

void GangStage::request_slots() {
  const bool can_start = inputs_.are_readable(kAllPartitions) && can_commit_producers() &&
                         (!attempts_.get_last_commit() || attempts_.get_last_commit()->is_readable()) &&
                         batches_.are_ancestor_gangs_committed() &&
                         !(batches_.has_batched_input() && owner_.is_waiting_for_lost_data());
  if (!can_start || ready_time_ == 0) ready_time_ = can_start ? context_.clock.get_unix_time() : 0;
  const bool can_launch = can_start && !retry_delay_.is_pending() && !release_wait_.is_pending();
  const bool defers_reservation =
      spec_.defers_reservation() && std::ranges::any_of(inputs_.edges, [](const StageInput& input) {
        return input.producer == nullptr && !input.dataset->is_fragment_count_final();
      });
  GangRequest request = make_request();
  request.is_retry = !attempts_.get_history().attempts().empty();
  request.can_load = can_launch && spec_.defers_slots();
  request.is_ready = can_launch && (!spec_.defers_slots() || batches_.is_complete());
  request.reserves_slots =
      (spec_.reserves_slots() && !defers_reservation && !owner_.is_waiting_for_lost_data()) ||
      (can_start && (request.is_retry || spec_.defers_slots()));
  health_monitor_.set_reservation_testing(request.reserves_slots && !can_start);
  if (request.is_ready || request.reserves_slots) {
    context_.scheduler.request_gang(key_, request);
  } else {
    context_.scheduler.withdraw_gang(key_);
  }
  // The producers of a loading gang run on its own reservation.
  if ((request.is_ready || request.reserves_slots) && !spec_.defers_slots()) return reserve_producer_slots();
  context_.scheduler.set_producer_slot_count(key_, 0);
}

void GangStage::request_loading_slots() {
  GangRequest request = make_request();
  request.is_retry = attempts_.get_last_attempt().info().attempt_number() > 1;
  request.is_ready = batches_.is_complete();
  request.reserves_slots = true;
  request.loading_nodes = request.previous_nodes;
  context_.scheduler.request_gang(key_, request);
  health_monitor_.set_reservation_testing(!request.is_ready);
}

void GangStage::forward_progress() {
  if (progress_.completed_count() > progress_.total_count() || progress_.total_count() == 0) return;
  const bool can_grow = spec_.minimum_initial_rank_count() > 0 && spec_.minimum_rank_count() > 0;
  context_.scheduler.record_gang_progress(
      key_, static_cast<double>(progress_.completed_count()) / static_cast<double>(progress_.total_count()),
      can_grow ? spec_.process_count() : 0);
}

void GangStage::preempt_attempt(const std::string& reason) {
  if (!attempts_.has_active_attempt()) return;
  ++context_.counters.gang_preemption_count;
  const bool fails_job = attempts_.get_progress().is_last_attempt && !attempts_.is_awaiting_slots();
  attempts_.get_history().mutable_attempts()->rbegin()->mutable_info()->set_is_preempted(true);
  fence_uncounted_attempt(
      make_infrastructure_failure(make_error(ErrorCode::kAborted, "preempted: {}", reason)));
  if (fails_job) {
    owner_.fail_job(
        make_error(ErrorCode::kAborted,
                   "gang stage \"{}\" was preempted, and max_attempts {} allows no further attempt: {}",
                   spec_.name(), spec_.max_attempts(), reason));
  }
}

void GangStage::reserve_producer_slots() {
  context_.scheduler.set_producer_slot_count(key_,
                                             batches_.needs_task_slots() ? spec_.producer_slot_count() : 0);
}

}  // namespace lockstep::coordinator
