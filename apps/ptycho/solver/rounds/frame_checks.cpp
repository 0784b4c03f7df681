#include "ptycho/solver/rounds/frame_checks.h"

#include "ptycho/solver/node_memory.h"
#include "ptycho/solver/rounds/value_hash.h"

namespace lockstep::ptycho {

Result<FrameChecks> FrameChecks::create(Communicator& communicator, const NodeState& state,
                                        size_t team_rank_count) {
  FrameChecks checks;
  checks.local_rank_ = communicator.local_rank();
  checks.team_rank_count_ = team_rank_count;
  NodeArrayAllocator allocator;
  allocator.add_value(checks.header_);
  allocator.add_array(checks.checks_, 2 * state.frames.get_held_positions().size());
  LOCKSTEP_ASSIGN_OR_RETURN(checks.buffer_, allocator.allocate_arrays(communicator));
  return checks;
}

void FrameChecks::start_round(uint32_t round, std::span<const uint32_t> frame_indices) {
  LOCKSTEP_CHECK(frame_indices.size() <= checks_.size());
  *header_ = {header_->start_count + 1, round,
              (header_->first_rank + header_->check_count) % team_rank_count_, frame_indices.size()};
  std::ranges::transform(frame_indices, checks_.begin(), [](uint32_t index) { return Check{index}; });
}

bool FrameChecks::has_next_check(uint32_t round) {
  if (std::exchange(seen_start_count_, header_->start_count) != header_->start_count)
    next_index_ = (local_rank_ + team_rank_count_ - header_->first_rank) % team_rank_count_;
  return round == header_->round && next_index_ < header_->check_count && !checks_[next_index_].hash;
}

void FrameChecks::compute_next_check(const NodeState& view, FrameProcessor& processor) {
  compute_check(view, processor, checks_[std::exchange(next_index_, next_index_ + team_rank_count_)]);
}

void FrameChecks::compute_remaining_checks(const NodeState& view, FrameProcessor& processor) {
  for (Check& check : checks_.first(header_->check_count)) {
    if (!check.hash) compute_check(view, processor, check);
  }
}

void FrameChecks::compute_check(const NodeState& view, FrameProcessor& processor, Check& check) {
  const FrameShape shape = view.frames.scan.frame_shape;
  const size_t stride = get_planar_stride(shape.width);
  // A kernel may access a whole block at the end of the last row.
  const size_t object_block_count = shape.height * stride / kBlockSize + 1;
  terms_.resize(object_block_count + view.probe.size());
  Position correction;
  const float error = processor.process_frame(
      check.frame_index, {{terms_.front().real, stride}, &terms_[object_block_count], &correction});

  const std::span<SumBlock> terms = std::span(terms_).first(
      processor.get_options().computes_probe_gradient ? terms_.size() : object_block_count);
  uint32_t hash = extend_hash(std::bit_cast<uint32_t>(error), std::as_bytes(terms));
  std::ranges::fill(get_block_values(terms), 0);
  hash = extend_hash(hash, std::as_bytes(std::span(&correction, 1)));
  const PlanarView<float> object =
      view.region.get_view(view.object, get_frame_area(view.get_position(check.frame_index), shape));
  for (size_t row = 0; row < size_t{2} * shape.height; ++row)
    hash = extend_hash(hash, std::as_bytes(std::span(object.data + row * object.stride, shape.width)));
  check.hash = hash;
}

}  // namespace lockstep::ptycho
