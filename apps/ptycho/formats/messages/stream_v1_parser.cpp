#include "ptycho/formats/messages/json_message.h"
#include "ptycho/formats/messages/stream_formats.h"
#include "ptycho/formats/messages/user_metadata.h"
#include "ptycho/formats/units.h"

namespace lockstep::ptycho {
namespace {

constexpr size_t kImagePartCount = 3;  ///< Up to the pixels; the timing and the appendix are not read.
constexpr size_t kMaskHeaderIndex = 4;
constexpr size_t kFullHeaderPartCount = 8;  ///< Without the appendix.

Result<FrameEncoding> parse_encoding(std::string_view name, PixelType type) {
  if (name.empty()) return FrameEncoding::kRaw;
  for (const FrameEncoding encoding :
       {FrameEncoding::kRaw, FrameEncoding::kLz4Block, FrameEncoding::kBitshuffleLz4}) {
    if (name == get_stream_v1_encoding_name(encoding, type)) return encoding;
  }
  return make_input_error(R"(the encoding is {}, expected "{}", "lz4<" or "<")", quote_input(name),
                          get_stream_v1_encoding_name(FrameEncoding::kBitshuffleLz4, type));
}

/// Parses a JSON part of type `expected_htype` and the binary part that it describes.
Result<FrameView> parse_pixel_array(std::string_view expected_htype, std::span<const ByteSpan> parts) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Json header, parse_json_object(parts[0]));
  if (const std::string_view htype = get_json_text(header, "htype"); htype != expected_htype) {
    return make_input_error("a part has htype {}, expected {}", quote_input(htype), expected_htype);
  }
  const Json& shape = get_json_field(header, "shape");
  if (!shape.is_array() || shape.size() != 2 || !shape[0].is_number_unsigned() ||
      !shape[1].is_number_unsigned()) {
    return make_input_error("the shape in {} is not [width, height]", expected_htype);
  }
  if (const auto size = get_json_unsigned(header, "size"); size.ok() && *size != parts[1].size()) {
    return make_input_error("the pixel part has {} bytes, but its header announces {}", parts[1].size(),
                            *size);
  }
  FrameView frame{.bytes = parts[1]};
  LOCKSTEP_ASSIGN_OR_RETURN(frame.shape,
                            make_detector_shape(shape[1].get<uint64_t>(), shape[0].get<uint64_t>()));
  LOCKSTEP_ASSIGN_OR_RETURN(frame.pixel_type, parse_pixel_type(get_json_text(header, "type")));
  LOCKSTEP_ASSIGN_OR_RETURN(frame.encoding,
                            parse_encoding(get_json_text(header, "encoding"), frame.pixel_type));
  return frame;
}

Result<ScanMetadata> parse_configuration(ByteSpan part) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Json configuration, parse_json_object(part));
  const auto get_number = [&](std::string_view key, double default_value = 0) {
    const Json& field = get_json_field(configuration, key);
    return field.is_number() ? field.get<double>() : default_value;
  };
  const double frame_count = get_number("nimages") * get_number("ntrigger", 1);
  if (!(frame_count >= 0 && frame_count <= kMaximumScanFrameCount)) {
    return make_input_error("nimages x ntrigger is {}, expected 0 to {}", frame_count,
                            kMaximumScanFrameCount);
  }
  ScanMetadata metadata{.frame_count = static_cast<uint64_t>(frame_count),
                        .wavelength = get_number("wavelength") * kMetresPerAngstrom,
                        .detector_distance = get_number("detector_distance"),
                        .pixel_height = get_number("y_pixel_size"),
                        .pixel_width = get_number("x_pixel_size"),
                        .beam_center = Position{get_number("beam_center_y"), get_number("beam_center_x")},
                        .saturation_value = get_number("countrate_correction_count_cutoff")};
  clear_unset_values(metadata);
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t height, get_json_unsigned(configuration, "y_pixels_in_detector"));
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t width, get_json_unsigned(configuration, "x_pixels_in_detector"));
  LOCKSTEP_ASSIGN_OR_RETURN(metadata.detector_shape, make_detector_shape(height, width));
  LOCKSTEP_ASSIGN_OR_RETURN(metadata.pixel_type,
                            parse_pixel_type(fmt::format("uint{}", get_number("bit_depth_image", 16))));
  return metadata;
}

Result<ScanMetadata> parse_start(std::string_view header_detail, std::span<const ByteSpan> parts) {
  if (to_string_view(parts.back()).starts_with(kReplayMetadataKey)) {
    return decode_scan_metadata(parts.back().subspan(kReplayMetadataKey.size()));
  }
  const auto get_appendix = [&](size_t index) {
    return index < parts.size() ? to_string_view(parts[index]) : "";
  };
  if (header_detail == "none")
    return ScanMetadata{.user_metadata = make_stream_v1_user_metadata("", get_appendix(1))};
  const bool has_mask = header_detail == "all";
  if (parts.size() < (has_mask ? kMaskHeaderIndex + 2 : 2)) {
    return make_input_error("a start with header_detail {} has only {} parts", quote_input(header_detail),
                            parts.size());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(ScanMetadata metadata, parse_configuration(parts[1]));
  metadata.user_metadata = make_stream_v1_user_metadata(to_string_view(parts[1]),
                                                        get_appendix(has_mask ? kFullHeaderPartCount : 2));
  if (has_mask) {
    LOCKSTEP_ASSIGN_OR_RETURN(const FrameView mask,
                              parse_pixel_array("dpixelmask-1.0", parts.subspan(kMaskHeaderIndex)));
    LOCKSTEP_RETURN_IF_ERROR(apply_stream_mask(mask, metadata));
  }
  return metadata;
}

}  // namespace

Result<DetectorMessage> parse_stream_v1_message(std::span<const ByteSpan> parts) {
  LOCKSTEP_ASSIGN_OR_RETURN(const Json header, parse_json_object(parts.front()));
  DetectorMessage message;
  const std::string_view htype = get_json_text(header, "htype");
  if (htype == "dheader-1.0") {
    message.kind = DetectorMessageKind::kStart;
    LOCKSTEP_ASSIGN_OR_RETURN(message.metadata, parse_start(get_json_text(header, "header_detail"), parts));
  } else if (htype == "dimage-1.0") {
    message.kind = DetectorMessageKind::kImage;
    LOCKSTEP_ASSIGN_OR_RETURN(message.frame_index, get_json_unsigned(header, "frame"));
    if (parts.size() < kImagePartCount)
      return make_input_error("image {} has only {} parts", message.frame_index, parts.size());
    LOCKSTEP_ASSIGN_OR_RETURN(message.frame, parse_pixel_array("dimage_d-1.0", parts.subspan(1)));
  } else if (htype != "dseries_end-1.0") {
    return make_input_error("htype is {}, expected dheader-1.0, dimage-1.0 or dseries_end-1.0",
                            quote_input(htype));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(message.series.number, get_json_unsigned(header, "series"));
  return message;
}

}  // namespace lockstep::ptycho
