#include "ptycho/solver/model/starting_point.h"

#include "ptycho/solver/model/fit_diagnosis.h"
#include "ptycho/solver/model/initial_probe.h"
#include "ptycho/solver/model/model_selection.h"
#include "ptycho/solver/model/propagation.h"
#include "ptycho/solver/reduce_fields.h"

namespace lockstep::ptycho {
namespace {

Result<StartingPoint> read_checkpoint_model(Gang& gang) {
  static_assert(std::is_trivially_copyable_v<ScanModel>);
  Communicator& communicator = gang.communicator();
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_node_buffer(sizeof(ScanModel)));
  std::string shared_state;
  if (communicator.local_rank() == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(shared_state, gang.restore_shared_state());
    if (shared_state.size() < sizeof(ScanModel)) {
      return make_error(ErrorCode::kDataLoss, "the checkpoint's shared state has only {} bytes",
                        shared_state.size());
    }
    std::ranges::copy(to_bytes(shared_state).first(sizeof(ScanModel)), buffer.bytes().begin());
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  return StartingPoint{.model = buffer.as_span<ScanModel>()[0], .shared_state = std::move(shared_state)};
}

/// Returns the model that needs no trial.
ScanModel make_default_model(const SolverParameters& parameters, const GivenProbe& given) {
  PositionMode position_mode = parameters.position_mode;
  if (position_mode == PositionMode::kAutomatic)
    position_mode = parameters.probe_mode_count > 1 ? PositionMode::kRefined : PositionMode::kWhole;
  ScanModel model{.placement = {.position_mode = position_mode,
                                .pixel_aspect_ratio = parameters.axis_convention.pixel_aspect_ratio},
                  .mode_count = parameters.probe_mode_count > 0 ? parameters.probe_mode_count
                                                                : std::max(given.mode_count, 1u)};
  if (given.resembles_twin) model.absorption_correlation = 0;
  return model;
}

/// What all ranks need to know about the given probe. It is zero without one.
struct ProbeSummary {
  FrameShape shape;
  uint32_t mode_count = 0;
  uint32_t resembles_twin = 0;
  double beam_area = 0;
};

}  // namespace

Result<LoadedScan> load_scan(Gang& gang, bool shares_frames) {
  LoadedScan loaded;
  GivenProbe& given = loaded.given;
  ProbeSummary summary;
  if (gang.rank() == 0 && gang.input_count() > 1) {
    LOCKSTEP_RETURN_IF_ERROR(gang.open_input(1)->visit_records([&](ByteSpan record) -> Status {
      LOCKSTEP_ASSIGN_OR_RETURN(given.probe, decode_probe_record(record));
      summary = {given.probe.shape, given.probe.mode_count, resembles_twin_probe(given.probe),
                 compute_beam_area(compute_probe_intensity(given.probe))};
      return {};
    }));
  }
  // As the first collective, this also opens the connections between the nodes while they read frames.
  using SummarySum = PendingSum<uint64_t, ProbeSummary>;
  LOCKSTEP_ASSIGN_OR_RETURN(SummarySum sum, SummarySum::start(gang.communicator(), summary));
  LOCKSTEP_ASSIGN_OR_RETURN(RankInput input, read_rank_input(gang));
  LOCKSTEP_ASSIGN_OR_RETURN(summary, sum.wait());

  // The other nodes' values are zero, so this sum is a broadcast. It overlaps the slowest node's read.
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer,
                            gang.communicator().allocate_node_buffer(
                                summary.mode_count * summary.shape.pixel_count() * sizeof(Complex)));
  const std::span<Complex> values = buffer.as_span<Complex>();
  std::ranges::copy(given.probe.values, values.begin());
  Request request;
  if (!values.empty()) request = gang.communicator().start_node_allreduce(buffer.as_span<int32_t>());
  LOCKSTEP_ASSIGN_OR_RETURN(loaded.frames, load_node_frames(gang, std::move(input), shares_frames));
  LOCKSTEP_RETURN_IF_ERROR(request.wait());
  if (summary.mode_count == 0) return loaded;
  const ScanSummary& scan = loaded.frames.scan;
  if (summary.shape != scan.frame_shape) {
    return make_error(ErrorCode::kInvalidArgument, "the probe is {} x {}, but the cropped frames are {} x {}",
                      summary.shape.height, summary.shape.width, scan.frame_shape.height,
                      scan.frame_shape.width);
  }
  if (gang.communicator().local_rank() == 0)
    given.probe = {summary.mode_count, summary.shape, {values.begin(), values.end()}};
  given.mode_count = summary.mode_count;
  given.coverage = compute_coverage(scan, summary.beam_area);
  given.resembles_twin = summary.resembles_twin != 0;
  return loaded;
}

Result<StartingPoint> select_starting_point(Gang& gang, const SolverParameters& parameters,
                                            const NodeFrames& frames, const FrameStatistics& statistics,
                                            const GivenProbe& given) {
  if (gang.restored_round() > 0) return read_checkpoint_model(gang);
  return select_initial_point(gang, parameters, frames, statistics, given);
}

Result<StartingPoint> select_initial_point(Gang& gang, const SolverParameters& parameters,
                                           const NodeFrames& frames, const FrameStatistics& statistics,
                                           const GivenProbe& given) {
  StartingPoint start{make_default_model(parameters, given), given.probe};
  if (given.mode_count > 0) return start;

  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> amplitudes,
                            compute_mean_amplitudes(gang.communicator(), frames));
  LOCKSTEP_ASSIGN_OR_RETURN(const TrialSample sample,
                            select_trial_sample(gang.communicator(), frames, statistics));
  if (sample.supports_trials()) {
    LOCKSTEP_ASSIGN_OR_RETURN(start.probe, select_model(gang, sample, parameters, amplitudes, start.model));
    return start;
  }
  const double defocus = start.model.normalized_defocus.emplace(parameters.normalized_defocus.value_or(0));
  if (defocus == 0) start.model.absorption_correlation = 0;
  if (gang.rank() == 0) start.probe = estimate_probe(amplitudes, frames.scan.frame_shape, defocus);
  return start;
}

}  // namespace lockstep::ptycho
