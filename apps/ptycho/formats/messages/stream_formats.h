// What the parsers and the encoder of detector messages share.
#pragma once

#include "ptycho/formats/messages/detector_message.h"

namespace lockstep::ptycho {

inline constexpr uint64_t kSelfDescribedCborTag = 55799;
inline constexpr uint64_t kMultidimensionalArrayTag = 40;
inline constexpr uint64_t kDectrisCompressionTag = 56500;

/// A replay sends encode_scan_metadata under this key in Stream V2's user_data, or after this prefix in
/// Stream V1's header appendix. Neither version has fields for a dark frame or basis vectors.
inline constexpr std::string_view kReplayMetadataKey = "lockstep_scan_metadata";

struct StreamPixelType {
  PixelType type;
  std::string_view name;
  uint64_t typed_array_tag;  ///< From RFC 8746.
};

inline constexpr StreamPixelType kStreamPixelTypes[] = {{PixelType::kUint8, "uint8", 64},
                                                        {PixelType::kUint16, "uint16", 69},
                                                        {PixelType::kUint32, "uint32", 70},
                                                        {PixelType::kFloat32, "float32", 85}};

const StreamPixelType& get_stream_pixel_type(PixelType type);
Result<PixelType> parse_pixel_type(std::string_view name);

/// `encoding` is kRaw, kBitshuffleLz4 or kLz4Block.
std::string get_stream_v1_encoding_name(FrameEncoding encoding, PixelType type);

/// Adds the defective pixels of a start message's `mask` to `metadata`.
Status apply_stream_mask(const FrameView& mask, ScanMetadata& metadata);

/// parse_detector_message validates the results of these two.
Result<DetectorMessage> parse_stream_v1_message(std::span<const ByteSpan> parts);
Result<DetectorMessage> parse_stream_v2_message(ByteSpan bytes);

}  // namespace lockstep::ptycho
