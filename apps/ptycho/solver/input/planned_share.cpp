#include "ptycho/solver/input/planned_share.h"

#include <numeric>

#include "ptycho/solver/input/cell_grid.h"
#include "ptycho/solver/node_memory.h"
#include "ptycho/solver/reduce_fields.h"

namespace lockstep::ptycho {
namespace {

constexpr size_t kWordBitCount = 32;
/// Handoffs absorb smaller differences between the machines until the first reports.
constexpr float kMinimumSlownessRatio = 1.5;
/// Of one update on one core. Only the ratios between the nodes matter, and the first reports correct the
/// scale.
constexpr float kSecondsPerPixel = 3e-9F;

/// Only one rank of the gang sets each bit, so a sum of the words is their union.
void set_bit(std::span<uint32_t> words, size_t index) {
  add_atomically(uint32_t{1} << index % kWordBitCount, words[index / kWordBitCount]);
}

bool get_bit(std::span<const uint32_t> words, size_t index) {
  return (words[index / kWordBitCount] >> index % kWordBitCount & 1) != 0;
}

template <typename Visitor>
void visit_set_bits(std::span<const uint32_t> words, Visitor visit) {
  for (size_t index = 0; index < words.size(); ++index) {
    for (uint32_t word = words[index]; word != 0; word &= word - 1)
      visit(index * kWordBitCount + std::countr_zero(word));
  }
}

/// Sets the groups of `share`, and the item IDs of its frames, which are in ascending order of their index.
void number_items(const ShareLayout& layout, std::span<const uint32_t> used_frame_bits, NodeShare& share) {
  std::vector<uint32_t> counts(layout.groups.size());
  auto frame = share.frames.begin();
  visit_set_bits(used_frame_bits, [&](size_t frame_index) {
    const uint32_t index_in_group = counts[layout.frames[frame_index].group_index]++;
    if (frame != share.frames.end() && frame->view.frame_index == frame_index)
      frame++->item_id = index_in_group;
  });
  std::vector<uint32_t> first_ids(counts.size());
  std::exclusive_scan(counts.begin(), counts.end(), first_ids.begin(), uint32_t{0});
  for (ReceivedFrame& held : share.frames)
    held.item_id += first_ids[layout.frames[held.view.frame_index].group_index];

  const auto groups = std::make_shared<std::vector<WorkGroup>>();
  for (size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] > 0) groups->emplace_back(layout.groups[index]).item_count = counts[index];
  }
  share.groups = *groups;
  share.group_buffer = {{groups, reinterpret_cast<std::byte*>(groups->data())}, share.groups.size_bytes()};
}

}  // namespace

Result<PendingScreeningTable> PendingScreeningTable::start(Communicator& communicator,
                                                           const ShareLayout& layout, const NodeInput& input,
                                                           const ExcludedPixels& pixels) {
  PendingScreeningTable table;
  table.communicator_ = &communicator;
  table.layout_ = &layout;
  table.rank_outliers_ = pixels.outliers;
  NodeArrayAllocator allocator;
  allocator.add_array(table.used_frame_bits_, layout.frames.size() / kWordBitCount + 1);
  allocator.add_array(table.defective_pixel_bits_, layout.frame_shape.pixel_count() / kWordBitCount + 1);
  allocator.add_array(table.outlier_counts_, communicator.node_count());
  allocator.add_array(table.speeds_, communicator.node_count());
  LOCKSTEP_ASSIGN_OR_RETURN(table.buffer_, allocator.allocate_arrays(communicator));
  for (const OwnedInputRecord& frame : input.rank_input.frames)
    set_bit(table.used_frame_bits_, frame.view.frame_index);
  if (communicator.local_rank() == 0) {
    table.speeds_[communicator.node_index()] = {static_cast<float>(input.slowness.compute_slowness()),
                                                static_cast<float>(input.thread_count)};
  }
  if (communicator.rank() == 0) {
    for (const uint32_t index : pixels.defective_indices) set_bit(table.defective_pixel_bits_, index);
  }
  add_atomically(static_cast<uint32_t>(pixels.outliers.size()),
                 table.outlier_counts_[communicator.node_index()]);
  table.request_ = communicator.start_node_allreduce(table.buffer_.as_span<uint32_t>());
  return table;
}

Result<std::vector<OutlierPixel>> PendingScreeningTable::gather_outliers() const {
  const auto count_outliers = [&](size_t end_node) {
    return std::reduce(outlier_counts_.data(), outlier_counts_.data() + end_node, size_t{0});
  };
  const size_t total_count = count_outliers(outlier_counts_.size());
  if (total_count == 0) return std::vector<OutlierPixel>();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto offsets, compute_node_offsets(*communicator_, rank_outliers_.size()));
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer,
                            communicator_->allocate_node_buffer(total_count * sizeof(OutlierPixel)));
  const std::span<OutlierPixel> shared = buffer.as_span<OutlierPixel>();
  std::ranges::copy(rank_outliers_, shared.data() + count_outliers(communicator_->node_index()) +
                                        offsets[communicator_->local_rank()]);
  LOCKSTEP_RETURN_IF_ERROR(communicator_->start_node_allreduce(buffer.as_span<uint64_t>()).wait());
  std::vector outliers(shared.begin(), shared.end());
  std::ranges::sort(outliers);
  return outliers;
}

std::vector<SpeedReport> PendingScreeningTable::guess_speeds() const {
  const auto [fastest, slowest] = std::ranges::minmax(speeds_, {}, &NodeSpeed::slowness);
  if (slowest.slowness < kMinimumSlownessRatio * fastest.slowness) return {};
  const float frame_seconds = kSecondsPerPixel * static_cast<float>(layout_->frame_shape.pixel_count());
  std::vector<SpeedReport> reports;
  for (const auto [slowness, core_count] : speeds_)
    reports.push_back({frame_seconds * slowness / core_count});
  return reports;
}

Result<NodeShare> PendingScreeningTable::make_share(const NodeInput& input, const ScanSummary& scan) {
  LOCKSTEP_RETURN_IF_ERROR(request_.wait());
  const TimelineSpan span(*communicator_, "make_share");
  NodeShare share{.buffer = input.record_buffer, .decoded = input.decoded, .initial_speeds = guess_speeds()};
  visit_set_bits(defective_pixel_bits_,
                 [&](size_t index) { share.excluded_pixels.defective_indices.push_back(index); });
  LOCKSTEP_ASSIGN_OR_RETURN(share.excluded_pixels.outliers, gather_outliers());
  for (uint32_t slot = 0; slot < input.records.size(); ++slot) {
    LOCKSTEP_ASSIGN_OR_RETURN(const InputRecord view, parse_input_record(input.records[slot]));
    if (!get_bit(used_frame_bits_, view.frame_index)) continue;
    share.frames.push_back(
        {.is_own = layout_->get_holders(view.frame_index)[0] == communicator_->node_index(),
         .view = view,
         .slot = slot});
  }
  std::ranges::sort(share.frames, {}, [](const ReceivedFrame& frame) { return frame.view.frame_index; });
  number_items(*layout_, used_frame_bits_, share);
  CellGrid(scan.origin, scan.position_extent).sort_frames(share.frames);
  return share;
}

}  // namespace lockstep::ptycho
