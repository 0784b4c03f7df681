#include "ptycho/solver/screening/screening_context.h"

#include <numeric>

namespace lockstep::ptycho {
namespace {

constexpr int32_t kEarlierFrameWeight = 2;
/// A distribution with more frames is halved, so that its sums do not overflow.
constexpr int32_t kMaximumFrameCount = 1 << 21;

}  // namespace

void ScreeningContext::add_distribution(const FrameDistribution& block) {
  distribution.add_frames(block, kEarlierFrameWeight);
  if (distribution.count_frames() > kMaximumFrameCount)
    distribution.add_frames(std::exchange(distribution, {}), 0.5);
}

Status ScreeningContext::gather_used_frames(Communicator& communicator,
                                            std::span<const FrameSummary> frames) {
  const size_t size_bytes = frames.size_bytes();
  std::vector<size_t> sizes(communicator.rank_count());
  LOCKSTEP_RETURN_IF_ERROR(communicator.allgather<size_t>(std::span(&size_bytes, 1), sizes));
  const size_t frame_count = std::reduce(sizes.begin(), sizes.end()) / sizeof(FrameSummary);
  if (frame_count == 0) return {};
  used_frames.resize(communicator.rank() == 0 ? frame_count : 0);
  LOCKSTEP_RETURN_IF_ERROR(communicator.gather_v<std::byte>(
      std::as_bytes(frames), std::as_writable_bytes(std::span(used_frames)), sizes, 0));
  std::ranges::sort(used_frames, {}, &FrameSummary::frame_index);
  return {};
}

}  // namespace lockstep::ptycho
