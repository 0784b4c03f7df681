#include "ptycho/formats/messages/detector_message.h"

#include <algorithm>

#include "ptycho/formats/input_error.h"
#include "ptycho/formats/messages/stream_formats.h"

namespace lockstep::ptycho {
namespace {

Status validate_message(const DetectorMessage& message) {
  if (message.kind != DetectorMessageKind::kImage) return validate_scan_metadata(message.metadata);
  if (message.frame_index >= kMaximumScanFrameCount) {
    return make_input_error("frame index {} exceeds the maximum of {}", message.frame_index,
                            kMaximumScanFrameCount - 1);
  }
  const Status status = validate_frame(message.frame);
  return status.ok() ? status : status.with_context(fmt::format("frame {}", message.frame_index));
}

}  // namespace

std::string get_stream_v1_encoding_name(FrameEncoding encoding, PixelType type) {
  if (encoding == FrameEncoding::kRaw) return "<";
  if (encoding == FrameEncoding::kLz4Block) return "lz4<";
  LOCKSTEP_CHECK(encoding == FrameEncoding::kBitshuffleLz4);
  return fmt::format("bs{}-lz4<", 8 * get_pixel_size_bytes(type));
}

const StreamPixelType& get_stream_pixel_type(PixelType type) {
  return *std::ranges::find(kStreamPixelTypes, type, &StreamPixelType::type);
}

Result<PixelType> parse_pixel_type(std::string_view name) {
  for (const StreamPixelType& entry : kStreamPixelTypes) {
    if (entry.name == name) return entry.type;
  }
  return make_input_error("the pixel type is {}, expected uint8, uint16, uint32 or float32",
                          quote_input(name));
}

Status apply_stream_mask(const FrameView& mask, ScanMetadata& metadata) {
  if (mask.shape != metadata.detector_shape) {
    return make_input_error("the pixel mask is {} x {}, but the detector is {} x {}", mask.shape.height,
                            mask.shape.width, metadata.detector_shape.height, metadata.detector_shape.width);
  }
  std::vector<std::byte> buffer;
  const Result<FrameView> raw_mask = decompress_frame(mask, buffer);
  if (!raw_mask.ok()) return raw_mask.status().with_context("pixel mask");
  visit_pixel_word(mask.pixel_type, [&]<typename Word>(Word) {
    const auto* words = reinterpret_cast<const Word*>(raw_mask->bytes.data());
    for (uint32_t index = 0; index < mask.shape.pixel_count(); ++index) {
      if ((words[index] & kNexusDefectBits) != 0) metadata.masked_pixels.push_back(index);
    }
  });
  return {};
}

Result<DetectorMessage> parse_detector_message(std::span<const ByteSpan> parts) {
  const bool is_version_1 = !parts.empty() && to_string_view(parts.front()).starts_with('{');
  if (!is_version_1 && parts.size() != 1) {
    return make_input_error("malformed detector message: it has {} parts and no Stream V1 header",
                            parts.size());
  }
  auto message = is_version_1 ? parse_stream_v1_message(parts) : parse_stream_v2_message(parts.front());
  const Status status = message.ok() ? validate_message(*message) : message.status();
  if (!status.ok())
    return status.with_context(fmt::format("malformed Stream V{} message", is_version_1 ? 1 : 2));
  return message;
}

}  // namespace lockstep::ptycho
