#include "ptycho/solver/rounds/reconstruction.h"

#include <bit>
#include <cstring>

#include "ptycho/solver/model/initial_probe.h"
#include "ptycho/solver/rounds/updates.h"
#include "ptycho/solver/rounds/value_hash.h"

namespace lockstep::ptycho {

Reconstruction::Reconstruction(Communicator& communicator, const NodeState& state, RoundViews views,
                               TeamJobs jobs)
    : communicator_(&communicator), state_(&state), views_(std::move(views)), jobs_(std::move(jobs)) {}

Result<Reconstruction> Reconstruction::create(Communicator& communicator, const NodeState& state) {
  LOCKSTEP_ASSIGN_OR_RETURN(RoundViews views, RoundViews::create(communicator, state));
  LOCKSTEP_ASSIGN_OR_RETURN(TeamJobs jobs, TeamJobs::create(communicator, views.get_views()));
  Reconstruction reconstruction(communicator, state, std::move(views), std::move(jobs));
  NodeArrayAllocator allocator;
  allocator.add_value(reconstruction.outcome_);
  LOCKSTEP_ASSIGN_OR_RETURN(reconstruction.buffer_, allocator.allocate_arrays(communicator));
  // Its connections open during the rest of the set-up.
  if (communicator.local_rank() == 0) LOCKSTEP_RETURN_IF_ERROR(reconstruction.prepare_run());
  return reconstruction;
}

Status Reconstruction::prepare_run() {
  LOCKSTEP_ASSIGN_OR_RETURN(RoundSums sums, RoundSums::create(*communicator_, *state_));
  run_ = std::make_unique<Run>(Run{std::move(sums)});
  return {};
}

Status Reconstruction::start_from_probe(Probe probe, bool is_on_all_nodes) {
  round_ = 0;
  if (communicator_->local_rank() == 0) {
    std::ranges::fill(state_->replicated_buffer.as_span<int32_t>(), 0);
    for (const std::span<int64_t> errors : {state_->node_errors, state_->error_sums})
      std::ranges::fill(errors, 0);
    for (const std::span<Position> corrections : {state_->corrections, state_->next_corrections})
      std::ranges::fill(corrections, Position{});
    for (const Rectangle& patch : state_->region.patches) reset_object_patch(*state_, patch);
  }
  if ((is_on_all_nodes ? communicator_->local_rank() : communicator_->rank()) == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(probe, prepare_probe(std::move(probe), state_->model.mode_count,
                                                   state_->frames.scan.mean_frame_intensity));
    set_initial_probe(*state_, probe);
  }
  if (is_on_all_nodes) return {};
  // The other nodes' copies are zero, so this sum is a broadcast.
  initial_probe_request_ = communicator_->start_node_allreduce(state_->replicated_buffer.as_span<int32_t>());
  return {};
}

Status Reconstruction::sum_restored_values(std::span<int32_t> values) {
  const SumKey key{SumKind::kRestoredValues, round_};
  run_->sums.start_dense_sum(key, get_roles(), values);
  Status status = run_->sums.poll();
  while (status.ok() && !run_->sums.is_complete(key)) status = run_->sums.wait_for_event();
  return is_detached() ? Status() : status;
}

Status Reconstruction::run_on_team(const std::function<Status()>& run_rounds) {
  LOCKSTEP_RETURN_IF_ERROR(initial_probe_request_.wait());
  communicator_->set_background_progress(false);
  const auto run_first_body = [&] {
    Status status = run_first_rank(run_rounds);
    jobs_.dismiss_helpers();
    run_.reset();
    return status;
  };
  Status status = communicator_->run_on_first_ranks(1, run_first_body, [&] { jobs_.serve_jobs(); });
  communicator_->set_background_progress(true);
  return status;
}

Status Reconstruction::run_first_rank(const std::function<Status()>& run_rounds) {
  if (!run_) LOCKSTEP_RETURN_IF_ERROR(prepare_run());
  run_->pass.emplace(*communicator_, *state_, jobs_, run_->sums, pass_count_);
  if (!state_->frames.groups.empty())
    run_->cross_checks = std::make_unique<CrossChecks>(*communicator_, *state_);
  run_->errors.emplace(*state_, run_->sums, jobs_, *run_->pass, run_->cross_checks.get(), statistics_,
                       round_);
  run_->first_round = round_;
  // The next wait returns any error again.
  jobs_.set_poll_function([this] { static_cast<void>(run_->sums.poll()); });
  views_.restart_at_round(round_);
  scalars_ = *state_->scalars;
  // A joining node may be detached before it starts. Its first round then fails like any later one.
  if (Status status = initialize_step_sizes(); !status.ok() && !is_detached()) return status;
  // A checkpoint does not store pending weights.
  if (scalars_.next_weight_round.value_or(round_) < round_)
    run_->pass->start_weight_sum({SumKind::kWeights, *scalars_.next_weight_round}, WeightVersion::kNext, 0);
  LOCKSTEP_RETURN_IF_ERROR(run_rounds());
  return run_->sums.finish();
}

Status Reconstruction::initialize_step_sizes() {
  const SumKey key{SumKind::kInitialWeights, round_};
  run_->pass->start_weight_sum(key, WeightVersion::kCurrent, 0);
  Duration wait_duration{};
  LOCKSTEP_RETURN_IF_ERROR(run_->pass->wait_for_sum(key, wait_duration));
  WeightScales& scales = scalars_.weight_scales;
  for (size_t index = 0; index < state_->region.patches.size(); ++index)
    measure_patch_weight(*state_, index, scales.scale);
  std::vector<int32_t>& values = run_->setup_values;
  values.resize(communicator_->node_count() + 1);
  values[communicator_->node_index()] = std::bit_cast<int32_t>(state_->get_maximum_node_weight());
  values.back() = static_cast<int32_t>(get_team().get_rank_count());
  const SumKey setup_key{SumKind::kSetup, round_};
  run_->sums.start_dense_sum(setup_key, get_roles(), values);
  run_->sums.call_after_sum(setup_key,
                            [this] { statistics_.computing_rank_count = run_->setup_values.back(); });
  // A checkpoint has the greatest weight.
  if (round_ == 0) {
    LOCKSTEP_RETURN_IF_ERROR(run_->pass->wait_for_sum(setup_key, wait_duration));
    // Floats that are not negative have the order of their bits.
    scales.maximum_weight = scalars_.latest_maximum_weight =
        std::bit_cast<float>(*std::max_element(values.begin(), values.end() - 1));
  }
  const ObjectUpdate update{.weight_scales = scales};
  jobs_.start_update(update);
  finish_update(update);
  return {};
}

Status Reconstruction::sum_values(SumKind kind, std::span<int32_t> values) {
  run_->sums.start_dense_sum({kind, round_}, run_->sums.get_queue().get_roles(), values);
  Duration wait_duration{};
  return run_->pass->wait_for_sum({kind, round_}, wait_duration);
}

void Reconstruction::start_gradients() {
  if (run_->plan) return;
  const UpdateRule& rule = state_->rule;
  const bool is_probe_round = rule.is_probe_round(round_);
  const bool computes_weights = scalars_.next_weight_round == round_;
  // With a handoff, the probe's sum starts only after the object's, which needs a longer delay.
  const RoundPlan& plan = run_->plan.emplace(RoundPlan{
      .pass = {.round = round_,
               .view_index = views_.get_view_index(round_),
               .options = make_pass_options(rule, round_, computes_weights)},
      .computes_weights = computes_weights,
      .computes_probe_weights = is_probe_round && std::exchange(scalars_.needs_probe_weights, false),
      .allows_handoff =
          state_->can_hand_off_frames() && (!is_probe_round || rule.probe_delay > rule.object_delay)});
  scalars_.object_sum_scales[rule.get_object_slot(round_)] = state_->get_object_quantization().scale;
  if (is_probe_round) {
    scalars_.probe_sum_headers[rule.get_probe_slot(round_)] = {state_->get_probe_quantization().scale,
                                                               plan.computes_probe_weights};
    state_->get_probe_sums(round_).set_maximum_object_weight(communicator_->node_index(),
                                                             state_->get_maximum_node_weight());
  }
  if (plan.pass.options.refines_positions) run_->correction_round = round_;
  statistics_.add_roles(run_->sums.get_queue().get_roles());
  views_.copy_state(round_);
  if (run_->cross_checks) start_frame_checks();
  run_->pass->start_round(plan);
}

void Reconstruction::start_frame_checks() {
  const std::vector<uint32_t> frame_indices = run_->cross_checks->select_frames(round_, get_roles());
  // During the frames, another rank could decode the same one.
  for (const uint32_t index : frame_indices) {
    if (!state_->frames.is_decoded(index)) state_->frames.decode_borrowed_frame(index);
  }
  jobs_.get_checks().start_round(round_, frame_indices);
}

void Reconstruction::finish_frame_checks(FramePass pass) {
  pass.number = ++pass_count_;
  jobs_.finish_checks(pass);
  if (std::optional<Defect> defect = run_->cross_checks->record_checks(jobs_.get_checks().get_checks()))
    run_->sums.record_defect(std::move(*defect));
}

Result<PassWork> Reconstruction::compute_gradients() {
  start_gradients();
  const RoundPlan plan = *std::exchange(run_->plan, std::nullopt);
  LOCKSTEP_ASSIGN_OR_RETURN(const PassWork work, run_->pass->finish_frames());
  if (run_->cross_checks) finish_frame_checks(plan.pass);
  if (state_->rule.is_probe_round(round_)) {
    const auto start_sum = [this, round = round_, roles = run_->sums.get_roles()] {
      start_probe_sum(round, roles);
    };
    if (plan.allows_handoff) {
      run_->sums.call_after_sum({SumKind::kObject, round_}, start_sum);
    } else {
      start_sum();
    }
  }
  // A poll here would keep the other ranks idle. The next wait or the next round's frames have one.
  return work;
}

void Reconstruction::start_probe_sum(uint32_t round, const NodeRoles& roles) {
  const ProbeSums& sums = state_->get_probe_sums(round);
  sums.set_error(state_->node_errors[round]);
  sums.get_node_times()[communicator_->node_index()] = take_frame_microseconds();
  run_->sums.write_reports(roles, sums.get_speed_reports());
  const bool has_weights = scalars_.probe_sum_headers[state_->rule.get_probe_slot(round)].has_weights;
  if (state_->checks_sums) seal_values(sums.get_values(has_weights), sums.get_checksum());
  run_->sums.start_dense_sum({SumKind::kProbe, round}, roles, sums.get_values(has_weights));
}

int32_t Reconstruction::take_frame_microseconds() {
  const int64_t microseconds = run_->pass->take_frame_duration() / std::chrono::microseconds(1);
  return static_cast<int32_t>(std::min<int64_t>(microseconds, INT32_MAX));
}

Status Reconstruction::wait_for_object_sums(uint32_t round) {
  if (scalars_.next_weight_round == round)
    LOCKSTEP_RETURN_IF_ERROR(run_->pass->wait_for_sum({SumKind::kWeights, round}, statistics_.object_wait));
  if (round < run_->first_round) return {};
  LOCKSTEP_RETURN_IF_ERROR(run_->pass->wait_for_sum({SumKind::kObject, round}, statistics_.object_wait));
  if (run_->correction_round != round) return {};
  run_->correction_round.reset();
  WorkQueue& queue = run_->sums.get_queue();
  LOCKSTEP_RETURN_IF_ERROR(
      run_->pass->wait_until([&] { return queue.has_all_values(round); }, statistics_.object_wait));
  const ItemValues values = queue.take_values(round);
  LOCKSTEP_CHECK(values.bytes.size() == values.item_indices.size() * sizeof(Position));
  for (size_t index = 0; index < values.item_indices.size(); ++index) {
    std::memcpy(&state_->next_corrections[values.item_indices[index]],
                &values.bytes[index * sizeof(Position)], sizeof(Position));
  }
  return {};
}

Status Reconstruction::wait_for_probe_sums(uint32_t round) {
  if (round < run_->first_round) return {};
  LOCKSTEP_RETURN_IF_ERROR(run_->pass->wait_for_sum({SumKind::kProbe, round}, statistics_.probe_wait));
  const bool has_weights = scalars_.probe_sum_headers[state_->rule.get_probe_slot(round)].has_weights;
  if (!state_->checks_sums || compute_checksum(state_->get_probe_sums(round).get_values(has_weights)) == 0)
    return {};
  run_->sums.record_defect({std::nullopt, fmt::format("the sum for the probe in round {} is wrong", round)});
  return run_->sums.get_status();
}

Status Reconstruction::apply_gradients() {
  const TimelineSpan span(*communicator_, "update");
  const UpdateRule& rule = state_->rule;
  std::optional<uint32_t> sum_round;
  if (round_ >= rule.object_delay)
    LOCKSTEP_RETURN_IF_ERROR(wait_for_object_sums(sum_round.emplace(round_ - rule.object_delay)));
  if (rule.is_probe_round(int64_t{round_} - rule.probe_delay))
    LOCKSTEP_RETURN_IF_ERROR(wait_for_probe_sums(round_ - rule.probe_delay));
  NodeRoles old_roles = run_->sums.get_roles();
  const ObjectUpdate update = plan_update(sum_round, views_.get_view_index(round_ + 1));
  jobs_.start_update(update);
  update_replicated_state();
  finish_update(update);
  ++round_;
  handle_role_changes(std::move(old_roles));
  if (std::isnormal(scalars_.peak_intensity)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the solver diverged: the probe's peak intensity is {} in round {}",
                    scalars_.peak_intensity, round_);
}

ObjectUpdate Reconstruction::plan_update(std::optional<uint32_t> round, uint32_t view_index) const {
  ObjectUpdate update{views_.get_view_index(round_), view_index, std::nullopt, round};
  if (!round) return update;
  if (scalars_.next_weight_round == round) update.weight_scales = scalars_.next_weight_scales;
  update.sum_scale = scalars_.object_sum_scales[state_->rule.get_object_slot(*round)];
  return update;
}

void Reconstruction::finish_update(const ObjectUpdate& update) {
  jobs_.finish_job();
  if (update.weight_scales) jobs_.clear_dense_sums(state_->object_weights);
  if (update.sum_round) jobs_.clear_dense_sums(state_->get_object_sums(*update.sum_round));
}

void Reconstruction::update_replicated_state() {
  const UpdateRule& rule = state_->rule;
  ReplicatedScalars& scalars = *state_->scalars = scalars_;
  if (scalars.next_weight_round && *scalars.next_weight_round + rule.object_delay == round_) {
    std::ranges::copy(state_->next_illumination, state_->illumination.begin());
    std::ranges::copy(state_->next_corrections, state_->corrections.begin());
    scalars.weight_scales = scalars.next_weight_scales;
    scalars.next_weight_round.reset();
  }
  if (rule.is_probe_round(int64_t{round_} - rule.probe_delay)) apply_probe_sums(round_ - rule.probe_delay);
  scalars_ = scalars;
}

void Reconstruction::apply_probe_sums(uint32_t round) {
  ReplicatedScalars& scalars = *state_->scalars;
  const ProbeSums& sums = state_->get_probe_sums(round);
  const ProbeSumHeader header = scalars.probe_sum_headers[state_->rule.get_probe_slot(round)];
  const ScanSummary& scan = state_->frames.scan;
  const double error = scalars.latest_error.emplace(compute_mean_error(sums.get_error(), scan.frame_count));
  scalars.residual_amplitude =
      static_cast<float>(std::sqrt(error * scan.mean_frame_intensity / scan.frame_shape.pixel_count()));
  scalars.latest_maximum_weight = sums.get_maximum_object_weight();
  statistics_.add_frame_times(*communicator_, sums.get_node_times());
  run_->sums.get_queue().apply_reports(sums.get_speed_reports());
  if (header.has_weights) convert_probe_weights(*state_, sums.get_weights());
  add_probe_prior_gradient(*state_, sums.get_gradient(), header.scale);
  update_probe(*state_, sums.get_gradient(), header.scale);
  views_.mark_probe_changed();
  std::ranges::fill(sums.get_values(header.has_weights), 0);
  analyze_probe(*state_, round_ + 1);
}

void Reconstruction::handle_role_changes(NodeRoles old_roles) {
  const std::span<const NodeRole> roles = get_roles();
  bool has_new_follower = false;
  for (size_t node = 0; node < roles.size(); ++node) {
    if (adds_terms(old_roles[node]) && !adds_terms(roles[node])) {
      old_roles[node] = NodeRole::kLeaf;
      has_new_follower = true;
    }
  }
  if (has_new_follower) run_->errors->end_range(round_, std::move(old_roles));
  run_->errors->start_sums(round_ - std::min(round_, state_->rule.object_delay));
}

Status Reconstruction::wait_for_error_sums(uint32_t end_round) {
  for (uint32_t round = round_ - std::min(round_, state_->rule.object_delay); round < end_round; ++round)
    LOCKSTEP_RETURN_IF_ERROR(wait_for_object_sums(round));
  return run_->errors->wait_for_sums(end_round);
}

void Reconstruction::start_preview_sum(std::span<int32_t> values) {
  run_->sums.start_dense_sum({SumKind::kPreview, round_}, get_roles(), values);
}

Status Reconstruction::wait_for_preview_sum(uint32_t round) {
  return run_->pass->wait_for_sum({SumKind::kPreview, round}, statistics_.probe_wait);
}

bool Reconstruction::is_first_attached_node() const {
  const std::span<const NodeRole> roles = get_roles();
  return !is_detached() && std::ranges::all_of(roles.first(communicator_->node_index()),
                                               [](NodeRole role) { return role == NodeRole::kDetached; });
}

Status Reconstruction::update_first_node() {
  if (!outcome_->has_detached_nodes) return {};
  uint32_t source = outcome_->is_detached ? UINT32_MAX : communicator_->rank();
  LOCKSTEP_RETURN_IF_ERROR(communicator_->allreduce(std::span(&source, 1), Reduction::kMinimum));
  if (source == 0) return {};
  for (const MutableByteSpan bytes :
       {state_->replicated_buffer.bytes(), std::as_writable_bytes(state_->probe_intensity),
        std::as_writable_bytes(state_->error_history),
        std::as_writable_bytes(std::span(&outcome_->final_error, 1))}) {
    if (communicator_->rank() == source) LOCKSTEP_RETURN_IF_ERROR(communicator_->send(bytes, 0));
    if (communicator_->rank() == 0) LOCKSTEP_RETURN_IF_ERROR(communicator_->receive(bytes, source));
  }
  return communicator_->node_barrier();
}

Status Reconstruction::leave_rounds() {
  outcome_->has_detached_nodes = outcome_->is_detached = true;
  result_patches_.clear();
  result_frames_.clear();
  return run_->sums.finish();
}

Result<int64_t> Reconstruction::compute_error(bool measures_fitted_frames) {
  return run_->pass->compute_error({.round = round_,
                                    .options = {.shifts_probe = state_->rule.shifts_probe(round_),
                                                .measures_fitted_frames = measures_fitted_frames}});
}

Status Reconstruction::finish_rounds() {
  const uint32_t first_round = round_ - std::min(round_, state_->rule.object_delay);
  for (uint32_t round = first_round; round < round_; ++round)
    LOCKSTEP_RETURN_IF_ERROR(wait_for_object_sums(round));
  // No frame needs an earlier view now, so the object returns to the state's own array.
  for (uint32_t round = first_round; round < round_; ++round) {
    const ObjectUpdate update = plan_update(round, 0);
    jobs_.start_update(update);
    finish_update(update);
    views_.restart_at_round(round_);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(state_->node_errors[round_], compute_error(/*measures_fitted_frames=*/false));
  run_->errors->end_range(round_ + 1, run_->sums.get_roles());
  run_->errors->start_sums(round_ + 1);
  std::vector<int32_t> node_times(communicator_->node_count());
  node_times[communicator_->node_index()] = take_frame_microseconds();
  // A node that joined late was not in the first count.
  node_times.push_back(static_cast<int32_t>(get_team().get_rank_count()));
  LOCKSTEP_RETURN_IF_ERROR(sum_values(SumKind::kFinalTimes, node_times));
  statistics_.computing_rank_count = std::max(statistics_.computing_rank_count, node_times.back());
  statistics_.add_frame_times(*communicator_, node_times);
  LOCKSTEP_RETURN_IF_ERROR(run_->errors->wait_for_sums(round_ + 1));
  const auto convert_error = [&](int64_t sum) {
    return compute_mean_error(sum, state_->frames.scan.frame_count);
  };
  std::ranges::transform(state_->error_sums.first(round_), state_->error_history.begin(), convert_error);
  outcome_->final_error = convert_error(state_->error_sums[round_]);
  outcome_->has_detached_nodes = std::ranges::count(get_roles(), NodeRole::kDetached) > 0;
  outcome_->is_detached = false;
  result_patches_ = list_stored_patches();
  const std::span<const uint32_t> frame_indices = run_->sums.get_queue().get_assigned_items();
  result_frames_.assign(frame_indices.begin(), frame_indices.end());
  return {};
}

Status Reconstruction::compute_fitted_error() {
  LOCKSTEP_ASSIGN_OR_RETURN(const int64_t error, compute_error(/*measures_fitted_frames=*/true));
  std::array<int32_t, kDigitCount> digits{};
  write_digits(error, digits);
  LOCKSTEP_RETURN_IF_ERROR(sum_values(SumKind::kFittedError, digits));
  outcome_->fitted_error = compute_mean_error(read_digits(digits), state_->frames.scan.frame_count);
  return {};
}

}  // namespace lockstep::ptycho
