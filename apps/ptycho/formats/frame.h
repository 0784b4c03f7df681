// A detector frame in any of its encodings (docs/formats/compressed-frames.md).
#pragma once

#include <string>

#include "lockstep/status.h"
#include "lockstep/types.h"
#include "ptycho/formats/pixel_type.h"
#include "ptycho/records/image.h"

namespace lockstep::ptycho {

inline constexpr uint32_t kMaximumDetectorSide = 8192;

enum class FrameEncoding : uint8_t {
  kRaw = 1,
  kBitshuffleLz4 = 2,  ///< Stream V1 "bs*-lz4<", Stream V2 "bslz4" and HDF5 filter 32008.
  kLz4Block = 3,       ///< Stream V1 "lz4<".
  kLz4Blocks = 4,      ///< Stream V2 "lz4" and HDF5 filter 32004.
  kSparse = 5,         ///< Lockstep's encoding for photon counts.
  kSparseZstd = 6,     ///< One Zstandard frame that contains kSparse.
};

/// Refers to the row-major pixels of one frame without owning them. The two largest values of an integer
/// type mark a masked pixel.
struct FrameView {
  FrameShape shape;
  PixelType pixel_type = PixelType::kUint16;
  FrameEncoding encoding = FrameEncoding::kRaw;
  ByteSpan bytes;
};

/// Calls `visitor` with a zero of the unsigned integer type that has the size of `type`.
template <typename Visitor>
auto visit_pixel_word(PixelType type, Visitor visitor) {
  if (type == PixelType::kUint8) return visitor(uint8_t{});
  return type == PixelType::kUint16 ? visitor(uint16_t{}) : visitor(uint32_t{});
}

inline size_t get_raw_size_bytes(const FrameView& frame) {
  return frame.shape.pixel_count() * get_pixel_size_bytes(frame.pixel_type);
}

inline FrameView make_frame_view(FrameShape shape, std::span<const uint16_t> counts) {
  return {shape, PixelType::kUint16, FrameEncoding::kRaw, std::as_bytes(counts)};
}

/// Returns kInvalidArgument unless each side is from 1 to kMaximumDetectorSide.
Result<FrameShape> make_detector_shape(uint64_t height, uint64_t width);

Status validate_pixel_type(PixelType type);

/// Checks the shape, the size and the block structure of `frame` without decompressing it.
Status validate_frame(const FrameView& frame);

/// Appends `frame` to `record` without loss, with its shape and pixel type. A raw frame is compressed, and a
/// compressed frame is copied. `frame` must be valid.
void append_compressed_frame(const FrameView& frame, std::string& record);

/// Reverses append_compressed_frame. The result refers to `bytes`.
Result<FrameView> parse_compressed_frame(ByteSpan bytes);

/// Returns the raw pixels of `row_count` rows from `first_row`, and decompresses only the blocks that contain
/// them. The result refers to `buffer` and is aligned for the pixel type.
Result<ByteSpan> decompress_rows(const FrameView& frame, uint32_t first_row, uint32_t row_count,
                                 std::vector<std::byte>& buffer);

/// Returns `frame` with the encoding kRaw. The result refers to `buffer`.
Result<FrameView> decompress_frame(const FrameView& frame, std::vector<std::byte>& buffer);

/// Returns `raw_frame` with the encoding kBitshuffleLz4, as a detector sends it. The result refers to
/// `buffer`.
FrameView compress_frame_as_bitshuffle_lz4(const FrameView& raw_frame, std::string& buffer);

/// Converts kSparse to kSparseZstd. The result refers to `buffer`.
FrameView add_zstd_layer(const FrameView& sparse_frame, std::string& buffer);
/// Converts kSparseZstd to kSparse, and returns any other frame unchanged. The result may refer to `buffer`.
Result<FrameView> remove_zstd_layer(const FrameView& frame, std::string& buffer);

}  // namespace lockstep::ptycho
