#include "ptycho/solver/model/trial_frames.h"

#include <cstring>
#include <numeric>

#include "ptycho/solver/node_cores.h"
#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

/// A trial's rounds are synchronous, so with more nodes its sums would take longer than its frames.
constexpr uint32_t kMaximumTrialNodeCount = 12;

/// Returns the index of each node's first frame in the whole sample, and then `frame_count`.
std::vector<uint64_t> compute_destination_offsets(const Communicator& communicator, uint64_t frame_count) {
  std::vector<uint64_t> offsets{0};
  for (uint32_t node = 0; node < communicator.node_count(); ++node)
    offsets.push_back(offsets.back() +
                      (node < kMaximumTrialNodeCount ? communicator.node_rank_counts()[node] : 0));
  const uint64_t rank_count = offsets.back();
  for (uint64_t& offset : offsets) offset = offset * frame_count / rank_count;
  return offsets;
}

/// A frame travels as its position and its row-major pixels, because the kernel's order depends on the CPU.
class FrameCodec {
 public:
  explicit FrameCodec(const NodeFrames& frames)
      : order_(make_frame_kernel(frames.kernel_kind, frames.scan.frame_shape, 1)->make_pixel_order()),
        pixel_size_bytes_(get_pixel_size_bytes(frames.scan.pixel_type)) {}

  size_t get_size_bytes() const { return sizeof(Position) + order_.size() * pixel_size_bytes_; }

  static Position decode_position(const std::byte* record) {
    Position position;
    std::memcpy(&position, record, sizeof(position));
    return position;
  }

  void encode_frame(Position position, const std::byte* pixels, std::byte* record) const {
    std::memcpy(record, &position, sizeof(position));
    visit_pixels([&](size_t record_offset, size_t offset, auto size_bytes) {
      std::memcpy(record + record_offset, pixels + offset, size_bytes);
    });
  }

  void decode_pixels(const std::byte* record, std::byte* pixels) const {
    visit_pixels([&](size_t record_offset, size_t offset, auto size_bytes) {
      std::memcpy(pixels + offset, record + record_offset, size_bytes);
    });
  }

 private:
  void visit_pixels(auto visit) const {
    const auto visit_all = [&](auto size_bytes) {
      for (size_t offset = sizeof(Position); const size_t index : order_)
        visit(std::exchange(offset, offset + size_bytes), index * size_bytes, size_bytes);
    };
    pixel_size_bytes_ == sizeof(uint16_t) ? visit_all(std::integral_constant<size_t, sizeof(uint16_t)>())
                                          : visit_all(std::integral_constant<size_t, sizeof(float)>());
  }

  std::vector<uint32_t> order_;
  size_t pixel_size_bytes_;
};

/// Runs on each node's first rank. The offsets divide the sample between the nodes.
Status exchange_records(Communicator& communicator, ByteSpan sent, std::span<const uint64_t> source_offsets,
                        MutableByteSpan received, std::span<const uint64_t> destination_offsets,
                        size_t record_size_bytes) {
  const uint32_t own_node = communicator.node_index();
  // Returns the part of `records`, which belong to this node's range in `own`, that is in `node`'s in
  // `other`.
  const auto select_records = [&](auto records, std::span<const uint64_t> own,
                                  std::span<const uint64_t> other, uint32_t node) {
    const uint64_t begin = std::clamp(other[node], own[own_node], own[own_node + 1]);
    const uint64_t end = std::clamp(other[node + 1], own[own_node], own[own_node + 1]);
    return records.subspan((begin - own[own_node]) * record_size_bytes, (end - begin) * record_size_bytes);
  };
  std::vector<Request> requests;
  for (uint32_t node = 0, rank = 0; node < communicator.node_count();
       rank += communicator.node_rank_counts()[node++]) {
    const ByteSpan input = select_records(sent, source_offsets, destination_offsets, node);
    const MutableByteSpan output = select_records(received, destination_offsets, source_offsets, node);
    if (node == own_node) {
      std::copy(input.begin(), input.end(), output.begin());
      continue;
    }
    if (!input.empty())
      requests.push_back(communicator.start({.kind = CollectiveKind::kSend, .input = input, .peer = rank}));
    if (!output.empty())
      requests.push_back(
          communicator.start({.kind = CollectiveKind::kReceive, .output = output, .peer = rank}));
  }
  for (Request& request : requests) LOCKSTEP_RETURN_IF_ERROR(request.wait());
  return {};
}

}  // namespace

Result<TrialFrames> spread_trial_frames(Communicator& communicator, const NodeFrames& frames,
                                        std::span<const size_t> indices, bool (*comes_last)(Position)) {
  const uint32_t own_node = communicator.node_index();
  std::vector<uint64_t> source_offsets(communicator.node_count() + 1);
  if (communicator.local_rank() == 0) source_offsets[own_node + 1] = indices.size();
  LOCKSTEP_RETURN_IF_ERROR(communicator.allreduce<uint64_t>(source_offsets, Reduction::kSum));
  std::partial_sum(source_offsets.begin(), source_offsets.end(), source_offsets.begin());
  // On one host, the sums of more nodes cost more than their cores gain.
  const std::vector<uint64_t> offsets =
      is_single_host(communicator) ? source_offsets
                                   : compute_destination_offsets(communicator, source_offsets.back());
  const size_t frame_count = offsets[own_node + 1] - offsets[own_node];

  NodeFrames copy{.scan = frames.scan, .kernel_kind = frames.kernel_kind};
  NodeArrayAllocator allocator;
  allocator.add_array(copy.positions, frame_count);
  allocator.add_array(copy.pixels, frame_count * frames.get_frame_size_bytes());
  LOCKSTEP_ASSIGN_OR_RETURN(copy.buffer, allocator.allocate_arrays(communicator));
  if (communicator.local_rank() == 0 && indices.size() + frame_count > 0) {
    const FrameCodec codec(frames);
    const size_t size_bytes = codec.get_size_bytes();
    std::vector<std::byte> sent(indices.size() * size_bytes);
    for (size_t offset = 0; const size_t index : indices)
      codec.encode_frame(frames.positions[index], frames.get_pixels(index),
                         &sent[std::exchange(offset, offset + size_bytes)]);
    std::vector<std::byte> received(frame_count * size_bytes);
    LOCKSTEP_RETURN_IF_ERROR(
        exchange_records(communicator, sent, source_offsets, received, offsets, size_bytes));
    IndexRange unused{0, frame_count};
    for (size_t offset = 0; offset < received.size(); offset += size_bytes) {
      const Position position = FrameCodec::decode_position(&received[offset]);
      const size_t index = comes_last(position) ? --unused.end : unused.begin++;
      copy.positions[index] = position;
      codec.decode_pixels(&received[offset], copy.get_pixels(index));
    }
  }
  LOCKSTEP_RETURN_IF_ERROR(communicator.node_barrier());
  TrialFrames result{std::move(copy)};
  for (uint32_t node = 1; node < communicator.node_count(); ++node) {
    if (offsets[node] == offsets[node + 1]) result.unused_nodes.push_back(node);
  }
  return result;
}

}  // namespace lockstep::ptycho
