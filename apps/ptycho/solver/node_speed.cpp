#include "ptycho/solver/node_speed.h"

#include "ptycho/solver/kernel/frame_kernel.h"
#include "ptycho/solver/node_cores.h"
#include "ptycho/solver/node_memory.h"
#include "utilities/statistics.h"

namespace lockstep::ptycho {
namespace {

constexpr Duration kCalibrationDuration = std::chrono::milliseconds(30);
/// Longer than a time slice, so that a sample includes the time that other processes take.
constexpr Duration kSampleDuration = std::chrono::milliseconds(6);

/// Returns the median of several samples, which one interruption does not change.
double measure_frames_per_second(FrameShape shape) {
  const std::unique_ptr<FrameKernel> kernel = make_frame_kernel(select_fastest_kernel(shape), shape, 1);
  const size_t stride = get_planar_stride(shape.width);
  const std::vector<uint16_t> counts(shape.pixel_count(), 1);
  std::vector<ComplexBlock> object(shape.height * stride / kBlockSize);
  std::ranges::fill(get_block_values(std::span(object)), 1.0f);
  const std::vector<ComplexBlock> probe =
      convert_to_blocks({1, shape, std::vector<Complex>(shape.pixel_count(), 1)});
  std::vector<SumBlock> object_sums(object.size()), probe_sums(probe.size());
  const FrameOperands operands{.pixels = counts.data(),
                               .object = {get_block_values(std::span(object)).data(), stride},
                               .object_sums = {get_block_values(std::span(object_sums)).data(), stride},
                               .probe = probe.data(),
                               .probe_sums = probe_sums.data(),
                               .object_quantization = {1, 1},
                               .probe_quantization = {1, 1}};
  std::vector<double> samples;
  TimePoint now = Clock::now();
  for (const TimePoint end = now + kCalibrationDuration; now < end;) {
    const TimePoint sample_start = now;
    int frame_count = 0;
    for (; now < sample_start + kSampleDuration; now = Clock::now(), ++frame_count)
      kernel->accumulate_gradients(operands);
    samples.push_back(frame_count / to_seconds(now - sample_start));
  }
  return compute_median(samples);
}

}  // namespace

Result<float> estimate_node_speed(Communicator& communicator, FrameShape shape) {
  // Nodes that share cores are equally fast, and a measurement would show only the order of their scheduling.
  if (communicator.host_rank_count() != communicator.local_rank_count()) {
    const std::optional<size_t> node_count = count_nodes_on_bound_core(communicator);
    return node_count ? 1.0f / static_cast<float>(*node_count) : 0.0f;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t core_count, compute_node_core_count(communicator));
  const double rank_speed = communicator.local_rank() < core_count ? measure_frames_per_second(shape) : 0;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<size_t> sums,
                            compute_node_offsets(communicator, static_cast<size_t>(std::ceil(rank_speed))));
  return static_cast<float>(sums.back());
}

}  // namespace lockstep::ptycho
