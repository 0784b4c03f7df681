#include "ptycho/solver/records/input_records.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "ptycho/solver/records/serialization.h"

namespace lockstep::ptycho {
namespace {

constexpr size_t kBlockPixelCount = 64;
/// Precedes a count that does not fit into one byte.
constexpr uint8_t kWideCountMarker = 0xFF;

Status validate_frame_shape(FrameShape shape, std::string_view record_name) {
  if (shape.pixel_count() == 0 || std::max(shape.height, shape.width) > kMaximumFrameSide) {
    return make_error(ErrorCode::kInvalidArgument, "the {} is {} x {}; each side must be from 1 to {}",
                      record_name, shape.height, shape.width, kMaximumFrameSide);
  }
  return {};
}

template <typename Value>
char* write_value(Value value, char* output) {
  std::memcpy(output, &value, sizeof(value));
  return output + sizeof(value);
}

template <typename Value>
bool read_value(ByteSpan& input, Value& value) {
  if (input.size() < sizeof(value)) return false;
  std::memcpy(&value, input.data(), sizeof(value));
  input = input.subspan(sizeof(value));
  return true;
}

bool is_valid_pixel(uint16_t count) { return count != kInvalidCount; }
bool is_valid_pixel(float intensity) { return intensity >= 0 && std::isfinite(intensity); }

char* write_pixel(uint16_t count, char* output) {
  if (count < kWideCountMarker) return write_value(static_cast<uint8_t>(count), output);
  return write_value(count, write_value(kWideCountMarker, output));
}

char* write_pixel(float intensity, char* output) {
  return write_value(is_valid_pixel(intensity) ? intensity : kInvalidIntensity, output);
}

bool read_pixel(ByteSpan& input, uint16_t& count) {
  uint8_t first_byte = 0;
  if (!read_value(input, first_byte)) return false;
  count = first_byte;
  return first_byte != kWideCountMarker || read_value(input, count);
}

bool read_pixel(ByteSpan& input, float& intensity) { return read_value(input, intensity); }

/// Tests four counts at a time: an addition carries into the top bit of each nonzero count, and a
/// multiplication gathers those four bits.
uint64_t get_nonzero_mask(const uint16_t* block) {
  constexpr uint64_t kLowBits = 0x7FFF'7FFF'7FFF'7FFF;
  constexpr uint64_t kGatherFactor = 0x0000'2000'4000'8001;
  uint64_t mask = 0;
  for (size_t index = 0; index < kBlockPixelCount; index += 4) {
    uint64_t counts = 0;
    std::memcpy(&counts, block + index, sizeof(counts));
    const uint64_t top_bits = (((counts & kLowBits) + kLowBits) | counts) & ~kLowBits;
    mask |= (top_bits * kGatherFactor >> 60) << index;
  }
  return mask;
}

uint64_t get_nonzero_mask(const float* block) {
  uint64_t mask = 0;
  for (size_t index = 0; index < kBlockPixelCount; ++index) mask |= uint64_t{block[index] != 0} << index;
  return mask;
}

template <typename Pixel>
void append_block(const Pixel* block, std::string& record) {
  std::array<char, sizeof(uint64_t) + kBlockPixelCount * sizeof(float)> buffer;
  uint64_t mask = get_nonzero_mask(block);
  char* output = write_value(mask, buffer.data());
  for (; mask != 0; mask &= mask - 1) output = write_pixel(block[std::countr_zero(mask)], output);
  record.append(buffer.data(), output - buffer.data());
}

template <typename Pixel>
void append_pixels(std::span<const Pixel> pixels, std::string& record) {
  for (; pixels.size() >= kBlockPixelCount; pixels = pixels.subspan(kBlockPixelCount)) {
    append_block(pixels.data(), record);
  }
  if (pixels.empty()) return;
  std::array<Pixel, kBlockPixelCount> last_block{};
  std::ranges::copy(pixels, last_block.begin());
  append_block(last_block.data(), record);
}

/// Calls `visit(index, value)` for each nonzero pixel.
template <typename StoredPixel, typename Visitor>
Status visit_pixels(const InputRecord& frame, Visitor visit) {
  const auto make_corruption_error = [&] {
    return make_error(ErrorCode::kInvalidArgument, "the pixels of frame {} are corrupt", frame.frame_index);
  };
  const size_t pixel_count = frame.shape.pixel_count();
  ByteSpan input = frame.payload;
  for (size_t block_start = 0; block_start < pixel_count; block_start += kBlockPixelCount) {
    uint64_t mask = 0;
    if (!read_value(input, mask)) return make_corruption_error();
    for (; mask != 0; mask &= mask - 1) {
      const size_t index = block_start + std::countr_zero(mask);
      StoredPixel value = 0;
      if (index >= pixel_count || !read_pixel(input, value)) return make_corruption_error();
      visit(static_cast<uint32_t>(index), value);
    }
  }
  return input.empty() ? Status() : make_corruption_error();
}

template <typename StoredPixel, typename Pixel>
Result<double> decode_pixels(const InputRecord& frame, std::span<const uint32_t> pixel_order,
                             Pixel invalid_value, std::span<Pixel> pixels) {
  LOCKSTEP_CHECK(pixel_order.size() == frame.shape.pixel_count());
  std::conditional_t<std::is_integral_v<StoredPixel>, uint64_t, double> sum = 0;
  LOCKSTEP_RETURN_IF_ERROR(visit_pixels<StoredPixel>(frame, [&](uint32_t index, StoredPixel value) {
    const bool is_valid = is_valid_pixel(value);
    pixels[pixel_order[index]] = is_valid ? static_cast<Pixel>(value) : invalid_value;
    if (is_valid) sum += value;
  }));
  return static_cast<double>(sum);
}

}  // namespace

void encode_frame_record(uint64_t frame_index, Position position, FrameShape shape,
                         std::span<const uint16_t> counts, std::string& record) {
  LOCKSTEP_CHECK(counts.size() == shape.pixel_count());
  FieldWriter(record).write_values(InputRecordKind::kCountFrame, frame_index, position, shape);
  append_pixels(counts, record);
}

void encode_frame_record(uint64_t frame_index, Position position, FrameShape shape,
                         std::span<const float> intensities, std::string& record) {
  LOCKSTEP_CHECK(intensities.size() == shape.pixel_count());
  const auto is_count = [](float intensity) {
    return !is_valid_pixel(intensity) ||
           (intensity < kInvalidCount && static_cast<float>(static_cast<uint16_t>(intensity)) == intensity);
  };
  if (!std::ranges::all_of(intensities, is_count)) {
    FieldWriter(record).write_values(InputRecordKind::kIntensityFrame, frame_index, position, shape);
    append_pixels(intensities, record);
    return;
  }
  std::vector<uint16_t> counts(intensities.size());
  std::ranges::transform(intensities, counts.begin(), [](float intensity) {
    return is_valid_pixel(intensity) ? static_cast<uint16_t>(intensity) : kInvalidCount;
  });
  encode_frame_record(frame_index, position, shape, counts, record);
}

void set_frame_record_position(Position position, std::string& record) {
  constexpr size_t kOffset = sizeof(kSolverRecordVersion) + sizeof(InputRecordKind) + sizeof(uint64_t);
  LOCKSTEP_CHECK(record.size() >= kOffset + sizeof(position));
  write_value(position, &record[kOffset]);
}

std::string encode_rejection_record(uint64_t frame_index, std::string_view reason) {
  std::string record;
  FieldWriter(record).write_values(InputRecordKind::kRejection, frame_index);
  return record.append(reason);
}

std::string encode_beam_center_record(Position beam_center) {
  std::string record;
  FieldWriter(record).write_values(InputRecordKind::kBeamCenter, uint64_t{UINT64_MAX}, beam_center);
  return record;
}

std::string encode_probe_record(const Probe& probe) {
  std::string record;
  FieldWriter writer(record);
  writer.write_values(probe.mode_count, probe.shape);
  writer.write_array(probe.values);
  return record;
}

Result<Probe> decode_probe_record(ByteSpan record) {
  Probe probe;
  FieldReader reader(record);
  reader.read_values(probe.mode_count, probe.shape);
  reader.read_array(probe.values);
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("probe record"));
  LOCKSTEP_RETURN_IF_ERROR(validate_frame_shape(probe.shape, "probe"));
  if (probe.mode_count == 0 || probe.mode_count > kMaximumProbeModeCount) {
    return make_error(ErrorCode::kInvalidArgument, "the probe has {} modes, expected 1 to {}",
                      probe.mode_count, kMaximumProbeModeCount);
  }
  if (probe.values.size() != probe.mode_count * probe.shape.pixel_count()) {
    return make_error(ErrorCode::kInvalidArgument, "the probe has {} values, expected {} x {} x {}",
                      probe.values.size(), probe.mode_count, probe.shape.height, probe.shape.width);
  }
  return probe;
}

Result<InputRecord> parse_input_record(ByteSpan record) {
  InputRecord parsed;
  FieldReader reader(record);
  reader.read_values(parsed.kind, parsed.frame_index);
  const bool is_frame =
      parsed.kind == InputRecordKind::kCountFrame || parsed.kind == InputRecordKind::kIntensityFrame;
  if (is_frame) reader.read_values(parsed.position, parsed.shape);
  if (parsed.kind == InputRecordKind::kBeamCenter) reader.read_values(parsed.position);
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("solver's input record"));
  parsed.payload = reader.get_remaining_bytes();
  if (parsed.kind == InputRecordKind::kRejection || parsed.kind == InputRecordKind::kBeamCenter)
    return parsed;
  if (!is_frame) {
    return make_error(ErrorCode::kInvalidArgument, "the solver's input record has the unknown kind {}",
                      static_cast<int>(parsed.kind));
  }
  LOCKSTEP_RETURN_IF_ERROR(validate_frame_shape(parsed.shape, "frame"));
  if (!std::isfinite(parsed.position.row) || !std::isfinite(parsed.position.column)) {
    return make_error(ErrorCode::kInvalidArgument, "the position ({}, {}) of frame {} is not finite",
                      parsed.position.row, parsed.position.column, parsed.frame_index);
  }
  return parsed;
}

Status decode_nonzero_pixels(const InputRecord& frame, std::vector<NonzeroPixel>& pixels) {
  pixels.clear();
  const auto append_pixel = [&](uint32_t index, auto value) {
    pixels.push_back({index, is_valid_pixel(value) ? static_cast<float>(value) : kInvalidIntensity});
  };
  return frame.kind == InputRecordKind::kCountFrame ? visit_pixels<uint16_t>(frame, append_pixel)
                                                    : visit_pixels<float>(frame, append_pixel);
}

Result<double> decode_frame_pixels(const InputRecord& frame, std::span<const uint32_t> pixel_order,
                                   std::span<uint16_t> pixels) {
  LOCKSTEP_CHECK(frame.kind == InputRecordKind::kCountFrame);
  return decode_pixels<uint16_t>(frame, pixel_order, kInvalidCount, pixels);
}

Result<double> decode_frame_pixels(const InputRecord& frame, std::span<const uint32_t> pixel_order,
                                   std::span<float> pixels) {
  return frame.kind == InputRecordKind::kCountFrame
             ? decode_pixels<uint16_t>(frame, pixel_order, kInvalidIntensity, pixels)
             : decode_pixels<float>(frame, pixel_order, kInvalidIntensity, pixels);
}

}  // namespace lockstep::ptycho
