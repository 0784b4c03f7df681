#include "ptycho/solver/live/block_reader.h"

#include <cmath>

#include "ptycho/records/scan_plan.h"
#include "ptycho/solver/node_output.h"
#include "ptycho/solver/reduce_fields.h"
#include "ptycho/solver/screening/input_screening.h"

namespace lockstep::ptycho {
namespace {

constexpr double kPositionStepsPerPixel = 0x1p20;

/// Returns the sections that `rank` reads. A partition has one reader, which therefore sees all copies of a
/// frame.
std::vector<BatchSection> select_rank_sections(std::vector<BatchSection> sections, uint32_t rank,
                                               uint32_t rank_count) {
  std::vector<uint32_t> partitions;
  for (const BatchSection& section : sections) partitions.push_back(section.partition_index);
  std::ranges::sort(partitions);
  partitions.erase(std::ranges::unique(partitions).begin(), partitions.end());
  std::erase_if(sections, [&](const BatchSection& section) {
    const size_t index = std::ranges::lower_bound(partitions, section.partition_index) - partitions.begin();
    return index * rank_count / partitions.size() != rank;
  });
  return sections;
}

Result<BlockCounts> count_frames(Communicator& communicator, const RankInput& input) {
  const auto outlier_count = static_cast<uint64_t>(
      std::ranges::count(input.rejected_frames, kOutlierReason, &RejectedFrame::reason));
  return reduce_fields<uint64_t>(
      communicator,
      BlockCounts{input.frames.size(), input.rejected_frames.size(), input.duplicate_count, outlier_count},
      Reduction::kSum);
}

}  // namespace

Position round_input_position(Position position) {
  return {std::round(position.row * kPositionStepsPerPixel) / kPositionStepsPerPixel,
          std::round(position.column * kPositionStepsPerPixel) / kPositionStepsPerPixel};
}

Status write_unused_frames(Gang& gang, const LoadedBlock& loaded) {
  const RankInput& input = loaded.input;
  std::string frames;
  if (!input.rejected_frames.empty() || input.duplicate_count > 0)
    frames = encode_frame_list_record(
        {.rejected_frames = input.rejected_frames, .duplicate_count = input.duplicate_count});
  LOCKSTEP_RETURN_IF_ERROR(write_through_first_rank(gang, frames));
  LOCKSTEP_RETURN_IF_ERROR(
      write_through_first_rank(gang, loaded.excluded_pixels == ExcludedPixels{}
                                         ? ""
                                         : encode_excluded_pixels_record(loaded.excluded_pixels)));
  return input.beam_center ? gang.write_record(to_bytes(encode_beam_center_output_record(*input.beam_center)))
                           : Status();
}

BlockReader::BlockReader(Gang& gang, const SolverParameters& parameters, FrameShape frame_shape,
                         uint64_t planned_frame_count)
    : gang_(&gang),
      screening_(parameters.screening),
      frame_shape_(frame_shape),
      planned_frame_count_(planned_frame_count),
      is_batched_(parameters.window.open_socket_count > 0),
      index_(FrameRanges(planned_frame_count), parameters.window.open_socket_count,
             gang.get_restored_batch_count(kFrameInputIndex)) {}

Status BlockReader::receive_batch() {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<InputBatch> batch,
                            gang_->wait_for_batch(kFrameInputIndex, index_.get_batch_count()));
  if (batch) index_.add_batch(batch->partition_sizes);
  is_sealed_ = !batch || !is_batched_;
  return {};
}

Result<FrameBlock> BlockReader::wait_for_block(uint64_t begin, uint64_t frame_count) {
  FrameBlock block{begin,
                   begin + frame_count < planned_frame_count_ ? begin + frame_count : FrameBlock::kOpenEnd};
  while (!is_sealed_ && !index_.is_complete(block)) LOCKSTEP_RETURN_IF_ERROR(receive_batch());
  if (is_sealed_ && !index_.has_frames_from(block.end)) block.end = FrameBlock::kOpenEnd;
  return block;
}

Result<LoadedBlock> BlockReader::reload_block(FrameBlock block, uint64_t batch_count,
                                              ScreeningContext context) {
  while (!is_sealed_ && index_.get_batch_count() < batch_count) LOCKSTEP_RETURN_IF_ERROR(receive_batch());
  read_batch_count_ = batch_count;
  context_ = std::move(context);
  return load_block(block);
}

std::vector<uint64_t> BlockReader::release_frames(uint64_t frame_index) {
  const uint64_t batch_count = index_.release_frames(frame_index);
  return is_batched_ ? std::vector{batch_count} : std::vector<uint64_t>();
}

Result<RankInput> BlockReader::read_records(FrameBlock block) {
  const TimelineSpan span(gang_->communicator(), "read_frames");
  const uint64_t first_late_index = std::exchange(read_batch_count_, index_.get_batch_count());
  std::map<uint64_t, std::vector<uint32_t>> partitions_by_batch;
  for (const BatchSection& section : select_rank_sections(index_.list_sections(block, first_late_index),
                                                          gang_->rank(), gang_->rank_count()))
    partitions_by_batch[section.batch_index].push_back(section.partition_index);

  RankInputBuilder builder;
  std::string copy;
  for (const auto& [batch_index, partitions] : partitions_by_batch) {
    const bool can_be_late = batch_index >= first_late_index;
    const auto add_record = [&](ByteSpan record) -> Status {
      LOCKSTEP_ASSIGN_OR_RETURN(const InputRecord view, parse_input_record(record));
      if (view.frame_index < block.begin ? !can_be_late : view.frame_index >= block.end && !block.is_last())
        return {};
      copy = to_string_view(record);
      if (view.frame_index < block.begin) {
        if (view.kind != InputRecordKind::kRejection)
          copy = encode_rejection_record(view.frame_index, kLateReason);
      } else if (view.kind != InputRecordKind::kRejection && view.kind != InputRecordKind::kBeamCenter) {
        if (view.shape != frame_shape_) {
          return make_error(ErrorCode::kInvalidArgument, "frame {} is {} x {}, expected {} x {}",
                            view.frame_index, view.shape.height, view.shape.width, frame_shape_.height,
                            frame_shape_.width);
        }
        set_frame_record_position(round_input_position(view.position), copy);
      }
      return builder.add_record(to_bytes(copy)).status();
    };
    LOCKSTEP_RETURN_IF_ERROR(
        gang_->open_batch_partitions(kFrameInputIndex, batch_index, partitions)->visit_records(add_record));
  }
  return builder.take_input();
}

Result<LoadedBlock> BlockReader::load_block(FrameBlock block) {
  Communicator& communicator = gang_->communicator();
  LoadedBlock loaded{.block = block, .preceding_context = context_};
  LOCKSTEP_ASSIGN_OR_RETURN(loaded.input, read_records(block));
  LOCKSTEP_ASSIGN_OR_RETURN(loaded.counts, count_frames(communicator, loaded.input));
  if (loaded.counts.used_count == 0) return loaded;

  LOCKSTEP_ASSIGN_OR_RETURN(loaded.excluded_pixels,
                            screen_input(communicator, screening_, frame_shape_, loaded.input, &context_));
  if (gang_->rank() != 0) loaded.excluded_pixels.defective_indices.clear();
  LOCKSTEP_ASSIGN_OR_RETURN(loaded.counts, count_frames(communicator, loaded.input));
  return loaded;
}

}  // namespace lockstep::ptycho
