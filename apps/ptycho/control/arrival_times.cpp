#include "ptycho/control/arrival_times.h"

namespace lockstep::ptycho {
namespace {

double get_seconds_without_pause(const Extent& extent) {
  return extent.last_time - extent.first_time - extent.pause_seconds;
}

/// Returns the duration, without a pause that takes most of it.
double get_streaming_seconds(const Extent& extent) {
  const double seconds = get_seconds_without_pause(extent);
  return extent.pause_seconds > seconds ? seconds : seconds + extent.pause_seconds;
}

double count_indices(const Extent& extent) {
  return static_cast<double>(extent.end_index - extent.first_index);
}

/// Extrapolates from the first batch when sample `index` would have arrived on its own.
double estimate_arrival_time(const Chain& chain, uint64_t index) {
  const Extent& samples = chain.samples;
  const auto first_index =
      static_cast<double>(samples.first_index + chain.parts[0]->part.first_batch_size - 1);
  const double period_count = std::max(1.0, static_cast<double>(samples.end_index - 1) - first_index);
  return samples.first_time +
         (static_cast<double>(index) - first_index) * get_streaming_seconds(samples) / period_count;
}

/// The gateways of a PUSH socket get alternate frames.
bool has_last_frames(const Extent& frames, const Extent& other) {
  return frames.end_index + 1 >= other.end_index;
}

}  // namespace

Extent shift_times(Extent extent, double seconds) {
  for (double* time : {&extent.first_time, &extent.last_time, &extent.pause_end_time}) *time += seconds;
  return extent;
}

SeriesInterval::SeriesInterval(std::map<GatewayId, Extent> frames_by_gateway)
    : frames_by_gateway_(std::move(frames_by_gateway)) {
  for (const auto& [id, frames] : frames_by_gateway_) frames_.merge_extent(frames);
  for (const auto& [id, frames] : frames_by_gateway_) {
    if (has_last_frames(frames, frames_)) frames_.last_time = std::min(frames_.last_time, frames.last_time);
  }
  if (frames_.pause_end_time > frames_.last_time) frames_.pause_seconds = 0;
  // A sample can precede its frame by the exposure time.
  const double period_count = count_indices(frames_) - 1;
  tolerance_ = kBufferingSeconds +
               (period_count > 2 ? get_streaming_seconds(frames_) / period_count : frames_.pause_seconds);
}

bool SeriesInterval::contains(GatewayId gateway_id, const Extent& samples) const {
  const auto own = frames_by_gateway_.find(gateway_id);
  return contains(frames_, samples) || (own != frames_by_gateway_.end() && contains(own->second, samples));
}

/// Lost messages can join the head of one acquisition with the tail of the next. That leaves a pause as long
/// as a scan, which the frames do not have at the same index.
bool SeriesInterval::may_join_two_acquisitions(const Chain& chain, const Extent& frames) const {
  const Extent& samples = chain.samples;
  const double received_count = std::max(1.0, static_cast<double>(chain.received_count));
  const double scan_seconds =
      std::max(get_seconds_without_pause(frames_),
               get_seconds_without_pause(samples) * count_indices(samples) / received_count);
  if (samples.pause_seconds <= std::max(scan_seconds, tolerance_ - kBufferingSeconds / 2)) return false;
  const double index_difference =
      static_cast<double>(samples.pause_end_index) - static_cast<double>(frames.pause_end_index);
  const auto batch_size = static_cast<double>(chain.parts[0]->part.first_batch_size);
  return frames.pause_seconds < samples.pause_seconds / 2 ||
         std::abs(index_difference) > batch_size + count_indices(frames_) / 10 ||
         std::abs(samples.pause_end_time - frames.pause_end_time) >
             tolerance_ + batch_size * (tolerance_ - kBufferingSeconds);
}

bool SeriesInterval::is_concurrent(const Chain& chain, const Extent& frames) const {
  const Extent& samples = chain.samples;
  // The last frames may be lost.
  const bool has_further_samples =
      samples.end_index > frames.end_index &&
      is_near(estimate_arrival_time(chain, frames.end_index - 1), frames.last_time);
  return std::min(get_streaming_seconds(samples), get_streaming_seconds(frames)) > tolerance_ &&
         is_near(estimate_arrival_time(chain, frames.first_index), frames.first_time) &&
         (samples.last_time <= frames.last_time + tolerance_ || has_further_samples) &&
         !may_join_two_acquisitions(chain, frames);
}

bool SeriesInterval::ends_together(const Chain& chain, const Extent& frames) const {
  const Extent& samples = chain.samples;
  // The times are comparable only if the last frame and the last sample have nearly the same index.
  return contains(frames, samples) && is_near(samples.last_time, frames.last_time) &&
         10 * (std::min(frames.end_index, samples.end_index) + 1) >=
             9 * std::max(frames.end_index, samples.end_index) &&
         !may_join_two_acquisitions(chain, frames);
}

Coincidence SeriesInterval::compare_arrivals(const Chain& chain) const {
  const auto entry = frames_by_gateway_.find(chain.get_gateway_id());
  const Extent& own = entry == frames_by_gateway_.end() ? frames_ : entry->second;
  if (is_concurrent(chain, own) || is_concurrent(chain, frames_)) return Coincidence::kConcurrent;
  // Whatever a paused gateway reads ends at the same time, so then the beginning must be on time.
  const bool is_end_delayed = std::ranges::any_of(frames_by_gateway_, [&](const auto& peer) {
    return has_last_frames(peer.second, own) && own.last_time > peer.second.last_time + tolerance_;
  });
  const bool begins_together =
      contains(own, chain.samples) && chain.samples.last_time - chain.samples.first_time > tolerance_ &&
      is_near(estimate_arrival_time(chain, frames_.first_index), frames_.first_time) &&
      is_near(chain.samples.last_time, own.last_time) && !may_join_two_acquisitions(chain, own);
  return ends_together(chain, frames_) || (!is_end_delayed && ends_together(chain, own)) ||
                 (frames_by_gateway_.size() > 1 && begins_together)
             ? Coincidence::kByEndTime
             : Coincidence::kNone;
}

}  // namespace lockstep::ptycho
