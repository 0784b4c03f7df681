#include "ptycho/formats/messages/stream_v1_encoder.h"

#include "ptycho/formats/messages/json_message.h"
#include "ptycho/formats/messages/stream_formats.h"
#include "ptycho/formats/units.h"

namespace lockstep::ptycho {

std::vector<std::string> encode_stream_v1_start(const SeriesId& series, const ScanMetadata& metadata) {
  const Json header = {{"htype", "dheader-1.0"}, {"series", series.number}, {"header_detail", "basic"}};
  const Position center = metadata.beam_center.value_or(Position{});
  const Json configuration = {{"nimages", metadata.frame_count},
                              {"ntrigger", 1},
                              {"x_pixels_in_detector", metadata.detector_shape.width},
                              {"y_pixels_in_detector", metadata.detector_shape.height},
                              {"bit_depth_image", 8 * get_pixel_size_bytes(metadata.pixel_type)},
                              {"wavelength", metadata.wavelength.value_or(0) / kMetresPerAngstrom},
                              {"detector_distance", metadata.detector_distance.value_or(0)},
                              {"x_pixel_size", metadata.pixel_width.value_or(0)},
                              {"y_pixel_size", metadata.pixel_height.value_or(0)},
                              {"beam_center_x", center.column},
                              {"beam_center_y", center.row},
                              {"countrate_correction_count_cutoff", metadata.saturation_value.value_or(0)}};
  return {header.dump(), configuration.dump(),
          std::string(kReplayMetadataKey) + encode_scan_metadata(metadata)};
}

std::vector<std::string> encode_stream_v1_image(const SeriesId& series, uint64_t frame_index,
                                                const FrameView& frame) {
  const Json header = {{"htype", "dimage-1.0"}, {"series", series.number}, {"frame", frame_index}};
  const Json description = {{"htype", "dimage_d-1.0"},
                            {"shape", {frame.shape.width, frame.shape.height}},
                            {"type", get_stream_pixel_type(frame.pixel_type).name},
                            {"encoding", get_stream_v1_encoding_name(frame.encoding, frame.pixel_type)},
                            {"size", frame.bytes.size()}};
  std::vector<std::string> parts = {header.dump(), description.dump(), "",
                                    R"({"htype":"dconfig-1.0","real_time":0,"start_time":0,"stop_time":0})"};
  parts[2] = to_string_view(frame.bytes);
  return parts;
}

std::vector<std::string> encode_stream_v1_end(const SeriesId& series) {
  return {Json{{"htype", "dseries_end-1.0"}, {"series", series.number}}.dump()};
}

}  // namespace lockstep::ptycho
