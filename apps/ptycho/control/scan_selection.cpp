#include "ptycho/control/scan_selection.h"

namespace lockstep::ptycho {
namespace {

/// The frames that other sockets may have sent since a pause.
constexpr uint64_t kMaximumIndexGap = 16;
/// So many repeated frames do not show that an unfinished series has begun again.
constexpr uint64_t kMaximumDuplicateCount = 16;
/// A part without a message for this time is routed by the frames that it has.
constexpr double kPartPauseSeconds = 1;

double get_distance_seconds(const ScanStatus& scan, const Part& part) {
  if (scan.sources.empty()) return 0;
  return std::max({0.0, part.start_time - scan.end_time, scan.start_time - part.end_time});
}

/// Two equal frames, such as blank ones, could also begin another series.
bool identifies_series(const FrameHashes& hashes) { return hashes[1] != 0 && hashes[0] != hashes[1]; }

/// The arrival times of a subscriber that was paused are late, so the unique_id or the first frames must
/// identify its series. One that started after `scan` has received another series, such as a replay.
bool may_be_late_copy(const ScanStatus& scan, const ReportedPart& reported) {
  const Part& part = *reported.part;
  const auto has_same_frames = [&](const auto& entry) {
    return entry.first != reported.gateway_id && entry.second.frame_hashes == part.frame_hashes;
  };
  return reported.is_subscriber && reported.gateway_start_time <= scan.end_time &&
         (!part.series.unique_id.empty() ||
          (identifies_series(part.frame_hashes) && std::ranges::any_of(scan.sources, has_same_frames)));
}

/// Returns whether the first frames of a subscriber's part differ from those of another subscriber, or still
/// can. A source may repeat its unique_id too.
bool may_have_other_frames(const ScanStatus& scan, const ReportedPart& reported) {
  const Part& part = *reported.part;
  for (const auto& [id, peer] : scan.sources) {
    if (!reported.is_subscriber || peer.socket_index != reported.socket_index || peer.frame_hashes[0] == 0)
      continue;
    if (scan.seal_time > 0 && part.is_open() && part.frame_hashes[1] == 0 && peer.frame_hashes[1] != 0)
      return true;
    if (part.frame_hashes[0] == 0 || part.data.first_index != peer.frames.first_index) continue;
    // Without a gap in the indices, the second frames have the same index too.
    const uint64_t first_index = part.data.first_index;
    const bool has_second_frames = std::min(part.rising_count, peer.rising_count) > 1 &&
                                   first_index + part.rising_count == part.data.end_index &&
                                   first_index + peer.rising_count == peer.frames.end_index;
    if (has_second_frames ? part.frame_hashes != peer.frame_hashes
                          : part.frame_hashes[0] != peer.frame_hashes[0])
      return true;
  }
  return false;
}

/// A gateway that is paused reads a start message long after the standby has received the series' frames.
bool is_delayed_start(const ScanStatus& scan, const ReportedPart& reported) {
  const auto precludes_start = [&](const auto& entry) {
    return entry.first == reported.gateway_id ||
           (entry.second.socket_index == reported.socket_index && entry.second.has_start);
  };
  return !reported.part->series.unique_id.empty() && scan.follows_gateway_failure &&
         reported.gateway_start_time <= scan.end_time && std::ranges::none_of(scan.sources, precludes_start);
}

/// A socket sends one start message for each series, before its other messages.
bool accepts_start(const ScanStatus& scan, const ReportedPart& reported) {
  const Part& part = *reported.part;
  if (const auto own = scan.sources.find(reported.gateway_id); own != scan.sources.end())
    return own->second.first_sequence_number == part.id.first_sequence_number;
  if (may_have_other_frames(scan, reported)) return false;
  if (may_be_late_copy(scan, reported)) return true;
  // A gateway that was cut off can report an old series after another has reported a new one of that number.
  if (part.series.unique_id.empty() && !part.is_open() &&
      scan.start_time > part.end_time + kClockToleranceSeconds)
    return false;
  return std::ranges::all_of(scan.sources, [&](const auto& entry) {
    const ScanSource& source = entry.second;
    if (source.socket_index != reported.socket_index) return true;
    const double delay_seconds = part.start_time - source.start_time;
    return source.has_start ? reported.is_subscriber && std::abs(delay_seconds) <= kClockToleranceSeconds
                            : delay_seconds <= kClockToleranceSeconds;
  });
}

enum class Overlap { kNone, kPossible, kCertain };

/// Returns whether a part with a start message repeats the frames of a scan that lacks one. A delayed start
/// message is followed only by frames that the socket has sent to no other gateway.
Overlap find_start_overlap(const ScanStatus& scan, const ReportedPart& reported) {
  const Part& part = *reported.part;
  if (reported.is_subscriber || scan.sources.contains(reported.gateway_id)) return Overlap::kNone;
  Extent frames;
  uint64_t frame_count = 0;
  bool has_ended = false;
  for (const auto& [id, source] : scan.sources) {
    if (source.socket_index != reported.socket_index) continue;
    if (source.has_start) return Overlap::kNone;
    frames.merge_extent(source.frames);
    frame_count += source.rising_count;
    has_ended |= source.has_ended;
  }
  if (frames.is_empty()) return Overlap::kNone;
  if (!has_ended && get_distance_seconds(scan, part) <= kClockToleranceSeconds) return Overlap::kNone;
  const bool adds_frames = part.data.end_index > frames.end_index;
  frames.merge_extent(part.data);
  // A relay that reconnects may send some frames to both gateways.
  const uint64_t duplicate_limit = std::min(kMaximumDuplicateCount, frame_count / 2);
  if (frame_count + part.rising_count > frames.end_index - frames.first_index + duplicate_limit)
    return Overlap::kCertain;
  return adds_frames ? Overlap::kNone : Overlap::kPossible;
}

/// Returns whether a part repeats the frames of `scan` as another series would.
Overlap find_overlap(const ScanStatus& scan, const ReportedPart& reported) {
  const Part& part = *reported.part;
  if (part.has_start) return find_start_overlap(scan, reported);
  const auto own = scan.sources.find(reported.gateway_id);
  const bool is_merged = own != scan.sources.end() &&
                         own->second.first_sequence_number <= part.id.first_sequence_number &&
                         part.id.first_sequence_number < own->second.end_sequence_number;
  if (part.data.is_empty() || is_merged) return Overlap::kNone;
  const bool may_be_copy =
      reported.is_subscriber && reported.gateway_start_time <= scan.end_time + kClockToleranceSeconds;
  Extent frames;
  uint64_t frame_count = 0;
  bool has_first_frame = false;
  bool has_other_pixels = false;
  bool has_ended = false;
  for (const auto& [id, source] : scan.sources) {
    if (source.frames.is_empty() || (may_be_copy && id != reported.gateway_id)) continue;
    frames.merge_extent(source.frames);
    frame_count = reported.is_subscriber ? std::max(frame_count, source.rising_count)
                                         : frame_count + source.rising_count;
    has_ended |= source.has_ended;
    if (part.data.first_index != source.frames.first_index) continue;
    has_first_frame = true;
    has_other_pixels |= source.frame_hashes[0] != 0 && part.frame_hashes[0] != 0 &&
                        std::ranges::count(source.frame_hashes, part.frame_hashes[0]) == 0;
  }
  if (part.data.first_index >= frames.end_index) return Overlap::kNone;
  // Two gateways get alternate frames.
  const bool restarts_indices = part.data.first_index <= frames.first_index + 1;
  const bool follows_pause = get_distance_seconds(scan, part) > kClockToleranceSeconds;
  if (!has_ended && !follows_pause && !restarts_indices) return Overlap::kNone;
  const bool adds_frames = part.data.end_index > frames.end_index;
  // A relay that delivers the missing end of a scan may begin some frames before it.
  const bool may_complete_scan = !restarts_indices && frames.end_index < scan.announced_frame_count &&
                                 frames.end_index <= part.data.first_index + kMaximumDuplicateCount;
  frames.merge_extent(part.data);
  const uint64_t total_count = frame_count + part.rising_count;
  const uint64_t repeated_count = total_count - std::min(total_count, frames.end_index - frames.first_index);
  const bool repeats_index = has_first_frame || repeated_count > 0;
  if (has_ended && !may_complete_scan) return repeats_index ? Overlap::kCertain : Overlap::kPossible;
  // Within a series, a relay may send some frames again.
  if (has_other_pixels ||
      repeated_count > std::max(kMaximumDuplicateCount, restarts_indices ? 0 : frame_count / 2))
    return Overlap::kCertain;
  return !adds_frames && (repeats_index || follows_pause) ? Overlap::kPossible : Overlap::kNone;
}

/// Without a unique_id, frames after a long pause may be those of a new series whose start message was lost.
bool accepts_continuation(const ScanStatus& scan, const ReportedPart& reported) {
  const Part& part = *reported.part;
  if (!part.series.unique_id.empty() || part.data.is_empty()) return true;
  const auto own = scan.sources.find(reported.gateway_id);
  const bool has_own_source = own != scan.sources.end();
  const bool restarts_indices = has_own_source && part.data.first_index < own->second.frames.end_index &&
                                part.start_time > own->second.end_time + kClockToleranceSeconds;
  if (restarts_indices) return false;
  if (get_distance_seconds(scan, part) <= kClockToleranceSeconds) return true;
  // A gateway that was restarted, or that replaces a failed one, may have missed a start message.
  if (has_own_source ? own->second.end_sequence_number < part.id.first_sequence_number
                     : reported.follows_failure)
    return false;
  Extent frames;
  for (const auto& [id, source] : scan.sources) frames.merge_extent(source.frames);
  if (part.data.first_index > frames.end_index + kMaximumIndexGap ||
      (scan.announced_frame_count > 0 && part.data.end_index > scan.announced_frame_count)) {
    return false;
  }
  return std::ranges::all_of(scan.sources, [&](const auto& entry) {
    const ScanSource& source = entry.second;
    return !source.has_ended &&
           (source.socket_index != reported.socket_index || source.frames.end_index <= part.data.first_index);
  });
}

bool accepts_part(const ScanStatus& scan, const ReportedPart& reported, double idle_timeout_seconds) {
  if (scan.sources.empty()) return !scan.is_sealed && scan.frame_count == 0;
  if (!reported.part->has_start) return accepts_continuation(scan, reported);
  if (is_delayed_start(scan, reported)) return true;
  return get_distance_seconds(scan, *reported.part) <= idle_timeout_seconds + kClockToleranceSeconds &&
         accepts_start(scan, reported);
}

/// A detector can pause for up to the idle timeout after its start message, or between frames. Frames suggest
/// a delayed start message only if `scan` still expects input, and their gateway ran when it began.
bool may_begin_paused_series(const ScanStatus& scan, const ReportedPart& reported) {
  return reported.part->has_start &&
         (reported.part->data.is_empty() || (scan.seal_time > 0 && !scan.is_provisional) ||
          reported.gateway_start_time > scan.start_time);
}

}  // namespace

const ScanStatus* select_scan(std::span<const ScanStatus* const> candidates, const ReportedPart& reported,
                              double idle_timeout_seconds) {
  const Part& part = *reported.part;
  // The part of a socket that lags another overlaps two consecutive scans.
  const auto get_distances = [&](const ScanStatus& scan) {
    return std::pair(get_distance_seconds(scan, part),
                     part.has_start ? std::abs(scan.start_time - part.start_time) : 0);
  };
  const ScanStatus* nearest = nullptr;
  for (const ScanStatus* scan : candidates) {
    if (find_overlap(*scan, reported) == Overlap::kCertain) {
      // A series that follows this scan continues no earlier one either.
      if (scan->start_time <= part.start_time) nearest = nullptr;
      continue;
    }
    if (!accepts_part(*scan, reported, idle_timeout_seconds)) continue;
    if (nearest == nullptr || get_distances(*scan) <= get_distances(*nearest)) nearest = scan;
  }
  return nearest;
}

bool needs_frame_hashes(std::span<const ScanStatus* const> candidates, const ReportedPart& reported,
                        double idle_timeout_seconds) {
  if (!reported.part->is_open() || reported.part->frame_hashes[1] != 0) return false;
  Part copy = *reported.part;
  ReportedPart reported_copy = reported;
  reported_copy.part = &copy;
  for (const ScanStatus* scan : candidates) {
    for (const auto& [id, source] : scan->sources) {
      copy.frame_hashes = source.frame_hashes;
      if (accepts_part(*scan, reported_copy, idle_timeout_seconds)) return true;
    }
  }
  return false;
}

bool needs_frame_indices(const ScanStatus& scan, const ReportedPart& reported, double idle_timeout_seconds) {
  const double timeout_seconds = may_begin_paused_series(scan, reported)
                                     ? std::max(kPartPauseSeconds, idle_timeout_seconds)
                                     : kPartPauseSeconds;
  return reported.is_reachable && !reported.awaits_upload && reported.part->is_open() &&
         reported.indexed_until_time < reported.part->end_time + timeout_seconds &&
         find_overlap(scan, reported) == Overlap::kPossible;
}

bool is_followed_by(const ScanStatus& scan, const ReportedPart& reported) {
  const auto own = scan.sources.find(reported.gateway_id);
  return own != scan.sources.end()
             ? own->second.first_sequence_number < reported.part->id.first_sequence_number
             : scan.end_time < reported.part->start_time;
}

bool is_stored_by_peer(const ScanStatus& scan, const ReportedPart& reported) {
  const Part& part = *reported.part;
  if (!reported.is_subscriber || part.is_open() || (part.has_start && !scan.has_metadata)) return false;
  return std::ranges::any_of(scan.sources, [&](const auto& entry) {
    const ScanSource& peer = entry.second;
    if (entry.first == reported.gateway_id || peer.socket_index != reported.socket_index ||
        peer.stored_digest == 0) {
      return false;
    }
    const bool has_superset = scan.has_all_frames && part.data.end_index <= scan.announced_frame_count;
    return (may_be_late_copy(scan, reported) || part.start_time <= peer.end_time + kClockToleranceSeconds) &&
           (has_superset || peer.stored_digest == part.index_digest);
  });
}

}  // namespace lockstep::ptycho
