#include "ptycho/solver/rounds/frame_offloader.h"

#include <atomic>

#include "support/status_matchers.h"
#include "thread_gang/thread_gang.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kFrameCount = 20;
constexpr uint32_t kPassCount = 4;

/// Two nodes that hold all frames in one border, and own half of them each.
struct TwoNodeShare {
  explicit TwoNodeShare(uint32_t node) {
    for (uint32_t index = 0; index < kFrameCount; ++index)
      held_frames.push_back({index, {0, (index + node * kFrameCount / 2) % kFrameCount}});
    frames.positions = std::span(positions).first(kFrameCount / 2);
    frames.borrowed_count = kFrameCount / 2;
    frames.held_frames = held_frames;
    frames.gang_shares = {own_counts, {&border, 1}};
  }

  std::array<Position, kFrameCount> positions;
  std::array<uint32_t, 2> own_counts{kFrameCount / 2, kFrameCount / 2};
  Border border{0, 1, kFrameCount, kFrameCount / 2};
  std::vector<HeldFrame> held_frames;
  NodeFrames frames;
};

TEST(FrameOffloaderTest, PassesTheUnclaimedFramesOfALateNodeToItsNeighbourOnce) {
  std::array<std::atomic<uint32_t>, kFrameCount> processed_counts{};
  EXPECT_OK(run_thread_gang({1, 1}, [&](Communicator& communicator) -> Status {
    const TwoNodeShare share(communicator.node_index());
    LOCKSTEP_ASSIGN_OR_RETURN(const FrameBalancer balancer,
                              FrameBalancer::create(communicator, share.frames));
    LOCKSTEP_ASSIGN_OR_RETURN(FrameOffloader offloader,
                              FrameOffloader::create(communicator, share.frames, balancer));
    const auto process_frames = [&](std::span<const uint32_t> frame_indices) {
      for (const uint32_t index : frame_indices) {
        if (offloader.claim_frame(index)) ++processed_counts[share.held_frames[index].slot.offset];
      }
    };
    const uint32_t peer = 1 - communicator.rank();
    std::array<std::byte, 1> signal{};
    for (uint32_t pass = 0; pass < kPassCount; ++pass) {
      const bool is_late = pass % 2 == communicator.rank();
      offloader.begin_pass();
      process_frames(balancer.get_active_frames().first(3));
      if (is_late) LOCKSTEP_RETURN_IF_ERROR(communicator.receive<std::byte>(signal, peer));
      communicator.advance_requests();
      offloader.poll_messages();
      // No receive has been started before the first pass, so it measures no lag.
      EXPECT_EQ(offloader.offload_frames(Duration(1)), is_late && pass > 0 ? kFrameCount / 2 - 3 : 0);
      if (!is_late) LOCKSTEP_RETURN_IF_ERROR(communicator.send<std::byte>(signal, peer));
      process_frames(balancer.get_active_frames());
      LOCKSTEP_RETURN_IF_ERROR(offloader.receive_frames());
      process_frames(offloader.get_received_frames());
    }
    return offloader.finish_passes();
  }));
  for (const std::atomic<uint32_t>& count : processed_counts) EXPECT_EQ(count, kPassCount);
}

}  // namespace
}  // namespace lockstep::ptycho
