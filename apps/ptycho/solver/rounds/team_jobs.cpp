#include "ptycho/solver/rounds/team_jobs.h"

#include <ctime>

#include "ptycho/solver/rounds/updates.h"
#include "utilities/vector_clones.h"

namespace lockstep::ptycho {
namespace {

/// With fewer frames, the cache misses and the merge of a rank's private sums cost more than its frames.
constexpr size_t kMinimumFramesPerRank = 16;
/// In a trial, the cores have no other work.
constexpr size_t kMinimumTrialFramesPerRank = 5;
/// Of the rows of an array. More parts than ranks, so that a delayed rank delays no other.
constexpr size_t kPartCount = 16;
/// The longest time for which the first rank sleeps without polling.
constexpr Duration kHelperWaitTimeout = std::chrono::milliseconds(1);
/// A poll restarts the stall timeout, which must expire if another rank hangs in an item.
constexpr Duration kMaximumPollingDuration = std::chrono::seconds(1);

LOCKSTEP_VECTOR_CLONES void move_sums(int32_t* __restrict source, int32_t* __restrict destination,
                                      size_t count) {
  for (size_t index = 0; index < count; ++index) destination[index] += std::exchange(source[index], 0);
}

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

int64_t count_nanoseconds(Duration duration) { return duration / std::chrono::nanoseconds(1); }

}  // namespace

TeamJobs::TeamJobs(Communicator& communicator, std::span<const NodeState> views, NodeTeam team)
    : communicator_(&communicator),
      views_(views),
      team_(std::move(team)),
      local_rank_(communicator.local_rank()),
      node_tiles_(get_state().region.tiling.get_touched_tiles(get_state().region.bounds)) {}

Result<TeamJobs> TeamJobs::create(Communicator& communicator, std::span<const NodeState> views) {
  const NodeState& state = views.front();
  const size_t rank_frame_count =
      state.held_out_frame_count ? kMinimumTrialFramesPerRank : kMinimumFramesPerRank;
  LOCKSTEP_ASSIGN_OR_RETURN(NodeTeam team,
                            NodeTeam::create(communicator, state.frames.positions.size() / rank_frame_count));
  TeamJobs jobs(communicator, views, std::move(team));
  if (jobs.team_.is_member()) {
    jobs.processors_.reserve(views.size());
    for (const NodeState& view : views) jobs.processors_.push_back({FrameProcessor(view)});
  }
  LOCKSTEP_ASSIGN_OR_RETURN(jobs.checks_,
                            FrameChecks::create(communicator, state, jobs.team_.get_rank_count()));
  jobs.accumulators_.resize(jobs.team_.get_rank_count() - 1);
  NodeArrayAllocator allocator;
  allocator.add_value(jobs.slot_);
  allocator.add_array(jobs.frame_indices_, 2 * state.frames.get_held_positions().size());
  allocator.add_array(jobs.totals_, jobs.team_.get_rank_count());
  for (Accumulator& accumulator : jobs.accumulators_) {
    allocator.add_array(accumulator.changed_tiles,
                        jobs.node_tiles_.row_count * jobs.node_tiles_.column_count);
    allocator.add_array(accumulator.object_sums, state.object.size());
    allocator.add_array(accumulator.probe_sums, state.probe.size());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(jobs.buffer_, allocator.allocate_arrays(communicator));
  return jobs;
}

void TeamJobs::serve_jobs() {
  while (team_.is_member() && team_.wait_for_job()) {
    while (process_next_item()) {
    }
  }
}

void TeamJobs::dismiss_helpers() {
  poll_ = nullptr;
  team_.cancel_items();
  wait_for_items();
  team_.dismiss_helpers();
}

void TeamJobs::start_job(const Job& job, size_t item_count, std::span<const uint32_t> frame_indices) {
  LOCKSTEP_CHECK(team_.count_unfinished_items() == 0);
  *slot_ = {job, frame_indices.size()};
  std::ranges::copy(frame_indices, frame_indices_.begin());
  team_.add_items({0, item_count});
}

bool TeamJobs::process_next_item() {
  const std::optional<size_t> index = team_.claim_item();
  const FrameJob* frame_job = index ? std::get_if<FrameJob>(&slot_->job) : nullptr;
  set_in_frames(frame_job && !frame_job->pass.discards_terms);
  if (!index) return false;
  std::visit([&](const auto& job) { process_item(job, *index); }, slot_->job);
  team_.finish_item();
  return true;
}

void TeamJobs::wait_for_items() {
  const TimePoint start_time = Clock::now();
  for (TimePoint poll_time = start_time + kHelperWaitTimeout; !team_.wait_for_items(kHelperWaitTimeout);) {
    if (!poll_ || Clock::now() < poll_time || poll_time > start_time + kMaximumPollingDuration) continue;
    poll_();
    poll_time = Clock::now() + kHelperWaitTimeout;
  }
}

void TeamJobs::finish_job() {
  while (process_next_item()) {
  }
  wait_for_items();
}

void TeamJobs::set_in_frames(bool is_in_frames) {
  if (is_in_frames == frame_start_times_.has_value()) return;
  if (is_in_frames) {
    frame_start_times_ = {Clock::now(), get_thread_cpu_time()};
    return;
  }
  const auto [start_time, start_cpu_time] = *std::exchange(frame_start_times_, std::nullopt);
  totals_[local_rank_].cpu_nanoseconds += count_nanoseconds(get_thread_cpu_time() - start_cpu_time);
  // The first rank's runs are as short as its poll interval, so its caller records one span for all.
  if (local_rank_ > 0) communicator_->record_span("frames", start_time, Clock::now());
}

void TeamJobs::start_frames(const FramePass& pass, std::span<const uint32_t> frame_indices) {
  job_start_time_ = Clock::now();
  start_job(FrameJob{pass}, frame_indices.size(), frame_indices);
}

bool TeamJobs::process_frames(TimePoint deadline) {
  // Without other ranks, the job starts only now.
  if (totals_.size() == 1 && totals_[0].frame_count == 0) job_start_time_ = Clock::now();
  while (process_next_item()) {
    if (Clock::now() < deadline) continue;
    set_in_frames(false);
    return true;
  }
  return false;
}

std::vector<uint32_t> TeamJobs::cancel_frames() {
  std::vector<uint32_t> frame_indices;
  for (const size_t index : team_.cancel_items()) frame_indices.push_back(frame_indices_[index]);
  return frame_indices;
}

void TeamJobs::continue_frames(std::span<const uint32_t> frame_indices) {
  if (slot_->frame_count + frame_indices.size() > frame_indices_.size()) {
    wait_for_items();
    slot_->frame_count = 0;
  }
  const IndexRange items{slot_->frame_count, slot_->frame_count + frame_indices.size()};
  std::ranges::copy(frame_indices, frame_indices_.subspan(items.begin).begin());
  slot_->frame_count = items.end;
  team_.add_items(items);
}

FrameProcessor& TeamJobs::get_processor(const FramePass& pass) {
  auto& [processor, pass_number] = processors_[pass.view_index];
  if (std::exchange(pass_number, pass.number) != pass.number) processor.begin_pass(pass.options);
  return processor;
}

void TeamJobs::process_item(const FrameJob& job, size_t index) {
  const NodeState& state = get_state();
  const uint32_t frame_index = frame_indices_[index];
  if (!state.frames.is_decoded(frame_index)) {
    set_in_frames(false);
    state.frames.decode_borrowed_frame(frame_index);
    set_in_frames(true);
  }
  FrameProcessor& processor = get_processor(job.pass);
  if (!job.pass.discards_terms && checks_.has_next_check(job.pass.round)) {
    set_in_frames(false);
    checks_.compute_next_check(views_[job.pass.view_index], processor);
    set_in_frames(true);
  }
  float error = 0;
  if (local_rank_ == 0) {
    error = processor.process_frame(frame_index, get_object_terms(job.pass),
                                    state.get_probe_sums(job.pass.round).get_gradient());
  } else {
    const Accumulator& accumulator = accumulators_[local_rank_ - 1];
    error = processor.process_frame(frame_index, accumulator.object_sums, accumulator.probe_sums);
    if (job.pass.options.computes_object_gradient) mark_changed(accumulator, processor.get_term_area());
  }
  RankTotals& totals = totals_[local_rank_];
  totals.end_nanoseconds = count_nanoseconds(Clock::now().time_since_epoch());
  totals.error += quantize_error(error / state.frames.scan.mean_frame_intensity);
  ++totals.frame_count;
}

void TeamJobs::finish_checks(const FramePass& pass) {
  if (std::ranges::any_of(checks_.get_checks(), [](const FrameChecks::Check& check) { return !check.hash; }))
    checks_.compute_remaining_checks(views_[pass.view_index], get_processor(pass));
}

FrameTotals TeamJobs::get_frame_totals() const {
  FrameTotals sums;
  TimePoint end_time = count_unfinished_frames() > 0 ? Clock::now() : job_start_time_;
  for (const RankTotals& totals : totals_) {
    sums.frame_count += totals.frame_count;
    sums.error += totals.error;
    end_time = std::max(end_time, TimePoint(std::chrono::nanoseconds(totals.end_nanoseconds)));
  }
  if (sums.frame_count > 0) sums.duration = end_time - job_start_time_;
  return sums;
}

FrameTotals TeamJobs::stop_frames() {
  wait_for_items();
  const FrameTotals sums = get_frame_totals();
  for (RankTotals& totals : totals_) totals.frame_count = totals.error = 0;
  return sums;
}

Duration TeamJobs::take_frame_cpu_time() {
  Duration sum{};
  for (RankTotals& totals : totals_) sum += std::chrono::nanoseconds(totals.cpu_nanoseconds.exchange(0));
  return sum;
}

std::span<int32_t> TeamJobs::get_object_terms(const FramePass& pass) const {
  return pass.discards_terms ? get_state().discarded_terms : get_state().get_object_sums(pass.round);
}

void TeamJobs::merge_terms(const FramePass& pass) {
  if (accumulators_.empty()) return;
  const TimelineSpan span(*communicator_, "merge");
  start_job(MergeJob{pass},
            get_state().region.patches.size() + (pass.options.computes_probe_gradient ? kPartCount : 0));
  finish_job();
}

void TeamJobs::process_item(const MergeJob& job, size_t index) const {
  const std::vector<Rectangle>& patches = get_state().region.patches;
  if (index < patches.size()) {
    for (const Accumulator& accumulator : accumulators_)
      merge_patch(accumulator, patches[index], get_object_terms(job.pass));
    return;
  }
  const std::span<int32_t> sums = get_block_values(get_state().get_probe_sums(job.pass.round).get_gradient());
  const IndexRange part = get_equal_part(sums.size(), index - patches.size(), kPartCount);
  for (const Accumulator& accumulator : accumulators_)
    move_sums(&get_block_values(accumulator.probe_sums)[part.begin], &sums[part.begin], part.size());
}

void TeamJobs::add_object_weights(WeightVersion version, uint32_t view_index,
                                  std::span<const uint32_t> frame_indices) {
  start_job(ObjectWeightJob{version, view_index}, kPartCount, frame_indices);
  finish_job();
}

void TeamJobs::process_item(const ObjectWeightJob& job, size_t index) const {
  accumulate_object_weights(views_[job.view_index], job.version, get_job_frames(), get_state().object_weights,
                            index, kPartCount);
}

void TeamJobs::add_probe_weights(const FramePass& pass, std::span<const uint32_t> frame_indices) {
  start_job(ProbeWeightJob{pass}, kPartCount, frame_indices);
  finish_job();
}

void TeamJobs::process_item(const ProbeWeightJob& job, size_t index) const {
  const NodeState& view = views_[job.pass.view_index];
  accumulate_probe_weights(view, get_job_frames(), view.get_probe_sums(job.pass.round).get_weights(), index,
                           kPartCount);
}

void TeamJobs::start_update(const ObjectUpdate& update) {
  start_job(update, get_state().region.patches.size());
}

void TeamJobs::process_item(const ObjectUpdate& update, size_t index) const {
  const NodeState& view = views_[update.view_index];
  const ObjectRegion& region = view.region;
  const Rectangle& patch = region.patches[index];
  if (update.source_view_index != update.view_index) {
    const float* source = region.get_view(views_[update.source_view_index].object, patch).data;
    float* destination = region.get_view(view.object, patch).data;
    for (int64_t row = 0; row < 2 * patch.row_count; ++row)
      std::copy_n(source + row * region.stride, patch.column_count, destination + row * region.stride);
  }
  if (update.weight_scales) {
    measure_patch_weight(view, index, update.weight_scales->scale);
    convert_object_weights(view, patch, *update.weight_scales);
  }
  if (update.sum_round) update_object_patch(view, patch, *update.sum_round, update.sum_scale);
}

void TeamJobs::clear_dense_sums(std::span<int32_t> sums) {
  if (!get_state().is_dense()) return;
  start_job(ClearJob{static_cast<size_t>(std::as_bytes(sums).data() - get_state().buffer.bytes().data())},
            kPartCount);
  finish_job();
}

void TeamJobs::process_item(const ClearJob& job, size_t index) const {
  const IndexRange part = get_equal_part(get_state().object.size_bytes(), index, kPartCount);
  std::ranges::fill(get_state().buffer.bytes().subspan(job.offset_bytes + part.begin, part.size()),
                    std::byte{});
}

std::span<bool> TeamJobs::get_changed_tiles(const Accumulator& accumulator, const Rectangle& tiles,
                                            int64_t row) const {
  return accumulator.changed_tiles.subspan(
      (tiles.row + row - node_tiles_.row) * node_tiles_.column_count + tiles.column - node_tiles_.column,
      tiles.column_count);
}

void TeamJobs::mark_changed(const Accumulator& accumulator, const Rectangle& area) const {
  if (area.is_empty()) return;
  const Rectangle tiles = get_state().region.tiling.get_touched_tiles(area);
  for (int64_t row = 0; row < tiles.row_count; ++row) {
    std::ranges::fill(get_changed_tiles(accumulator, tiles, row), true);
  }
}

void TeamJobs::merge_patch(const Accumulator& accumulator, const Rectangle& patch,
                           std::span<int32_t> sums) const {
  const ObjectRegion& region = get_state().region;
  const Rectangle tiles = region.tiling.get_touched_tiles(patch);
  const std::span<bool> is_changed = get_changed_tiles(accumulator, tiles, 0);
  // Only changed tiles are accessed, because the others may already receive their sums.
  for (auto begin = std::ranges::find(is_changed, true); begin != is_changed.end();) {
    const auto end = std::find(begin, is_changed.end(), false);
    std::fill(begin, end, false);
    const Rectangle area = patch.intersect(region.tiling.get_tile_pixels(
        {tiles.row, tiles.column + (begin - is_changed.begin()), 1, end - begin}));
    int32_t* source = region.get_view(accumulator.object_sums, area).data;
    int32_t* destination = region.get_view(sums, area).data;
    for (int64_t row = 0; row < 2 * area.row_count; ++row)
      move_sums(source + row * region.stride, destination + row * region.stride, area.column_count);
    begin = std::find(end, is_changed.end(), true);
  }
}

}  // namespace lockstep::ptycho
