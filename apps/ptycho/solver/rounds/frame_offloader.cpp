#include "ptycho/solver/rounds/frame_offloader.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <numeric>

#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kMessageTag = 0x0FF1;
/// A node that lags all its neighbours equally offloads frames for this multiple of its lag.
constexpr double kLagGain = 1.5;
/// A smaller border is not worth its messages.
constexpr uint32_t kMinimumBorderFrameCount = 12;

}  // namespace

Result<FrameOffloader> FrameOffloader::create(Communicator& communicator, const NodeFrames& frames,
                                              const FrameBalancer& balancer) {
  FrameOffloader offloader;
  offloader.communicator_ = &communicator;
  offloader.balancer_ = &balancer;
  NodeArrayAllocator allocator;
  allocator.add_array(offloader.claimed_pass_numbers_, frames.get_held_positions().size());
  allocator.add_array(offloader.received_frames_, frames.get_held_positions().size());
  allocator.add_array(offloader.received_counts_, 2);
  LOCKSTEP_ASSIGN_OR_RETURN(offloader.buffer_, allocator.allocate_arrays(communicator));
  if (communicator.local_rank() > 0) return offloader;

  const uint32_t own_node = communicator.node_index();
  for (uint32_t border_index = 0; border_index < balancer.get_borders().size(); ++border_index) {
    const Border& border = balancer.get_borders()[border_index];
    if (border.first_node != own_node && border.second_node != own_node) continue;
    if (border.frame_count < kMinimumBorderFrameCount) continue;
    const std::span<const uint32_t> earlier_rank_counts =
        communicator.node_rank_counts().first(border.first_node + border.second_node - own_node);
    Neighbour& neighbour = offloader.neighbours_.emplace_back();
    neighbour.border_index = border_index;
    neighbour.rank = std::reduce(earlier_rank_counts.begin(), earlier_rank_counts.end());
    neighbour.frame_indices.resize(border.frame_count);
    for (const auto& [frame_index, slot] : frames.held_frames) {
      if (slot.border_index == border_index) neighbour.frame_indices[slot.offset] = frame_index;
    }
    for (Message* message : {&neighbour.outgoing, &neighbour.incoming[0], &neighbour.incoming[1]})
      message->is_offloaded.resize(border.frame_count);
    offloader.border_frame_count_ += border.frame_count;
  }
  return offloader;
}

bool FrameOffloader::claim_frame(uint32_t frame_index) const {
  return std::atomic_ref(claimed_pass_numbers_[frame_index]).exchange(pass_number_) != pass_number_;
}

void FrameOffloader::poll_messages() {
  for (Neighbour& neighbour : neighbours_) {
    for (Message& message : neighbour.incoming) {
      if (!message.arrival_time && message.request.is_complete()) message.arrival_time = Clock::now();
    }
  }
}

size_t FrameOffloader::offload_frames(Duration frame_duration) {
  if (!std::exchange(has_started_, true)) start_receives(slot_);
  start_receives(1 - slot_);
  const TimePoint now = Clock::now();
  size_t count = 0;
  for (Neighbour& neighbour : neighbours_) {
    const Duration lag = now - neighbour.incoming[slot_].arrival_time.value_or(now);
    const double share =
        static_cast<double>(neighbour.frame_indices.size()) / static_cast<double>(border_frame_count_);
    if (frame_duration > Duration::zero())
      count += select_frames(neighbour,
                             std::llround(kLagGain * share * to_seconds(lag) / to_seconds(frame_duration)));
    start_send(neighbour);
  }
  return count;
}

Status FrameOffloader::receive_frames() {
  size_t& count = received_counts_[pass_number_ % 2] = 0;
  for (Neighbour& neighbour : neighbours_) {
    Message& message = neighbour.incoming[slot_];
    LOCKSTEP_RETURN_IF_ERROR(message.request.wait());
    for (size_t offset = 0; offset < message.is_offloaded.size(); ++offset) {
      if (message.is_offloaded[offset] != std::byte{0})
        received_frames_[count++] = neighbour.frame_indices[offset];
    }
    LOCKSTEP_RETURN_IF_ERROR(neighbour.outgoing.request.wait());
    std::ranges::fill(neighbour.outgoing.is_offloaded, std::byte{0});
  }
  slot_ = 1 - slot_;
  return {};
}

Status FrameOffloader::finish_passes() {
  if (!std::exchange(has_started_, false)) return {};
  for (Neighbour& neighbour : neighbours_) start_send(neighbour);
  for (Neighbour& neighbour : neighbours_) {
    LOCKSTEP_RETURN_IF_ERROR(neighbour.incoming[slot_].request.wait());
    LOCKSTEP_RETURN_IF_ERROR(neighbour.outgoing.request.wait());
  }
  return {};
}

void FrameOffloader::start_receives(size_t slot) {
  for (Neighbour& neighbour : neighbours_) {
    Message& message = neighbour.incoming[slot];
    message.arrival_time.reset();
    message.request = communicator_->start({.kind = CollectiveKind::kReceive,
                                            .output = message.is_offloaded,
                                            .peer = neighbour.rank,
                                            .tag = kMessageTag});
  }
}

void FrameOffloader::start_send(Neighbour& neighbour) {
  Message& message = neighbour.outgoing;
  message.request = communicator_->start({.kind = CollectiveKind::kSend,
                                          .input = message.is_offloaded,
                                          .peer = neighbour.rank,
                                          .tag = kMessageTag});
}

size_t FrameOffloader::select_frames(Neighbour& neighbour, size_t maximum_count) const {
  size_t count = 0;
  const Border& border = balancer_->get_borders()[neighbour.border_index];
  for (uint32_t offset = 0; offset < border.frame_count && count < maximum_count; ++offset) {
    if (border.get_processing_node(offset) != communicator_->node_index()) continue;
    if (!claim_frame(neighbour.frame_indices[offset])) continue;
    neighbour.outgoing.is_offloaded[offset] = std::byte{1};
    ++count;
  }
  return count;
}

}  // namespace lockstep::ptycho
