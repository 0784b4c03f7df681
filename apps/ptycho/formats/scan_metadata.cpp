#include "ptycho/formats/scan_metadata.h"

#include "ptycho/formats/input_error.h"
#include "ptycho/formats/text.h"
#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {
namespace {

/// Calls `visitor` for the optional fields, in the order of their encoding.
void visit_optional_fields(auto& metadata, auto visitor) {
  for (auto* field : {&metadata.wavelength, &metadata.detector_distance, &metadata.pixel_height,
                      &metadata.pixel_width, &metadata.saturation_value}) {
    visitor(*field);
  }
  visitor(metadata.beam_center);
}

}  // namespace

Result<AxisMapping> parse_axis_mapping(std::string_view text) {
  std::string normalized = to_lower_case(text);
  std::erase_if(normalized, [](char character) { return character == ' ' || character == '+'; });
  for (uint8_t bits = 0; bits < kAxisMappingCount; ++bits) {
    const AxisMapping mapping = unpack_axis_mapping(bits);
    if (normalized == format_axis_mapping(mapping)) return mapping;
  }
  return make_input_error(R"(the axes {} must name x and y once each, as in "x,y", "-x,y" or "y,-x")",
                          quote_input(text));
}

void clear_unset_values(ScanMetadata& metadata) {
  visit_optional_fields(metadata, []<typename Value>(std::optional<Value>& field) {
    if (field == Value{}) field.reset();
  });
  if (metadata.beam_center && (metadata.beam_center->row == 0 || metadata.beam_center->column == 0))
    metadata.beam_center.reset();
}

Status validate_scan_metadata(const ScanMetadata& metadata) {
  if (metadata.frame_count > kMaximumScanFrameCount) {
    return make_input_error("the scan has {} frames; the maximum is {}", metadata.frame_count,
                            kMaximumScanFrameCount);
  }
  LOCKSTEP_RETURN_IF_ERROR(validate_pixel_type(metadata.pixel_type));
  const FrameShape shape = metadata.detector_shape;
  if (shape != FrameShape{})
    LOCKSTEP_RETURN_IF_ERROR(make_detector_shape(shape.height, shape.width).status());
  if (!metadata.masked_pixels.empty() && std::ranges::max(metadata.masked_pixels) >= shape.pixel_count()) {
    return make_input_error("masked pixel {} is outside the {} x {} detector",
                            std::ranges::max(metadata.masked_pixels), shape.height, shape.width);
  }
  if (!metadata.mean_dark_frame.empty() && metadata.mean_dark_frame.size() != shape.pixel_count()) {
    return make_input_error("the dark frame has {} pixels, but the detector is {} x {}",
                            metadata.mean_dark_frame.size(), shape.height, shape.width);
  }
  return {};
}

std::vector<uint32_t> make_mask_array(const ScanMetadata& metadata) {
  std::vector<uint32_t> mask(metadata.detector_shape.pixel_count());
  for (const uint32_t index : metadata.masked_pixels) mask.at(index) = 1;
  return mask;
}

std::string encode_scan_metadata(const ScanMetadata& metadata) {
  std::string record;
  FieldWriter writer(record);
  writer.write_values(metadata.frame_count, metadata.detector_shape, metadata.pixel_type,
                      pack_axis_mapping(metadata.detector_axes));
  visit_optional_fields(metadata, [&]<typename Value>(const std::optional<Value>& field) {
    writer.write_values(uint8_t{field.has_value()}, field.value_or(Value{}));
  });
  writer.write_array(metadata.masked_pixels);
  writer.write_array(metadata.mean_dark_frame);
  writer.write_values(uint8_t{metadata.series.has_value()});
  if (metadata.series) {
    writer.write_values(metadata.series->number);
    writer.write_array(metadata.series->unique_id);
  }
  writer.write_values(uint8_t{metadata.is_beam_center_inferred});
  writer.write_array(metadata.user_metadata);
  if (metadata.position_axes != AxisMapping{}) writer.write_values(pack_axis_mapping(metadata.position_axes));
  return record;
}

Result<ScanMetadata> decode_scan_metadata(ByteSpan record) {
  ScanMetadata metadata;
  FieldReader reader(record);
  uint8_t axis_bits = 0;
  reader.read_values(metadata.frame_count, metadata.detector_shape, metadata.pixel_type, axis_bits);
  metadata.detector_axes = unpack_axis_mapping(axis_bits);
  visit_optional_fields(metadata, [&](auto& field) {
    uint8_t has_value = 0;
    reader.read_values(has_value, field.emplace());
    if (has_value == 0) field.reset();
  });
  reader.read_array(metadata.masked_pixels);
  reader.read_array(metadata.mean_dark_frame);
  uint8_t has_series = 0;
  reader.read_values(has_series);
  if (has_series != 0) {
    SeriesId& series = metadata.series.emplace();
    reader.read_values(series.number);
    reader.read_array(series.unique_id);
  }
  // A stored record may end before any of the following fields.
  uint8_t is_inferred = 0;
  if (!reader.get_remaining_bytes().empty()) reader.read_values(is_inferred);
  metadata.is_beam_center_inferred = is_inferred != 0;
  if (!reader.get_remaining_bytes().empty()) reader.read_array(metadata.user_metadata);
  uint8_t position_axis_bits = 0;
  if (!reader.get_remaining_bytes().empty()) reader.read_values(position_axis_bits);
  metadata.position_axes = unpack_axis_mapping(position_axis_bits);
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("scan metadata"));
  LOCKSTEP_RETURN_IF_ERROR(validate_scan_metadata(metadata));
  return metadata;
}

}  // namespace lockstep::ptycho
