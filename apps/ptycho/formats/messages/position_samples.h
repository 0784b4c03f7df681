// What the position parsers share: channel selection, and the step from samples to frames.
#pragma once

#include "ptycho/formats/messages/position_parser.h"

namespace lockstep::ptycho {

Status validate_position_stream_options(const PositionStreamOptions& options);

Status make_absent_channel_error(std::string_view channel, std::span<const std::string> available_channels);

/// A frame gets no translation if one of its samples is lost or not finite.
class SampleAverager {
 public:
  explicit SampleAverager(uint32_t samples_per_frame) : samples_per_frame_(samples_per_frame) {}

  /// If `sample` completes a frame, appends the frame's translation to `events`.
  Status add_sample(uint64_t sample_index, Translation sample, std::vector<PositionEvent>& events);

  void discard_partial_frame() { sample_count_ = 0; }

 private:
  uint32_t samples_per_frame_;
  uint64_t next_sample_index_ = 0;
  uint32_t sample_count_ = 0;  ///< In `sum_`.
  Translation sum_;
};

}  // namespace lockstep::ptycho
