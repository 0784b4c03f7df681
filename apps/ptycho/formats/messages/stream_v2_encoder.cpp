#include "ptycho/formats/messages/stream_v2_encoder.h"

#include <cbor.h>

#include <array>

#include "ptycho/formats/messages/stream_formats.h"
#include "ptycho/formats/units.h"

namespace lockstep::ptycho {
namespace {

constexpr std::string_view kChannelName = "threshold_1";

/// Writes the map of one message.
class MessageWriter {
 public:
  MessageWriter(std::string_view type, const SeriesId& series) {
    start_field("type").write_text(type);
    start_field("series_id").write_unsigned(series.number);
    start_field("series_unique_id").write_text(series.unique_id);
  }

  MessageWriter& start_field(std::string_view key) {
    ++field_count_;
    return write_text(key);
  }
  MessageWriter& start_array(size_t length) { return write_head(cbor_encode_array_start, length); }
  MessageWriter& start_single_entry_map(std::string_view key) {
    return write_head(cbor_encode_map_start, 1).write_text(key);
  }
  MessageWriter& write_unsigned(uint64_t value) { return write_head(cbor_encode_uint, value); }
  MessageWriter& write_number(double value) { return write_head(cbor_encode_double, value); }
  MessageWriter& write_text(std::string_view text) {
    return write_head(cbor_encode_string_start, text.size()).write_content(text);
  }
  MessageWriter& start_bytes(size_t size) { return write_head(cbor_encode_bytestring_start, size); }
  MessageWriter& write_content(std::string_view content) {
    bytes_.append(content);
    return *this;
  }

  /// Writes everything that precedes `frame.bytes`.
  MessageWriter& start_pixel_array(const FrameView& frame) {
    write_head(cbor_encode_tag, kMultidimensionalArrayTag).start_array(2);
    start_array(2).write_unsigned(frame.shape.height).write_unsigned(frame.shape.width);
    write_head(cbor_encode_tag, get_stream_pixel_type(frame.pixel_type).typed_array_tag);
    if (frame.encoding != FrameEncoding::kRaw) {
      const bool is_shuffled = frame.encoding == FrameEncoding::kBitshuffleLz4;
      LOCKSTEP_CHECK(is_shuffled || frame.encoding == FrameEncoding::kLz4Blocks);
      write_head(cbor_encode_tag, kDectrisCompressionTag).start_array(3);
      write_text(is_shuffled ? "bslz4" : "lz4");
      write_unsigned(is_shuffled ? get_pixel_size_bytes(frame.pixel_type) : 0);
    }
    return start_bytes(frame.bytes.size());
  }

  std::string finish_message() {
    const std::string fields = std::exchange(bytes_, {});
    write_head(cbor_encode_tag, kSelfDescribedCborTag).write_head(cbor_encode_map_start, field_count_);
    return bytes_ + fields;
  }

 private:
  template <typename Encode, typename Value>
  MessageWriter& write_head(Encode encode, Value value) {
    std::array<unsigned char, 1 + sizeof(uint64_t)> head;
    bytes_.append(head.begin(), head.begin() + encode(value, head.data(), head.size()));
    return *this;
  }

  std::string bytes_;
  size_t field_count_ = 0;
};

void write_geometry(const ScanMetadata& metadata, MessageWriter& writer) {
  if (metadata.wavelength) {
    writer.start_field("incident_wavelength").write_number(*metadata.wavelength / kMetresPerAngstrom);
    writer.start_field("incident_energy").write_number(kPhotonEnergyTimesWavelength / *metadata.wavelength);
  }
  const Position center = metadata.beam_center.value_or(Position{});
  const double pixel_width = metadata.pixel_width.value_or(0);
  const double pixel_height = metadata.pixel_height.value_or(0);
  writer.start_field("beam_center_x").write_number(center.column);
  writer.start_field("beam_center_y").write_number(center.row);
  writer.start_field("pixel_size_x").write_number(pixel_width);
  writer.start_field("pixel_size_y").write_number(pixel_height);
  writer.start_field("detector_translation").start_array(3);
  writer.write_number(center.column * pixel_width).write_number(center.row * pixel_height);
  writer.write_number(-metadata.detector_distance.value_or(0));
}

void write_mask(const ScanMetadata& metadata, MessageWriter& writer) {
  const std::vector<uint32_t> flags = make_mask_array(metadata);
  std::string buffer;
  const FrameView mask = compress_frame_as_bitshuffle_lz4(
      {metadata.detector_shape, PixelType::kUint32, FrameEncoding::kRaw, std::as_bytes(std::span(flags))},
      buffer);
  writer.start_field("pixel_mask")
      .start_single_entry_map(kChannelName)
      .start_pixel_array(mask)
      .write_content(buffer);
}

}  // namespace

std::string encode_stream_v2_start(const SeriesId& series, const ScanMetadata& metadata) {
  MessageWriter writer("start", series);
  writer.start_field("channels").start_array(1).write_text(kChannelName);
  writer.start_field("number_of_images").write_unsigned(metadata.frame_count);
  writer.start_field("image_size_x").write_unsigned(metadata.detector_shape.width);
  writer.start_field("image_size_y").write_unsigned(metadata.detector_shape.height);
  writer.start_field("image_dtype").write_text(get_stream_pixel_type(metadata.pixel_type).name);
  if (metadata.saturation_value > 0 && metadata.saturation_value <= UINT32_MAX) {
    writer.start_field("saturation_value").write_unsigned(static_cast<uint64_t>(*metadata.saturation_value));
  }
  write_geometry(metadata, writer);
  if (!metadata.masked_pixels.empty()) write_mask(metadata, writer);
  const std::string record = encode_scan_metadata(metadata);
  writer.start_field("user_data").start_single_entry_map(kReplayMetadataKey);
  return writer.start_bytes(record.size()).write_content(record).finish_message();
}

std::string encode_stream_v2_image_header(const SeriesId& series, uint64_t frame_index,
                                          const FrameView& frame) {
  MessageWriter writer("image", series);
  writer.start_field("image_id").write_unsigned(frame_index);
  writer.start_field("data").start_single_entry_map(kChannelName).start_pixel_array(frame);
  return writer.finish_message();
}

std::string encode_stream_v2_end(const SeriesId& series) {
  return MessageWriter("end", series).finish_message();
}

}  // namespace lockstep::ptycho
