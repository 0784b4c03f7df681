#include "collectives/algorithms/pipeline.h"

#include "collectives/algorithms/schedules.h"

namespace lockstep::collectives {
namespace {

constexpr size_t kDefaultSegmentSizeBytes = 2 * kMebibyte;
constexpr size_t kDefaultSegmentsPerDriver = 4;
constexpr uint32_t kDefaultConnectionCount = 4;

/// On one host, the ring has the least memory traffic. Below this message size, its many messages cost more.
constexpr size_t kMinimumRingBlockSizeBytes = 32 * kKibibyte;
/// Two blocks of this size stay in a core's cache.
constexpr size_t kMaximumRingBlockSizeBytes = 256 * kKibibyte;

/// A node allreduce with less than this for each node would send most circulant messages in one small packet.
constexpr size_t kMinimumCirculantBlockSizeBytes = 16 * kKibibyte;
constexpr size_t kMinimumTreeSegmentSizeBytes = 4 * kKibibyte;

/// With less than this for each node, some nodes would be the root of no tree of a forest.
constexpr size_t kMinimumForestBlockSizeBytes = 64 * kKibibyte;

/// Returns whether a node allreduce between machines is divided among `radix` trees with consecutive roots. A
/// node has children in only one of them, so it sends the bytes of the circulant schedule, in as many hops
/// but half as many messages (journal/decisions/node-allreduce-messages.md).
bool uses_concurrent_trees(const Topology& topology, size_t size_bytes) {
  return !topology.is_single_host && topology.node_count > select_radix(topology) &&
         size_bytes > kMinimumTreeSegmentSizeBytes &&
         size_bytes < kMinimumCirculantBlockSizeBytes * topology.node_count;
}

/// Over loopback with a core per rank, memory bandwidth is the limit, so the segments must stay in the
/// caches. Between machines, one peer gets 1 / radix of the segments in flight, and a burst of more than
/// about 1 MB overflows the queues on its path (journal/decisions/dense-allreduce-between-machines.md).
size_t select_segment_size(const Topology& topology, size_t size_bytes) {
  if (topology.is_oversubscribed() || size_bytes <= kDefaultSegmentSizeBytes) return kDefaultSegmentSizeBytes;
  if (!topology.is_single_host) return std::max(512 * kKibibyte, 48 * kKibibyte * select_radix(topology));
  return std::min(kDefaultSegmentSizeBytes, 256 * kKibibyte * std::ranges::min(topology.node_rank_counts));
}

/// Gives every driver the same number of nearly equal segments, because a short one takes as many steps.
size_t select_ring_segment_size(const Topology& topology, size_t size_bytes, uint32_t driver_count) {
  const size_t segment_count = round_up(
      divide_rounding_up(size_bytes, topology.node_count * kMaximumRingBlockSizeBytes), driver_count);
  return divide_rounding_up(size_bytes, segment_count);
}

}  // namespace

Pipeline::Pipeline(const Topology& topology, const Operation& operation, MutableByteSpan buffer)
    : bytes(buffer),
      schedule(operation.tuning.schedule),
      segments_per_driver(kDefaultSegmentsPerDriver),
      segment_size_bytes(select_segment_size(topology, buffer.size())) {
  const CollectiveTuning& tuning = operation.tuning;
  driver_count = std::min(tuning.connection_count > 0 ? tuning.connection_count : kDefaultConnectionCount,
                          std::ranges::min(topology.node_rank_counts));
  // A node allreduce has another kind in its record. Its messages are packed, so their size is not known
  // here.
  const bool is_allreduce =
      operation.record.arguments.kind == static_cast<OperationKind>(CollectiveKind::kAllreduce);
  if (is_allreduce && schedule == AllreduceSchedule::kAutomatic && topology.is_single_host &&
      bytes.size() / driver_count / topology.node_count >= kMinimumRingBlockSizeBytes) {
    schedule = AllreduceSchedule::kRing;
    segments_per_driver = 1;
    segment_size_bytes = select_ring_segment_size(topology, bytes.size(), driver_count);
  }
  uses_forest = is_allreduce && schedule == AllreduceSchedule::kAutomatic && !topology.is_single_host &&
                topology.node_count > (tuning.radix > 0 ? tuning.radix : select_radix(topology)) &&
                bytes.size() >= kMinimumForestBlockSizeBytes * topology.node_count;
  if (operation.record.arguments.kind == OperationKind::kNodeAllreduce &&
      schedule == AllreduceSchedule::kAutomatic && uses_concurrent_trees(topology, bytes.size())) {
    schedule = AllreduceSchedule::kTree;
    segments_per_driver = select_radix(topology);
    segment_size_bytes =
        std::max(kMinimumTreeSegmentSizeBytes,
                 round_up(divide_rounding_up(bytes.size(), segments_per_driver), kPackingBlockSizeBytes));
  }
  if (tuning.segment_size_bytes > 0) segment_size_bytes = tuning.segment_size_bytes;
  segment_size_bytes = round_up(segment_size_bytes, kCacheLineSizeBytes);
  segment_count = std::max<size_t>(1, divide_rounding_up(bytes.size(), segment_size_bytes));
}

}  // namespace lockstep::collectives
