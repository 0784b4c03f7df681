#include "ptycho/solver/input/given_probe.h"

#include "ptycho/records/input_records.h"
#include "ptycho/records/scan_plan.h"
#include "ptycho/solver/model/fit_diagnosis.h"
#include "ptycho/solver/model/propagation.h"
#include "ptycho/solver/reduce_fields.h"

namespace lockstep::ptycho {
namespace {

/// It is zero without a probe.
struct ProbeSummary {
  uint32_t mode_count = 0;
  uint32_t resembles_twin = 0;
  double beam_area = 0;
};

Result<Probe> read_probe(Gang& gang, FrameShape frame_shape) {
  Probe probe;
  LOCKSTEP_RETURN_IF_ERROR(gang.open_input(kProbeInputIndex)->visit_records([&](ByteSpan record) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(probe, decode_probe_record(record));
    return {};
  }));
  if (probe.values.empty() || probe.shape == frame_shape) return probe;
  return make_error(ErrorCode::kInvalidArgument, "the probe is {} x {}, but the cropped frames are {} x {}",
                    probe.shape.height, probe.shape.width, frame_shape.height, frame_shape.width);
}

}  // namespace

Result<GivenProbe> load_given_probe(Gang& gang, FrameShape frame_shape) {
  Communicator& communicator = gang.communicator();
  Probe probe;
  if (gang.rank() == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(probe, read_probe(gang, frame_shape));
  }
  ProbeSummary summary;
  if (!probe.values.empty())
    summary = {probe.mode_count, resembles_twin_probe(probe),
               compute_beam_area(compute_probe_intensity(probe))};
  using SummarySum = PendingSum<uint64_t, ProbeSummary>;
  LOCKSTEP_ASSIGN_OR_RETURN(SummarySum sum, SummarySum::start(communicator, summary));
  LOCKSTEP_ASSIGN_OR_RETURN(summary, sum.wait());
  GivenProbe given{.mode_count = summary.mode_count,
                   .resembles_twin = summary.resembles_twin != 0,
                   .beam_area = summary.beam_area};
  if (given.mode_count == 0) return given;

  // The other nodes' values are zero, so this sum is a broadcast.
  LOCKSTEP_ASSIGN_OR_RETURN(
      const SharedBuffer buffer,
      communicator.allocate_node_buffer(given.mode_count * frame_shape.pixel_count() * sizeof(Complex)));
  const std::span<Complex> values = buffer.as_span<Complex>();
  std::ranges::copy(probe.values, values.begin());
  LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(buffer.as_span<int32_t>()).wait());
  if (communicator.local_rank() == 0)
    given.probe = {given.mode_count, frame_shape, {values.begin(), values.end()}};
  return given;
}

}  // namespace lockstep::ptycho
