// The parts of a round that the ranks of a node compute in parallel.
#pragma once

#include <variant>

#include "ptycho/solver/rounds/frame_checks.h"
#include "ptycho/solver/rounds/node_team.h"
#include "ptycho/solver/rounds/preconditioners.h"

namespace lockstep::ptycho {

/// How frames are computed.
struct FramePass {
  uint64_t number = 0;  ///< From 1. Passes with equal numbers are equal.
  uint32_t round = 0;
  uint32_t view_index = 0;
  PassOptions options;
  bool discards_terms = false;
};

/// Computes the object of one view from that of another, or of the same.
struct ObjectUpdate {
  uint32_t source_view_index = 0;
  uint32_t view_index = 0;
  /// If set, `object_weights` first become `patch_weights` and `object_step_sizes`.
  std::optional<WeightScales> weight_scales;
  std::optional<uint32_t> sum_round;  ///< Whose sums are applied.
  float sum_scale = 0;
};

/// Sums over the frames of one job.
struct FrameTotals {
  size_t frame_count = 0;
  /// From the start of the job to the end of its last frame. Unlike the time inside the frames, it shows a
  /// machine that runs only some of its ranks at once.
  Duration duration{};
  int64_t error = 0;  ///< A sum of results of quantize_error.
};

/// The node's first rank calls every method but serve_jobs. It adds to the node's terms, which it then sends
/// from its cache. Each other rank has a private accumulator. See journal/decisions/solver-round.md.
class TeamJobs {
 public:
  /// Collective over the node. `communicator` and `views` must outlive the result.
  static Result<TeamJobs> create(Communicator& communicator, std::span<const NodeState> views);

  const NodeTeam& get_team() const { return team_; }
  FrameChecks& get_checks() { return checks_; }
  /// Follows the frames of a round's `pass`, and completes its get_checks.
  void finish_checks(const FramePass& pass);
  /// Runs on the other ranks, until dismiss_helpers.
  void serve_jobs();
  /// Cancels what remains of the current job.
  void dismiss_helpers();
  /// The first rank calls `poll` now and then while it waits for the others.
  void set_poll_function(std::function<void()> poll) { poll_ = std::move(poll); }

  /// Returns at once. stop_frames precedes any other job.
  void start_frames(const FramePass& pass, std::span<const uint32_t> frame_indices);
  /// Computes frames until `deadline`, but at least one. Returns false once all are claimed.
  bool process_frames(TimePoint deadline);
  size_t count_unfinished_frames() const { return team_.count_unfinished_items(); }
  /// Returns the frames that no rank has claimed, in their order. It waits for no rank.
  std::vector<uint32_t> cancel_frames();
  /// Follows cancel_frames, and adds frames to the same job.
  void continue_frames(std::span<const uint32_t> frame_indices);
  /// Of the job so far.
  FrameTotals get_frame_totals() const;
  /// Follows cancel_frames, or the claim of all frames. Waits for those that other ranks are computing.
  FrameTotals stop_frames();
  /// Returns the CPU time of all ranks' frames since the previous call.
  Duration take_frame_cpu_time();

  /// Returns the array to which the first rank adds the terms of `pass`.
  std::span<int32_t> get_object_terms(const FramePass& pass) const;
  /// Moves the other ranks' terms to the first rank's.
  void merge_terms(const FramePass& pass);
  /// Adds the frames' illumination to `object_weights`.
  void add_object_weights(WeightVersion version, uint32_t view_index,
                          std::span<const uint32_t> frame_indices);
  /// Adds to the weights in the probe's sums of the pass's round.
  void add_probe_weights(const FramePass& pass, std::span<const uint32_t> frame_indices);
  /// Returns at once. finish_job precedes any other job.
  void start_update(const ObjectUpdate& update);
  /// Clears the array of a dense sum, which has values outside the node's patches.
  void clear_dense_sums(std::span<int32_t> sums);
  /// Helps with the current job, and waits for its end.
  void finish_job();

 private:
  struct FrameJob {
    FramePass pass;
  };
  struct MergeJob {
    FramePass pass;
  };
  struct ObjectWeightJob {
    WeightVersion version;
    uint32_t view_index;
  };
  struct ProbeWeightJob {
    FramePass pass;
  };
  struct ClearJob {
    size_t offset_bytes;  ///< In NodeState::buffer.
  };
  using Job = std::variant<FrameJob, MergeJob, ObjectWeightJob, ProbeWeightJob, ObjectUpdate, ClearJob>;

  struct JobSlot {
    Job job;
    size_t frame_count = 0;  ///< Of `frame_indices_`.
  };
  struct alignas(64) RankTotals {
    std::atomic<int64_t> frame_count, end_nanoseconds, error, cpu_nanoseconds;
  };
  struct Accumulator {
    std::span<bool> changed_tiles;  ///< Row-major, over the region's bounds.
    std::span<int32_t> object_sums;
    std::span<SumBlock> probe_sums;
  };
  struct ViewProcessor {
    FrameProcessor processor;
    uint64_t pass_number = 0;
  };

  TeamJobs(Communicator& communicator, std::span<const NodeState> views, NodeTeam team);

  const NodeState& get_state() const { return views_.front(); }
  void start_job(const Job& job, size_t item_count, std::span<const uint32_t> frame_indices = {});
  std::span<const uint32_t> get_job_frames() const { return frame_indices_.first(slot_->frame_count); }
  bool process_next_item();
  void wait_for_items();
  /// Measures the CPU time of consecutive frames together, because its clock costs a system call.
  void set_in_frames(bool is_in_frames);
  FrameProcessor& get_processor(const FramePass& pass);

  void process_item(const FrameJob& job, size_t index);
  void process_item(const MergeJob& job, size_t index) const;
  void process_item(const ObjectWeightJob& job, size_t index) const;
  void process_item(const ProbeWeightJob& job, size_t index) const;
  void process_item(const ObjectUpdate& update, size_t index) const;
  void process_item(const ClearJob& job, size_t index) const;

  /// Returns the `changed_tiles` in row `row` of `tiles`.
  std::span<bool> get_changed_tiles(const Accumulator& accumulator, const Rectangle& tiles,
                                    int64_t row) const;
  void mark_changed(const Accumulator& accumulator, const Rectangle& area) const;
  void merge_patch(const Accumulator& accumulator, const Rectangle& patch, std::span<int32_t> sums) const;

  Communicator* communicator_;
  std::span<const NodeState> views_;
  NodeTeam team_;
  size_t local_rank_;
  Rectangle node_tiles_;                   ///< The region's bounds, in tiles.
  std::vector<ViewProcessor> processors_;  ///< Only on the team's ranks.
  FrameChecks checks_;
  std::function<void()> poll_;
  TimePoint job_start_time_;
  /// The wall time and the thread's CPU time at the start of the current run of frames.
  std::optional<std::pair<TimePoint, Duration>> frame_start_times_;

  JobSlot* slot_ = nullptr;
  /// Only appended to while items are unfinished, because a rank reads its frame after its claim.
  std::span<uint32_t> frame_indices_;
  std::span<RankTotals> totals_;
  std::vector<Accumulator> accumulators_;  ///< From local rank 1.
  SharedBuffer buffer_;
};

}  // namespace lockstep::ptycho
