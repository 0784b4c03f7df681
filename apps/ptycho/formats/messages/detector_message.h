// The messages of a DECTRIS detector's Stream V1 and Stream V2 (docs/input-formats.md).
#pragma once

#include "ptycho/formats/scan_metadata.h"

namespace lockstep::ptycho {

/// The value for ZMQ_MAXMSGSIZE: a start message can hold a mask and a flat field of the largest detector.
inline constexpr int64_t kMaximumDetectorMessageSizeBytes = int64_t{1} << 30;

enum class DetectorMessageKind { kStart, kImage, kEnd };

struct DetectorMessage {
  DetectorMessageKind kind = DetectorMessageKind::kEnd;
  SeriesId series;
  ScanMetadata metadata;     ///< Of kStart.
  uint64_t frame_index = 0;  ///< Of kImage. Below kMaximumScanFrameCount.
  FrameView frame;           ///< Of kImage. It has passed validate_frame and refers to the message's bytes.
};

/// Parses the `parts` of one ZeroMQ message of either version, without copying its pixels.
/// Returns kInvalidArgument, naming the cause, for a malformed message.
Result<DetectorMessage> parse_detector_message(std::span<const ByteSpan> parts);

}  // namespace lockstep::ptycho
