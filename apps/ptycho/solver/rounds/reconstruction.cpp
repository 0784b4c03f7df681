#include "ptycho/solver/rounds/reconstruction.h"

#include "ptycho/solver/model/initial_probe.h"
#include "ptycho/solver/rounds/updates.h"

namespace lockstep::ptycho {
namespace {

/// More parts than ranks, so that a delayed rank delays no other.
constexpr size_t kWeightPartCount = 16;

}  // namespace

Reconstruction::Reconstruction(Communicator& communicator, const NodeState& state, NodeTeam team,
                               GradientPass gradient_pass)
    : communicator_(&communicator),
      state_(&state),
      team_(std::move(team)),
      gradient_pass_(std::move(gradient_pass)),
      object_requests_(state.rule.get_object_slot_count()),
      probe_requests_(state.rule.get_probe_slot_count()) {}

Result<Reconstruction> Reconstruction::create(Communicator& communicator, const NodeState& state) {
  LOCKSTEP_ASSIGN_OR_RETURN(NodeTeam team, NodeTeam::create(communicator, state.frames.positions.size()));
  LOCKSTEP_ASSIGN_OR_RETURN(GradientPass gradient_pass, GradientPass::create(communicator, state, team));
  Reconstruction reconstruction(communicator, state, std::move(team), std::move(gradient_pass));
  NodeArrayAllocator allocator;
  allocator.add_value(reconstruction.statistics_);
  allocator.add_value(reconstruction.final_error_);
  allocator.add_value(reconstruction.fitted_error_sum_);
  allocator.add_array(reconstruction.node_frame_times_, communicator.node_count());
  allocator.add_array(reconstruction.final_node_times_, communicator.node_count());
  LOCKSTEP_ASSIGN_OR_RETURN(reconstruction.buffer_, allocator.allocate_arrays(communicator));
  return reconstruction;
}

Status Reconstruction::start_from_probe(Probe probe, bool is_on_all_nodes) {
  round_ = 0;
  if (communicator_->local_rank() == 0) {
    std::ranges::fill(state_->replicated_buffer.as_span<int32_t>(), 0);
    std::ranges::fill(state_->node_errors, 0);
    for (const std::span<Position> corrections : {state_->corrections, state_->next_corrections})
      std::ranges::fill(corrections, Position{});
    for (const Rectangle& patch : state_->region.patches) reset_object_patch(*state_, patch);
  }
  if ((is_on_all_nodes ? communicator_->local_rank() : communicator_->rank()) == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(probe, prepare_probe(std::move(probe), state_->model.mode_count,
                                                   state_->frames.scan.mean_frame_intensity));
    set_initial_probe(*state_, probe);
  }
  if (is_on_all_nodes) return communicator_->node_barrier();
  // The other nodes' copies are zero, so this sum is a broadcast.
  initial_probe_request_ = communicator_->start_node_allreduce(state_->replicated_buffer.as_span<int32_t>());
  return {};
}

Status Reconstruction::run_on_team(const std::function<Status()>& run_rounds) {
  LOCKSTEP_RETURN_IF_ERROR(initial_probe_request_.wait());
  LOCKSTEP_RETURN_IF_ERROR(initialize_step_sizes());
  communicator_->set_background_progress(false);
  Status status = communicator_->run_on_first_ranks(team_.get_rank_count(), [&] {
    // A checkpoint does not store pending weights.
    if (scalars_.next_weight_round.value_or(round_) < round_) start_weight_allreduce(WeightVersion::kNext);
    const Status outcome = run_rounds();
    const Status final_status = gradient_pass_.finish_passes();
    return outcome.ok() ? final_status : outcome;
  });
  communicator_->set_background_progress(true);
  return status;
}

void Reconstruction::start_weight_allreduce(WeightVersion version) {
  team_.process_items(kWeightPartCount, [&](size_t index) {
    accumulate_object_weights(*state_, version, state_->balancer.get_active_frames(), state_->object_weights,
                              index, kWeightPartCount);
  });
  team_.wait_for_items();
  weight_request_ = state_->start_object_allreduce(*communicator_, state_->object_weights);
}

Status Reconstruction::sum_object_weights(float scale) {
  start_weight_allreduce(WeightVersion::kCurrent);
  LOCKSTEP_RETURN_IF_ERROR(weight_request_.wait());
  team_.process_items(state_->region.patches.size(),
                      [&](size_t index) { measure_patch_weight(*state_, index, scale); });
  team_.wait_for_items();
  return {};
}

void Reconstruction::replace_step_sizes(const WeightScales& scales) {
  const std::vector<Rectangle>& patches = state_->region.patches;
  team_.process_items(patches.size(),
                      [&](size_t index) { convert_object_weights(*state_, patches[index], scales); });
  clear_dense_sums(state_->object_weights);
  team_.wait_for_items();
}

Status Reconstruction::initialize_step_sizes() {
  scalars_ = *state_->scalars;
  WeightScales& scales = scalars_.weight_scales;
  LOCKSTEP_RETURN_IF_ERROR(sum_object_weights(scales.scale));
  if (round_ == 0) {
    double maximum_weight = team_.is_member() ? state_->get_maximum_node_weight() : 0;
    LOCKSTEP_RETURN_IF_ERROR(communicator_->allreduce(std::span(&maximum_weight, 1), Reduction::kMaximum));
    scales.maximum_weight = scalars_.latest_maximum_weight = static_cast<float>(maximum_weight);
  }
  replace_step_sizes(scales);
  return {};
}

Result<PassWork> Reconstruction::compute_gradients() {
  const UpdateRule& rule = state_->rule;
  const bool is_probe_round = rule.is_probe_round(round_);
  const ProbeSums& probe_sums = state_->get_probe_sums(round_);
  const bool computes_probe_weights = is_probe_round && std::exchange(scalars_.needs_probe_weights, false);
  const bool computes_weights = scalars_.next_weight_round == round_;
  team_.process_items(computes_probe_weights ? kWeightPartCount : 0, [&](size_t index) {
    accumulate_probe_weights(*state_, state_->balancer.get_active_frames(), probe_sums.get_weights(), index,
                             kWeightPartCount);
  });

  // The probe may change as soon as this rank has processed its frames.
  scalars_.object_sum_scales[rule.get_object_slot(round_)] = state_->get_object_quantization().scale;
  if (is_probe_round) {
    scalars_.probe_sum_headers[rule.get_probe_slot(round_)] = {state_->get_probe_quantization().scale,
                                                               computes_probe_weights};
    if (communicator_->local_rank() == 0) {
      probe_sums.set_maximum_object_weight(communicator_->node_index(), state_->get_maximum_node_weight());
    }
  }
  const PassOptions options = make_pass_options(rule, round_, computes_weights);
  const PassSums sums{state_->get_object_sums(round_), probe_sums.get_gradient(),
                      &state_->node_errors[round_]};
  LOCKSTEP_ASSIGN_OR_RETURN(const PassWork work, sum_frames(options, sums));
  if (computes_weights) start_weight_allreduce(WeightVersion::kNext);
  unreported_frame_count_ += work.frame_count;
  unreported_frame_time_ += work.busy_duration;
  if (communicator_->local_rank() == 0) statistics_->offload_wait += work.wait_duration;
  if (!is_probe_round) return work;
  if (communicator_->local_rank() == 0) {
    probe_sums.set_error(state_->node_errors[round_]);
    probe_sums.get_node_times()[communicator_->node_index()] = take_frame_microseconds();
    probe_sums.get_node_frame_counts()[communicator_->node_index()] =
        static_cast<int32_t>(std::exchange(unreported_frame_count_, 0));
  }
  probe_requests_[rule.get_probe_slot(round_)] =
      communicator_->start_node_allreduce(probe_sums.get_values(computes_probe_weights));
  return work;
}

Result<PassWork> Reconstruction::sum_frames(const PassOptions& options, const PassSums& sums) {
  Request& request = object_requests_[state_->rule.get_object_slot(round_)];
  if (!gradient_pass_.defers_interior_frames()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const PassWork work, gradient_pass_.accumulate_frames(team_, options, sums));
    request = state_->start_object_allreduce(*communicator_, sums.object_sums);
    return work;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const PassWork exterior, gradient_pass_.accumulate_frames(
                                                         team_, options, sums, FrameSelection::kExterior));
  const size_t offset_bytes = state_->get_plan_offset_bytes(sums.object_sums);
  request = communicator_->start_incremental_region_allreduce(state_->object_plan, offset_bytes);
  team_.wait_for_items();
  if (communicator_->local_rank() == 0) {
    for (const ArrayPatch& patch :
         state_->region.make_array_patches(sums.object_sums, state_->region.shared_patches))
      LOCKSTEP_RETURN_IF_ERROR(
          communicator_->finish_region_tiles(state_->object_plan, offset_bytes, 0, patch.rectangle));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const PassWork interior, gradient_pass_.accumulate_frames(
                                                         team_, options, sums, FrameSelection::kInterior));
  // Only the first rank has declared patches, so its wait for `request` finishes all tiles.
  team_.wait_for_items();
  return PassWork{exterior.frame_count + interior.frame_count,
                  exterior.busy_duration + interior.busy_duration, exterior.wait_duration};
}

int32_t Reconstruction::take_frame_microseconds() {
  const int64_t microseconds = std::exchange(unreported_frame_time_, {}) / std::chrono::microseconds(1);
  return static_cast<int32_t>(std::min<int64_t>(microseconds, INT32_MAX));
}

Status Reconstruction::wait_for_request(Request& request, Duration& total_wait) {
  const TimePoint start_time = Clock::now();
  LOCKSTEP_RETURN_IF_ERROR(request.wait());
  if (communicator_->local_rank() == 0) total_wait += Clock::now() - start_time;
  return {};
}

Status Reconstruction::wait_for_object_sums(uint32_t round) {
  return wait_for_request(object_requests_[state_->rule.get_object_slot(round)], statistics_->object_wait);
}

Status Reconstruction::wait_for_probe_sums(uint32_t round) {
  return wait_for_request(probe_requests_[state_->rule.get_probe_slot(round)], statistics_->probe_wait);
}

Status Reconstruction::apply_gradients() {
  const TimelineSpan span(*communicator_, "update");
  const UpdateRule& rule = state_->rule;
  if (rule.is_probe_round(int64_t{round_} - rule.probe_delay)) {
    LOCKSTEP_RETURN_IF_ERROR(wait_for_probe_sums(round_ - rule.probe_delay));
  }
  team_.process_items(1, [&](size_t) { update_replicated_state(); });
  if (round_ >= rule.object_delay) LOCKSTEP_RETURN_IF_ERROR(apply_object_sums(round_ - rule.object_delay));
  team_.wait_for_items();
  scalars_ = *state_->scalars;
  ++round_;
  if (std::isnormal(scalars_.peak_intensity)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the solver diverged: the probe's peak intensity is {} in round {}",
                    scalars_.peak_intensity, round_);
}

Status Reconstruction::apply_object_sums(uint32_t round) {
  const bool has_weights = scalars_.next_weight_round == round;
  if (has_weights) LOCKSTEP_RETURN_IF_ERROR(wait_for_request(weight_request_, statistics_->object_wait));
  LOCKSTEP_RETURN_IF_ERROR(wait_for_object_sums(round));
  const std::vector<Rectangle>& patches = state_->region.patches;
  team_.process_items(patches.size(), [&](size_t index) {
    if (has_weights) {
      measure_patch_weight(*state_, index, scalars_.next_weight_scales.scale);
      convert_object_weights(*state_, patches[index], scalars_.next_weight_scales);
    }
    update_object_patch(*state_, patches[index], round,
                        scalars_.object_sum_scales[state_->rule.get_object_slot(round)]);
  });
  if (has_weights) clear_dense_sums(state_->object_weights);
  clear_dense_sums(state_->get_object_sums(round));
  return {};
}

void Reconstruction::clear_dense_sums(std::span<int32_t> sums) {
  if (state_->parameters.allreduce_mode != AllreduceMode::kDense) return;
  team_.wait_for_items();
  team_.process_items(team_.get_rank_count(), [&](size_t index) {
    const IndexRange part = get_equal_part(sums.size(), index, team_.get_rank_count());
    std::ranges::fill(sums.subspan(part.begin, part.size()), 0);
  });
}

bool Reconstruction::is_next_illumination_due() const {
  return scalars_.next_weight_round && *scalars_.next_weight_round + state_->rule.object_delay == round_;
}

void Reconstruction::update_replicated_state() const {
  const UpdateRule& rule = state_->rule;
  ReplicatedScalars& scalars = *state_->scalars = scalars_;
  if (is_next_illumination_due()) {
    std::ranges::copy(state_->next_illumination, state_->illumination.begin());
    std::ranges::copy(state_->next_corrections, state_->corrections.begin());
    scalars.weight_scales = scalars.next_weight_scales;
    scalars.next_weight_round.reset();
  }
  if (rule.is_probe_round(int64_t{round_} - rule.probe_delay)) apply_probe_sums(round_ - rule.probe_delay);
}

void Reconstruction::apply_probe_sums(uint32_t round) const {
  ReplicatedScalars& scalars = *state_->scalars;
  const ProbeSums& sums = state_->get_probe_sums(round);
  const ProbeSumHeader header = scalars.probe_sum_headers[state_->rule.get_probe_slot(round)];
  const ScanSummary& scan = state_->frames.scan;
  const double error = scalars.latest_error.emplace(compute_mean_error(sums.get_error(), scan.frame_count));
  scalars.residual_amplitude =
      static_cast<float>(std::sqrt(error * scan.mean_frame_intensity / scan.frame_shape.pixel_count()));
  scalars.latest_maximum_weight = sums.get_maximum_object_weight();
  statistics_->add_frame_times(*communicator_, sums.get_node_times(), node_frame_times_);
  // Only the node that refines a frame's position has its correction.
  if (state_->rule.position_interval == 0 || round_ < UpdateRule::kFirstPositionRound)
    state_->balancer.balance_frames(sums.get_node_times(), sums.get_node_frame_counts());
  if (header.has_weights) convert_probe_weights(*state_, sums.get_weights());
  update_probe(*state_, sums.get_gradient(), header.scale);
  std::ranges::fill(sums.get_values(header.has_weights), 0);
  analyze_probe(*state_, round_ + 1);
}

Status Reconstruction::accumulate_errors(bool measures_fitted_frames, int64_t* error_sum) {
  const PassOptions options{.computes_object_gradient = false,
                            .computes_probe_gradient = false,
                            .shifts_probe = state_->rule.shifts_probe(round_),
                            .measures_fitted_frames = measures_fitted_frames};
  const PassSums sums{state_->get_object_sums(round_), state_->get_probe_sums(round_).get_gradient(),
                      error_sum};
  return gradient_pass_.accumulate_frames(team_, options, sums).status();
}

Status Reconstruction::finish_rounds() {
  for (uint32_t round = round_ - std::min(round_, state_->rule.object_delay); round < round_; ++round) {
    LOCKSTEP_RETURN_IF_ERROR(apply_object_sums(round));
    team_.wait_for_items();
  }
  if (communicator_->local_rank() == 0) {
    std::ranges::fill(final_node_times_, 0);
    final_node_times_[communicator_->node_index()] = take_frame_microseconds();
  }
  Request time_request = communicator_->start_node_reduce(final_node_times_);
  const std::span<int64_t> errors = state_->node_errors;
  LOCKSTEP_RETURN_IF_ERROR(accumulate_errors(/*measures_fitted_frames=*/false, &errors[round_]));
  LOCKSTEP_RETURN_IF_ERROR(communicator_->start_node_allreduce(errors).wait());
  LOCKSTEP_RETURN_IF_ERROR(time_request.wait());
  const auto compute_error = [&](int64_t sum) {
    return compute_mean_error(sum, state_->frames.scan.frame_count);
  };
  if (communicator_->rank() == 0) {
    std::ranges::transform(errors.first(round_), state_->error_history.begin(), compute_error);
    statistics_->add_frame_times(*communicator_, final_node_times_, node_frame_times_);
  }
  if (communicator_->local_rank() == 0) *final_error_ = compute_error(errors[round_]);
  return {};
}

Status Reconstruction::compute_fitted_error() {
  if (communicator_->local_rank() == 0) *fitted_error_sum_ = 0;
  team_.wait_for_ranks();
  LOCKSTEP_RETURN_IF_ERROR(accumulate_errors(/*measures_fitted_frames=*/true, fitted_error_sum_));
  return communicator_->start_node_allreduce(std::span(fitted_error_sum_, 1)).wait();
}

double Reconstruction::get_fitted_error() const {
  return compute_mean_error(*fitted_error_sum_, state_->frames.scan.frame_count);
}

}  // namespace lockstep::ptycho
