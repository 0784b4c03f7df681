#include <algorithm>
#include <cmath>

#include "ptycho/formats/input_error.h"
#include "ptycho/formats/messages/cbor_item.h"
#include "ptycho/formats/messages/stream_formats.h"
#include "ptycho/formats/messages/user_metadata.h"
#include "ptycho/formats/units.h"

namespace lockstep::ptycho {
namespace {

using Kind = CborItem::Kind;

Result<uint64_t> get_required_unsigned(const CborItem& fields, std::string_view key) {
  if (const auto value = fields.get_field(key).get_unsigned()) return *value;
  return make_input_error("{} is absent or not an unsigned integer", key);
}

/// Returns the name of the lowest threshold, or else of any channel, among the elements of an array or the
/// keys of a map. A CBOR map has no defined order, so only the names can match a mask with its images.
std::string_view select_channel(const CborItem& channels) {
  const auto get_sort_key = [](std::string_view name) {
    return std::pair(!name.starts_with("threshold"), name);
  };
  std::string_view selected;
  for (size_t index = 0; index < channels.children.size(); index += channels.kind == Kind::kMap ? 2 : 1) {
    const std::string_view name = channels.children[index].get_text();
    if (index == 0 || get_sort_key(name) < get_sort_key(selected)) selected = name;
  }
  return selected;
}

/// Sets the encoding and the bytes of `frame` from the content of a typed array.
Status parse_pixel_bytes(const CborItem& content, FrameView& frame) {
  if (content.kind == Kind::kBytes) {
    frame.bytes = content.bytes;
    return {};
  }
  const CborItem& compression = content.get_tagged_item(kDectrisCompressionTag);
  if (compression.get_element(2).kind != Kind::kBytes) {
    return make_input_error(
        "the pixels are neither a byte string nor [algorithm, modifier, bytes] under tag {}",
        kDectrisCompressionTag);
  }
  frame.bytes = compression.get_element(2).bytes;
  const std::string_view algorithm = compression.get_element(0).get_text();
  if (algorithm != "bslz4" && algorithm != "lz4") {
    return make_input_error("the compression is {}, expected bslz4 or lz4", quote_input(algorithm));
  }
  frame.encoding = algorithm == "lz4" ? FrameEncoding::kLz4Blocks : FrameEncoding::kBitshuffleLz4;
  const uint64_t element_size = compression.get_element(1).get_unsigned().value_or(0);
  if (algorithm == "bslz4" && element_size != get_pixel_size_bytes(frame.pixel_type)) {
    return make_input_error("the bslz4 element size is {}, but a pixel has {} bytes", element_size,
                            get_pixel_size_bytes(frame.pixel_type));
  }
  return {};
}

Result<FrameView> parse_pixel_array(const CborItem& item) {
  const CborItem& array = item.get_tagged_item(kMultidimensionalArrayTag);
  const CborItem& dimensions = array.get_element(0);
  const CborItem& typed_array = array.get_element(1);
  if (dimensions.children.size() != 2 || typed_array.kind != Kind::kTag) {
    return make_input_error("the pixels are not [[height, width], typed array] under tag {}",
                            kMultidimensionalArrayTag);
  }
  const auto* type =
      std::ranges::find(kStreamPixelTypes, typed_array.integer, &StreamPixelType::typed_array_tag);
  if (type == std::end(kStreamPixelTypes)) {
    return make_input_error("the typed array has tag {}, expected 64, 69, 70 or 85", typed_array.integer);
  }
  FrameView frame{.pixel_type = type->type};
  LOCKSTEP_ASSIGN_OR_RETURN(frame.shape,
                            make_detector_shape(dimensions.get_element(0).get_unsigned().value_or(0),
                                                dimensions.get_element(1).get_unsigned().value_or(0)));
  LOCKSTEP_RETURN_IF_ERROR(parse_pixel_bytes(typed_array.children.front(), frame));
  return frame;
}

void parse_geometry(const CborItem& fields, ScanMetadata& metadata) {
  const auto get_number = [&](std::string_view key) {
    return fields.get_field(key).get_number().value_or(0);
  };
  metadata.wavelength = get_number("incident_wavelength") * kMetresPerAngstrom;
  if (metadata.wavelength == 0 && get_number("incident_energy") != 0) {
    metadata.wavelength = kPhotonEnergyTimesWavelength / get_number("incident_energy");
  }
  metadata.detector_distance =
      std::abs(fields.get_field("detector_translation").get_element(2).get_number().value_or(0));
  metadata.pixel_height = get_number("pixel_size_y");
  metadata.pixel_width = get_number("pixel_size_x");
  metadata.beam_center = {get_number("beam_center_y"), get_number("beam_center_x")};
  metadata.saturation_value = get_number("saturation_value");
  clear_unset_values(metadata);
}

Result<ScanMetadata> parse_start(const CborItem& fields) {
  const CborItem& replay_metadata = fields.get_field("user_data").get_field(kReplayMetadataKey);
  if (replay_metadata.kind == Kind::kBytes) return decode_scan_metadata(replay_metadata.bytes);

  ScanMetadata metadata{.frame_count = fields.get_field("number_of_images").get_unsigned().value_or(0)};
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t height, get_required_unsigned(fields, "image_size_y"));
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t width, get_required_unsigned(fields, "image_size_x"));
  LOCKSTEP_ASSIGN_OR_RETURN(metadata.detector_shape, make_detector_shape(height, width));
  if (const std::string_view type = fields.get_field("image_dtype").get_text(); !type.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(metadata.pixel_type, parse_pixel_type(type));
  }
  parse_geometry(fields, metadata);
  metadata.user_metadata = make_stream_v2_user_metadata(fields);
  // Detector simulators send an untagged placeholder instead of a mask.
  const CborItem& masks = fields.get_field("pixel_mask");
  const CborItem& channels = fields.get_field("channels");
  const CborItem& mask_item = masks.get_field(select_channel(channels.children.empty() ? masks : channels));
  if (mask_item.kind == Kind::kTag) {
    LOCKSTEP_ASSIGN_OR_RETURN(const FrameView mask, parse_pixel_array(mask_item));
    LOCKSTEP_RETURN_IF_ERROR(apply_stream_mask(mask, metadata));
  }
  return metadata;
}

}  // namespace

Result<DetectorMessage> parse_stream_v2_message(ByteSpan bytes) {
  LOCKSTEP_ASSIGN_OR_RETURN(const CborItem document, parse_cbor(bytes));
  const CborItem& fields =
      document.kind == Kind::kTag ? document.get_tagged_item(kSelfDescribedCborTag) : document;
  if (fields.kind != Kind::kMap) return make_input_error("the CBOR item is not a map");
  DetectorMessage message;
  const std::string_view type = fields.get_field("type").get_text();
  if (type == "start") {
    message.kind = DetectorMessageKind::kStart;
    LOCKSTEP_ASSIGN_OR_RETURN(message.metadata, parse_start(fields));
  } else if (type == "image") {
    message.kind = DetectorMessageKind::kImage;
    LOCKSTEP_ASSIGN_OR_RETURN(message.frame_index, get_required_unsigned(fields, "image_id"));
    const CborItem& channels = fields.get_field("data");
    if (channels.kind != Kind::kMap || channels.children.empty())
      return make_input_error("image {} has no channel in data", message.frame_index);
    LOCKSTEP_ASSIGN_OR_RETURN(message.frame, parse_pixel_array(channels.get_field(select_channel(channels))));
  } else if (type != "end") {
    return make_input_error("type is {}, expected start, image or end", quote_input(type));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(message.series.number, get_required_unsigned(fields, "series_id"));
  message.series.unique_id = fields.get_field("series_unique_id").get_text();
  return message;
}

}  // namespace lockstep::ptycho
