// A detector message as the payload of a spool record (docs/formats/spool.md).
#pragma once

#include "ptycho/formats/scan_metadata.h"

namespace lockstep::ptycho {

struct CapturedMessage {
  SeriesId series;
  uint64_t frame_index = 0;  ///< Of a kFrame record.
  /// For kFrame, the result of encode_stored_frame. For kSeriesStart, the result of encode_scan_metadata,
  /// with ScanMetadata::series set. Empty for kSeriesEnd.
  ByteSpan body;
};

/// Replaces the content of `payload`.
void encode_captured_message(const CapturedMessage& message, std::string& payload);

/// Parses the payload of a kSeriesStart, kFrame or kSeriesEnd record. The result refers to `payload`.
Result<CapturedMessage> parse_captured_message(ByteSpan payload);

}  // namespace lockstep::ptycho
