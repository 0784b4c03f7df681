#include "ptycho/records/input_records.h"

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "ptycho/formats/sparse/sparse_block.h"
#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {
namespace {

/// The pixels of one 64-bit mask.
constexpr size_t kGroupPixelCount = 64;
template <typename Pixel>
constexpr size_t kBlockPixelCount = kSparseBlockSizeBytes / sizeof(Pixel);
template <typename Pixel>
constexpr PixelType kPixelType = std::is_integral_v<Pixel> ? PixelType::kUint16 : PixelType::kFloat32;

Status validate_frame_shape(FrameShape shape, std::string_view record_name) {
  if (shape.pixel_count() == 0 || std::max(shape.height, shape.width) > kMaximumFrameSide) {
    return make_error(ErrorCode::kInvalidArgument, "the {} is {} x {}; each side must be from 1 to {}",
                      record_name, shape.height, shape.width, kMaximumFrameSide);
  }
  return {};
}

bool is_valid_pixel(uint16_t count) { return count != kInvalidCount; }
bool is_valid_pixel(float intensity) { return intensity >= 0 && std::isfinite(intensity); }

uint64_t get_nonzero_mask(const uint16_t* group) {
  const auto find_zeros = [group](size_t index) {
    return _mm_cmpeq_epi16(_mm_loadu_si128(reinterpret_cast<const __m128i*>(group + index)),
                           _mm_setzero_si128());
  };
  uint64_t zero_mask = 0;
#pragma GCC unroll 4
  for (size_t index = 0; index < kGroupPixelCount; index += 16) {
    zero_mask |=
        static_cast<uint64_t>(_mm_movemask_epi8(_mm_packs_epi16(find_zeros(index), find_zeros(index + 8))))
        << index;
  }
  return ~zero_mask;
}

uint64_t get_nonzero_mask(const float* group) {
  uint64_t mask = 0;
  for (size_t index = 0; index < kGroupPixelCount; ++index) mask |= uint64_t{group[index] != 0} << index;
  return mask;
}

template <typename Pixel>
void append_pixels(std::span<const Pixel> pixels, std::string& record) {
  for (size_t start = 0; start < pixels.size(); start += kBlockPixelCount<Pixel>) {
    const size_t offset = record.append(sizeof(uint32_t), '\0').size();
    const auto block = pixels.subspan(start, std::min(kBlockPixelCount<Pixel>, pixels.size() - start));
    append_sparse_block(kPixelType<Pixel>, std::as_bytes(block), record);
    const auto size_bytes = static_cast<uint32_t>(record.size() - offset);
    std::memcpy(&record[offset - sizeof(size_bytes)], &size_bytes, sizeof(size_bytes));
  }
}

/// Decodes the first block of `input` and removes it. Returns false if it is corrupt.
template <typename Pixel>
bool read_block(ByteSpan& input, std::span<Pixel> pixels) {
  uint32_t size_bytes = 0;
  if (input.size() < sizeof(size_bytes)) return false;
  std::memcpy(&size_bytes, input.data(), sizeof(size_bytes));
  if (input.size() - sizeof(size_bytes) < size_bytes) return false;
  const ByteSpan block = input.subspan(sizeof(size_bytes), size_bytes);
  input = input.subspan(sizeof(size_bytes) + size_bytes);
  return decode_sparse_block(kPixelType<Pixel>, block, std::as_writable_bytes(pixels));
}

/// Calls `visit(index, value)` for each nonzero pixel.
template <typename StoredPixel, typename Visitor>
Status visit_pixels(const InputRecord& frame, Visitor visit) {
  const auto make_corruption_error = [&] {
    return make_error(ErrorCode::kInvalidArgument, "the pixels of frame {} are corrupt", frame.frame_index);
  };
  const size_t pixel_count = frame.shape.pixel_count();
  ByteSpan input = frame.payload;
  alignas(64) std::array<StoredPixel, kBlockPixelCount<StoredPixel> + kGroupPixelCount> block;
  for (size_t start = 0; start < pixel_count; start += kBlockPixelCount<StoredPixel>) {
    const size_t count = std::min(kBlockPixelCount<StoredPixel>, pixel_count - start);
    if (!read_block(input, std::span<StoredPixel>(block.data(), count))) return make_corruption_error();
    std::fill_n(&block[count], kGroupPixelCount, 0);
    for (size_t group_start = 0; group_start < count; group_start += kGroupPixelCount) {
      for (uint64_t mask = get_nonzero_mask(&block[group_start]); mask != 0; mask &= mask - 1) {
        const size_t index = group_start + std::countr_zero(mask);
        visit(static_cast<uint32_t>(start + index), block[index]);
      }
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
    std::vector<float> stored(intensities.size());
    std::ranges::transform(intensities, stored.begin(), [](float intensity) {
      return is_valid_pixel(intensity) ? std::abs(intensity) : kInvalidIntensity;  // -0 becomes 0.
    });
    append_pixels<float>(stored, record);
    return;
  }
  std::vector<uint16_t> counts(intensities.size());
  std::ranges::transform(intensities, counts.begin(), [](float intensity) {
    return is_valid_pixel(intensity) ? static_cast<uint16_t>(intensity) : kInvalidCount;
  });
  encode_frame_record(frame_index, position, shape, counts, record);
}

void set_frame_record_position(Position position, MutableByteSpan record) {
  constexpr size_t kOffset = sizeof(kSolverRecordVersion) + sizeof(InputRecordKind) + sizeof(uint64_t);
  LOCKSTEP_CHECK(record.size() >= kOffset + sizeof(position));
  std::memcpy(&record[kOffset], &position, sizeof(position));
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
  if (parsed.is_frame()) reader.read_values(parsed.position, parsed.shape);
  if (parsed.kind == InputRecordKind::kBeamCenter) reader.read_values(parsed.position);
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("solver's input record"));
  parsed.payload = reader.get_remaining_bytes();
  if (parsed.kind == InputRecordKind::kRejection || parsed.kind == InputRecordKind::kBeamCenter)
    return parsed;
  if (!parsed.is_frame()) {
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
