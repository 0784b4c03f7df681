#include "ptycho/solver/model/frame_statistics.h"

#include <gtest/gtest.h>

#include "ptycho/solver/model/initial_probe.h"
#include "thread_gang/thread_gang.h"

namespace lockstep::ptycho {
namespace {

constexpr FrameShape kShape{64, 64};

struct ScanMeans {
  double featureless_error = 0;
  std::vector<float> amplitudes;
};

/// Runs two nodes with one frame each. The first node uses the general kernel.
ScanMeans compute_scan_means(KernelKind second_kind) {
  ScanMeans means;
  const Status status = run_thread_gang({1, 1}, [&](Communicator& communicator) -> Status {
    NodeFrames frames{.scan = {.frame_shape = kShape, .mean_frame_intensity = 1e6},
                      .kernel_kind = communicator.rank() == 0 ? KernelKind::kGeneral : second_kind};
    const std::vector<uint32_t> order = make_frame_kernel(frames.kernel_kind, kShape, 1)->make_pixel_order();
    std::vector<uint16_t> counts(order.size());
    for (size_t index = 0; index < order.size(); ++index)
      counts[order[index]] = static_cast<uint16_t>(index / 8 + communicator.rank());
    Position position;
    frames.positions = {&position, 1};
    frames.pixels = std::as_writable_bytes(std::span(counts));
    LOCKSTEP_ASSIGN_OR_RETURN(const auto statistics, compute_frame_statistics(communicator, frames));
    LOCKSTEP_ASSIGN_OR_RETURN(const auto amplitudes, compute_mean_amplitudes(communicator, frames));
    if (communicator.rank() == 0) means = {statistics.error_scale.featureless_error, amplitudes};
    return {};
  });
  EXPECT_TRUE(status.ok()) << status.message();
  return means;
}

TEST(FrameStatisticsTest, AreEqualIfTheNodesUseDifferentKernels) {
  const ScanMeans expected = compute_scan_means(KernelKind::kGeneral);
  const ScanMeans actual = compute_scan_means(select_fastest_kernel(kShape));
  EXPECT_EQ(actual.featureless_error, expected.featureless_error);
  EXPECT_EQ(actual.amplitudes, expected.amplitudes);
}

}  // namespace
}  // namespace lockstep::ptycho
