// Turns a detector message into the payload of a spool record.
#pragma once

#include "ptycho/gateway/detector_capture.h"
#include "ptycho/gateway/frame_recompressor.h"
#include "ptycho/stages/frame_cropper.h"

namespace lockstep::ptycho {

/// Not thread-safe. `options` must outlive it.
class MessageEncoder {
 public:
  explicit MessageEncoder(const CaptureOptions& options) : options_(options) {}

  /// Replaces the content of `payload`. A frame is compressed unless the detector has done that.
  /// `is_recompressing` spends more time on a smaller frame.
  SpoolRecordKind encode_message(std::span<const ByteSpan> parts, bool is_recompressing,
                                 std::string& payload);

 private:
  Result<SpoolRecordKind> encode_valid_message(std::span<const ByteSpan> parts, bool is_recompressing,
                                               std::string& payload);

  const CaptureOptions& options_;
  FrameCropper cropper_;
  FrameRecompressor recompressor_;
  std::string body_;
};

}  // namespace lockstep::ptycho
