#include "ptycho/positions/arrival_clock.h"

#include <algorithm>
#include <utility>

namespace lockstep::ptycho {
namespace {

/// A longer interval between two reads is a pause of the reader.
constexpr double kMaximumReadSeconds = 0.1;
constexpr double kMinimumIdleSeconds = 0.1;

}  // namespace

void ArrivalClock::record_pause(double now) {
  backlog_seconds_ += now - std::exchange(last_read_time_, now);
  idle_seconds_ = 0;
}

// Returns the time for which the thread has waited for a message.
double ArrivalClock::advance_time(double now) {
  if (now - last_read_time_ > kMaximumReadSeconds) record_pause(now);
  return now - std::exchange(last_read_time_, now);
}

TimeRange ArrivalClock::record_message(double now) {
  advance_time(now);
  idle_seconds_ = 0;
  return {now - backlog_seconds_, now};
}

void ArrivalClock::record_timeout(double now) {
  const double wait_seconds = advance_time(now);
  idle_seconds_ += wait_seconds;
  if (idle_seconds_ < kMinimumIdleSeconds) return;
  backlog_seconds_ = 0;
  has_been_idle_ = true;
}

bool ArrivalClock::take_idle_flag() { return std::exchange(has_been_idle_, false); }

void SeriesTiming::add_frame(uint64_t frame_index, ArrivalClock& clock, double now) {
  const TimeRange time = clock.record_message(now);
  merge_timing({frame_index, frame_index, time, time, clock.take_idle_flag() || has_frames()});
}

// Frames are sent in the order of their indices, so any frame bounds the times of the first and the last.
void SeriesTiming::merge_timing(const SeriesTiming& other) {
  if (!has_frames()) {
    *this = other;
  } else if (other.has_frames()) {
    if (other.first_frame_index < first_frame_index) {
      first_frame_index = other.first_frame_index;
      first_frame_time.earliest = other.first_frame_time.earliest;
    }
    if (other.last_frame_index > last_frame_index) {
      last_frame_index = other.last_frame_index;
      last_frame_time.latest = other.last_frame_time.latest;
    }
    first_frame_time.latest = std::min(first_frame_time.latest, other.first_frame_time.latest);
    last_frame_time.earliest = std::max(last_frame_time.earliest, other.last_frame_time.earliest);
    follows_idle_socket &= other.follows_idle_socket;
  }
}

void SeriesTiming::add_clock_error(double seconds) {
  if (!has_frames()) return;
  for (TimeRange* range : {&first_frame_time, &last_frame_time}) {
    *range = {range->earliest + std::min(seconds, 0.0), range->latest + seconds};
  }
}

}  // namespace lockstep::ptycho
