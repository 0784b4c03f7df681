#include "ptycho/formats/messages/position_samples.h"

#include <cmath>

#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {

Status validate_position_stream_options(const PositionStreamOptions& options) {
  if (options.samples_per_frame == 0) return make_input_error("samples_per_frame is 0, expected 1 or more");
  if (!std::isnormal(options.metres_per_unit.value_or(1))) {
    return make_input_error("metres_per_unit is {}, expected a finite nonzero number",
                            *options.metres_per_unit);
  }
  return {};
}

Status make_absent_channel_error(std::string_view channel, std::span<const std::string> available_channels) {
  constexpr size_t kMaximumListedCount = 64;
  std::string list;
  for (const std::string& name :
       available_channels.first(std::min(available_channels.size(), kMaximumListedCount))) {
    list += (list.empty() ? "" : ", ") + quote_input(name);
  }
  return make_input_error("there is no channel {}; the channels are [{}]", quote_input(channel), list);
}

Status SampleAverager::add_sample(uint64_t sample_index, Translation sample,
                                  std::vector<PositionEvent>& events) {
  const uint64_t frame_index = sample_index / samples_per_frame_;
  if (frame_index >= kMaximumScanFrameCount) {
    return make_input_error("position sample {} is beyond the maximum of {} frames", sample_index,
                            kMaximumScanFrameCount);
  }
  if (sample_index != next_sample_index_ || sample_index % samples_per_frame_ == 0) discard_partial_frame();
  next_sample_index_ = sample_index + 1;
  sum_ = sample_count_ == 0 ? sample : Translation{sum_.x + sample.x, sum_.y + sample.y};
  if (++sample_count_ < samples_per_frame_ || !std::isfinite(sum_.x) || !std::isfinite(sum_.y)) return {};

  if (events.empty() || events.back().kind != PositionEventKind::kData ||
      events.back().first_frame_index + events.back().translations.size() != frame_index) {
    events.push_back({.kind = PositionEventKind::kData, .first_frame_index = frame_index});
  }
  events.back().translations.push_back({sum_.x / samples_per_frame_, sum_.y / samples_per_frame_});
  return {};
}

}  // namespace lockstep::ptycho
