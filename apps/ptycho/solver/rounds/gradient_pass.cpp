#include "ptycho/solver/rounds/gradient_pass.h"

#include <numeric>

namespace lockstep::ptycho {
namespace {

/// How often the first rank advances the sums between its frames. A thread would instead wake for each
/// message.
constexpr Duration kPollInterval = std::chrono::microseconds(300);
/// Fewer interior frames hide less time than their second merge costs.
constexpr int64_t kMinimumInteriorFrameCount = 32;

void merge_indices(std::vector<uint32_t>& indices, std::span<const uint32_t> others) {
  const auto middle = indices.insert(indices.end(), others.begin(), others.end());
  std::inplace_merge(indices.begin(), middle, indices.end());
}

}  // namespace

GradientPass::GradientPass(Communicator& communicator, const NodeState& state, TeamJobs& jobs,
                           RoundSums& sums, uint64_t& pass_count)
    : communicator_(&communicator),
      state_(&state),
      jobs_(&jobs),
      sums_(&sums),
      queue_(&sums.get_queue()),
      pass_count_(&pass_count),
      plans_(state.rule.get_object_slot_count()) {
  if (state.rule.object_delay == 0 && !state.has_dense_sums) find_interior_frames();
}

void GradientPass::find_interior_frames() {
  std::vector<Rectangle> shared_areas;
  const std::vector<Rectangle>& areas = state_->region.gang_region->node_areas;
  for (size_t node = 0; node < areas.size(); ++node) {
    const Rectangle overlap = areas[node].intersect(areas[communicator_->node_index()]);
    if (node != communicator_->node_index() && !overlap.is_empty()) shared_areas.push_back(overlap);
  }
  for (size_t index = 0; index < state_->frames.get_held_positions().size(); ++index) {
    const Rectangle reach = convert_to_planar(state_->get_frame_reach(index));
    is_interior_.push_back(std::ranges::all_of(
        shared_areas, [&](const Rectangle& area) { return area.intersect(reach).is_empty(); }));
  }
  if (shared_areas.empty() || std::ranges::count(is_interior_, true) < kMinimumInteriorFrameCount)
    is_interior_.clear();
}

void GradientPass::start_round(const RoundPlan& plan) {
  const TimePoint now = Clock::now();
  if (start_time_) queue_->record_overhead(now - *start_time_ - idle_duration_ - frame_duration_);
  start_time_ = now;
  idle_duration_ = frame_duration_ = {};
  own_totals_ = {};
  round_ = plan.pass.round;
  // The deferred terms are of a round whose slot differs, because the object's delay is positive.
  (plans_[state_->rule.get_object_slot(round_)] = plan).pass.number = ++*pass_count_;
  sums_->start_array_sum({SumKind::kObject, round_}, state_->get_object_sums(round_));
  if (plan.computes_weights) sums_->start_array_sum({SumKind::kWeights, round_}, state_->object_weights);

  std::vector<uint32_t> frame_indices = queue_->start_round(round_, now);
  needs_measurement_ = frame_indices.empty() && !state_->frames.positions.empty();
  measurement_pass_ = {++*pass_count_,
                       round_,
                       plan.pass.view_index,
                       {.computes_probe_gradient = false, .shifts_probe = plan.pass.options.shifts_probe},
                       /*discards_terms=*/true};
  if (!is_interior_.empty()) {
    const auto interior =
        std::ranges::stable_partition(frame_indices, [&](uint32_t index) { return !is_interior_[index]; });
    interior_frames_.assign(interior.begin(), interior.end());
    frame_indices.erase(interior.begin(), interior.end());
  }
  start_own_frames(std::move(frame_indices));
  send_deferred_terms();
}

void GradientPass::start_own_frames(std::vector<uint32_t> frame_indices) {
  job_frames_ = std::move(frame_indices);
  jobs_->start_frames(get_plan(round_).pass, job_frames_);
}

Result<PassWork> GradientPass::finish_frames() {
  const RoundPlan& plan = get_plan(round_);
  for (;;) {
    LOCKSTEP_ASSIGN_OR_RETURN(const Interruption interruption, process_own_frames());
    std::vector<uint32_t> frame_indices = cancel_own_frames();
    merge_indices(frame_indices, std::exchange(queued_frames_, {}));
    if (interruption == Interruption::kEarlierRound) {
      stop_own_frames();
      LOCKSTEP_RETURN_IF_ERROR(process_received_frames());
      start_own_frames(std::move(frame_indices));
      continue;
    }
    if (interruption == Interruption::kLate) {
      const size_t old_count = frame_indices.size();
      queue_->hand_off_items(frame_indices, interior_frames_.size() + jobs_->count_unfinished_frames(),
                             Clock::now());
      handoff_count_ += old_count - frame_indices.size();
    }
    if (!frame_indices.empty()) {
      job_frames_ = std::move(frame_indices);
      jobs_->continue_frames(job_frames_);
      continue;
    }
    // A handoff must not wait for a rank that has lost its CPU.
    if (interruption == Interruption::kLate) LOCKSTEP_RETURN_IF_ERROR(sums_->poll());
    stop_own_frames();
    if (interior_frames_.empty()) break;
    send_terms(plan, std::exchange(computed_frames_, {}));
    start_own_frames(std::exchange(interior_frames_, {}));
  }
  // Packing and sending would keep the other ranks idle.
  if (jobs_->get_team().get_rank_count() > 1 && state_->rule.object_delay > 0 && !state_->has_dense_sums &&
      !plan.computes_weights && !plan.computes_probe_weights) {
    deferred_round_ = round_;
  } else {
    send_terms(plan, std::exchange(computed_frames_, {}));
  }
  return PassWork{own_totals_.frame_count, Clock::now() - *start_time_};
}

Result<GradientPass::Interruption> GradientPass::process_own_frames() {
  const TimelineSpan span(*communicator_, "frames");
  for (;;) {
    LOCKSTEP_RETURN_IF_ERROR(sums_->poll());
    if (const std::optional<uint64_t> round = queue_->get_received_round()) {
      if (*round < round_) return Interruption::kEarlierRound;
      merge_indices(queued_frames_, queue_->take_received_items().item_indices);
    }
    const TimePoint now = Clock::now();
    const FrameTotals totals = jobs_->get_frame_totals();
    const WorkProgress progress{
        own_totals_.frame_count + totals.frame_count,
        jobs_->count_unfinished_frames() + queued_frames_.size() + interior_frames_.size(),
        own_totals_.duration + totals.duration};
    if (queue_->update_progress(progress, now) && get_plan(round_).allows_handoff) return Interruption::kLate;
    if (!jobs_->process_frames(now + kPollInterval)) return Interruption::kNone;
  }
}

std::vector<uint32_t> GradientPass::cancel_own_frames() {
  std::vector<uint32_t> remaining_frames = jobs_->cancel_frames();
  std::vector<uint32_t> frame_indices;
  std::ranges::set_difference(job_frames_, remaining_frames, std::back_inserter(frame_indices));
  merge_indices(computed_frames_, frame_indices);
  return remaining_frames;
}

void GradientPass::stop_own_frames() {
  const FrameTotals totals = jobs_->stop_frames();
  own_totals_.frame_count += totals.frame_count;
  own_totals_.duration += totals.duration;
  record_totals(round_, totals);
  if (totals.frame_count > 0) jobs_->merge_terms(get_plan(round_).pass);
}

void GradientPass::record_totals(uint32_t round, const FrameTotals& totals) {
  state_->node_errors[round] += totals.error;
  queue_->record_items(totals.frame_count, totals.duration);
  frame_duration_ += totals.duration;
  unreported_frame_duration_ += totals.duration;
}

Result<FrameTotals> GradientPass::process_frames(const FramePass& pass,
                                                 std::span<const uint32_t> frame_indices) {
  const TimelineSpan span(*communicator_, "frames");
  jobs_->start_frames(pass, frame_indices);
  while (jobs_->process_frames(Clock::now() + kPollInterval)) LOCKSTEP_RETURN_IF_ERROR(sums_->poll());
  return jobs_->stop_frames();
}

Status GradientPass::process_received_frames() {
  const TimelineSpan span(*communicator_, "received frames");
  const ItemBatch batch = queue_->take_received_items();
  // The sum of a round is complete only with these frames, so its plan and its view still exist.
  LOCKSTEP_CHECK(batch.round + state_->rule.object_delay >= round_);
  const RoundPlan& plan = get_plan(static_cast<uint32_t>(batch.round));
  LOCKSTEP_ASSIGN_OR_RETURN(const FrameTotals totals, process_frames(plan.pass, batch.item_indices));
  record_totals(plan.pass.round, totals);
  jobs_->merge_terms(plan.pass);
  send_terms(plan, batch.item_indices);
  return {};
}

void GradientPass::send_terms(const RoundPlan& plan, std::span<const uint32_t> frame_indices) {
  const FramePass& pass = plan.pass;
  // The object's terms can complete the round's sum, upon which the probe's sum starts.
  if (plan.computes_probe_weights) jobs_->add_probe_weights(pass, frame_indices);
  if (pass.options.refines_positions) {
    std::vector<Position> corrections;
    for (const uint32_t index : frame_indices) corrections.push_back(state_->next_corrections[index]);
    queue_->publish_values({pass.round, {frame_indices.begin(), frame_indices.end()}},
                           std::as_bytes(std::span(corrections)));
  }
  sums_->add_array_terms({SumKind::kObject, pass.round}, jobs_->get_object_terms(pass), frame_indices);
  if (!plan.computes_weights) return;
  jobs_->add_object_weights(WeightVersion::kNext, pass.view_index, frame_indices);
  sums_->add_array_terms({SumKind::kWeights, pass.round}, state_->object_weights, frame_indices);
}

void GradientPass::send_deferred_terms() {
  if (const std::optional<uint32_t> round = std::exchange(deferred_round_, std::nullopt))
    send_terms(get_plan(*round), std::exchange(computed_frames_, {}));
}

Status GradientPass::wait_until(const std::function<bool()>& is_done, Duration& total_wait) {
  if (is_done()) return {};
  send_deferred_terms();
  LOCKSTEP_RETURN_IF_ERROR(sums_->poll());
  while (!is_done()) {
    if (queue_->get_received_round()) {
      LOCKSTEP_RETURN_IF_ERROR(process_received_frames());
      LOCKSTEP_RETURN_IF_ERROR(sums_->poll());
      continue;
    }
    const TimePoint start_time = Clock::now();
    queue_->announce_idle(start_time);
    LOCKSTEP_RETURN_IF_ERROR(std::exchange(needs_measurement_, false) ? measure_speed(is_done)
                                                                      : sums_->wait_for_event());
    const Duration duration = Clock::now() - start_time;
    idle_duration_ += duration;
    total_wait += duration;
  }
  return {};
}

Status GradientPass::measure_speed(const std::function<bool()>& is_done) {
  // All ranks compute for as long as in a round, because a starved machine runs one thread or a short burst
  // at full speed.
  const TimelineSpan span(*communicator_, "measure speed");
  std::vector<uint32_t> frame_indices(state_->frames.positions.size());
  std::iota(frame_indices.begin(), frame_indices.end(), 0);
  jobs_->start_frames(measurement_pass_, frame_indices);
  while (jobs_->process_frames(Clock::now() + kPollInterval)) {
    LOCKSTEP_RETURN_IF_ERROR(sums_->poll());
    if (is_done() || queue_->get_received_round()) break;
  }
  jobs_->cancel_frames();
  const FrameTotals totals = jobs_->stop_frames();
  queue_->record_items(totals.frame_count, totals.duration);
  jobs_->merge_terms(measurement_pass_);
  const ObjectRegion& region = state_->region;
  for (const Rectangle& patch : region.patches) {
    int32_t* terms = region.get_view(jobs_->get_object_terms(measurement_pass_), patch).data;
    for (int64_t row = 0; row < 2 * patch.row_count; ++row)
      std::fill_n(terms + row * region.stride, patch.column_count, 0);
  }
  return {};
}

void GradientPass::start_weight_sum(SumKey key, WeightVersion version, uint32_t view_index) {
  sums_->start_array_sum(key, state_->object_weights);
  jobs_->add_object_weights(version, view_index, queue_->get_assigned_items());
  sums_->add_array_terms(key, state_->object_weights, queue_->get_assigned_items());
}

Result<int64_t> GradientPass::compute_error(FramePass pass) {
  needs_measurement_ = false;
  pass.number = ++*pass_count_;
  pass.options.computes_object_gradient = pass.options.computes_probe_gradient = false;
  LOCKSTEP_ASSIGN_OR_RETURN(const FrameTotals totals, process_frames(pass, queue_->get_assigned_items()));
  unreported_frame_duration_ += totals.duration;
  return totals.error;
}

}  // namespace lockstep::ptycho
