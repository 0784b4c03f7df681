#pragma once

#include "collectives/shared_work/pending_sum.h"
#include "collectives/shared_work/relay_grid.h"

namespace lockstep::collectives {

/// Returns the number of segments of a dense sum, each of which has its own tree.
uint32_t select_segment_count(size_t value_count, const RelayGrid& grid, bool is_single_host);

/// Sums each segment towards the root of its tree, and forwards the packed result back.
class DenseSum final : public PendingSum {
 public:
  /// `trees` has an element for each segment.
  DenseSum(SumDescription description, Outbox& outbox, std::span<int32_t> values,
           std::shared_ptr<const std::vector<TreeLinks>> trees);

  Status begin_sum() override;
  Status handle_record(const Record& record) override;
  bool is_complete() const override { return incomplete_segment_count_ == 0; }
  NodeTransport::Wait describe_wait() const override;

 private:
  struct Segment {
    MutableByteSpan values;
    std::vector<uint32_t> missing_children;
    bool is_complete = false;
  };

  /// Requires the terms of all children.
  void send_segment(uint32_t index);
  void forward_result(uint32_t index, ByteSpan record);

  Outbox& outbox_;
  std::shared_ptr<const std::vector<TreeLinks>> trees_;
  std::vector<Segment> segments_;
  size_t incomplete_segment_count_;
};

}  // namespace lockstep::collectives
