// The records that the solver stage reads (docs/formats/solver-records.md).
#pragma once

#include <bit>
#include <string>

#include "lockstep/status.h"
#include "lockstep/types.h"
#include "ptycho/records/image.h"

namespace lockstep::ptycho {

/// Marks a masked or saturated pixel, which does not constrain the solver.
inline constexpr uint16_t kInvalidCount = 0xFFFF;
/// The same for intensities. Every negative or non-finite intensity is invalid.
inline constexpr float kInvalidIntensity = -1;

/// Returns whether `intensity` is one of the two largest values of an integer with 8 to 24 bits. Only its
/// frequency in a scan shows whether it is a count or the flag of a narrower pixel type.
inline bool is_possible_flag(float intensity) {
  if (intensity < 254 || intensity >= 0x1p24F) return false;
  const auto count = static_cast<uint32_t>(intensity);
  return static_cast<float>(count) == intensity && std::has_single_bit((count | 1) + 1);
}

/// Replaces `record` with an accepted frame, compressed without loss. `counts` is the cropped frame,
/// row-major, with the beam at (height / 2, width / 2). `position` may have any origin and a fractional part.
void encode_frame_record(uint64_t frame_index, Position position, FrameShape shape,
                         std::span<const uint16_t> counts, std::string& record);
/// The same for intensities such as max(count - mean dark, 0). If all valid intensities are integers below
/// kInvalidCount, the record equals that of the overload for counts.
void encode_frame_record(uint64_t frame_index, Position position, FrameShape shape,
                         std::span<const float> intensities, std::string& record);

/// Bounds the results of encode_frame_record. Their bitmaps add less than a byte to a pixel's four.
inline size_t get_maximum_record_size_bytes(FrameShape shape) { return 5 * shape.pixel_count() + 1024; }

/// Replaces the position in a result of encode_frame_record.
void set_frame_record_position(Position position, MutableByteSpan record);
inline void set_frame_record_position(Position position, std::string& record) {
  set_frame_record_position(position, std::as_writable_bytes(std::span(record)));
}

inline constexpr std::string_view kNoPositionReason = "no_position";

/// Returns the record of a frame that the filter rejected. `reason` is a short name such as "blank".
std::string encode_rejection_record(uint64_t frame_index, std::string_view reason);

/// Returns the record that passes the detector pixel `beam_center` on to the result.
std::string encode_beam_center_record(Position beam_center);

/// Returns the record of an initial probe. Its scale is arbitrary.
std::string encode_probe_record(const Probe& probe);
Result<Probe> decode_probe_record(ByteSpan record);

enum class InputRecordKind : uint8_t {
  kCountFrame = 1,
  kIntensityFrame = 2,
  kRejection = 3,
  kBeamCenter = 4
};

/// A view of a frame, rejection or beam centre record.
struct InputRecord {
  InputRecordKind kind = InputRecordKind::kRejection;
  uint64_t frame_index = 0;
  Position position;
  FrameShape shape;
  ByteSpan payload;  ///< The compressed pixels, or the reason of a rejection.

  bool is_frame() const {
    return kind == InputRecordKind::kCountFrame || kind == InputRecordKind::kIntensityFrame;
  }
};

Result<InputRecord> parse_input_record(ByteSpan record);

struct NonzeroPixel {
  uint32_t index = 0;   ///< Row-major.
  float intensity = 0;  ///< Positive or kInvalidIntensity.
};

/// Replaces `pixels` with those of `frame`, by ascending index.
Status decode_nonzero_pixels(const InputRecord& frame, std::vector<NonzeroPixel>& pixels);

/// Writes each nonzero pixel i of `frame` to `pixels[pixel_order[i]]`; the caller has zeroed `pixels`.
/// The overload for counts requires a kCountFrame. Returns the sum of the valid pixels.
Result<double> decode_frame_pixels(const InputRecord& frame, std::span<const uint32_t> pixel_order,
                                   std::span<uint16_t> pixels);
Result<double> decode_frame_pixels(const InputRecord& frame, std::span<const uint32_t> pixel_order,
                                   std::span<float> pixels);

}  // namespace lockstep::ptycho
