#include "ptycho/gateway/message_encoder.h"

#include "ptycho/formats/messages/detector_message.h"
#include "ptycho/gateway/captured_message.h"

namespace lockstep::ptycho {

SpoolRecordKind MessageEncoder::encode_message(std::span<const ByteSpan> parts, bool is_recompressing,
                                               std::string& payload) {
  const Result<SpoolRecordKind> kind = encode_valid_message(parts, is_recompressing, payload);
  if (kind.ok()) return *kind;
  payload = kind.status().with_context(options_.address).message();
  return SpoolRecordKind::kMalformedMessage;
}

Result<SpoolRecordKind> MessageEncoder::encode_valid_message(std::span<const ByteSpan> parts,
                                                             bool is_recompressing, std::string& payload) {
  LOCKSTEP_ASSIGN_OR_RETURN(DetectorMessage message, parse_detector_message(parts));
  SpoolRecordKind kind = SpoolRecordKind::kSeriesEnd;
  body_.clear();
  if (message.kind == DetectorMessageKind::kStart) {
    kind = SpoolRecordKind::kSeriesStart;
    message.metadata.series = message.series;
    body_ = encode_scan_metadata(message.metadata);
  } else if (message.kind == DetectorMessageKind::kImage) {
    kind = SpoolRecordKind::kFrame;
    StoredFrame stored{message.frame_index, message.frame};
    if (options_.retained_crop) {
      LOCKSTEP_ASSIGN_OR_RETURN(stored, cropper_.crop_frame(stored, *options_.retained_crop));
    }
    encode_stored_frame(stored, body_);
    if (is_recompressing) recompressor_.recompress_record(body_);
  }
  encode_captured_message({std::move(message.series), message.frame_index, to_bytes(body_)}, payload);
  return kind;
}

}  // namespace lockstep::ptycho
