// The functions of frame.h that write an encoding.
#include <endian.h>
#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <array>

#include "ptycho/formats/bitshuffle.h"
#include "ptycho/formats/frame.h"
#include "ptycho/formats/sparse/sparse_block.h"
#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {
namespace {

/// What DECTRIS detectors and the HDF5 filter use.
constexpr size_t kBitshuffleBlockSizeBytes = 8192;
/// Below this compression ratio, bitshuffle-LZ4 can be smaller (journal/decisions/frame-compression.md).
constexpr size_t kSufficientSparseRatio = 4;

void append_block_header(size_t raw_size_bytes, uint32_t block_size_bytes, std::string& output) {
  output.append(to_string_view(encode_value(htobe64(raw_size_bytes))));
  output.append(to_string_view(encode_value(htobe32(block_size_bytes))));
}

/// Calls `append_block` for each block of `pixels`, and precedes its output with the length.
template <typename AppendBlock>
void append_blocks(ByteSpan pixels, size_t block_size_bytes, std::string& output, AppendBlock append_block) {
  for (size_t offset = 0; offset < pixels.size(); offset += block_size_bytes) {
    const size_t start = output.append(sizeof(uint32_t), '\0').size();
    append_block(pixels.subspan(offset, std::min(block_size_bytes, pixels.size() - offset)));
    const uint32_t length = htobe32(output.size() - start);
    std::memcpy(&output[start - sizeof(length)], &length, sizeof(length));
  }
}

void append_bitshuffle_lz4(const FrameView& frame, std::string& output) {
  const size_t remainder_size = frame.bytes.size() % (8 * get_pixel_size_bytes(frame.pixel_type));
  const ByteSpan shuffled_pixels = frame.bytes.first(frame.bytes.size() - remainder_size);
  append_block_header(frame.bytes.size(), kBitshuffleBlockSizeBytes, output);
  append_blocks(shuffled_pixels, kBitshuffleBlockSizeBytes, output, [&](ByteSpan block) {
    std::array<char, kBitshuffleBlockSizeBytes> planes;
    std::array<char, LZ4_COMPRESSBOUND(kBitshuffleBlockSizeBytes)> compressed;
    shuffle_bits(frame.pixel_type, block, reinterpret_cast<std::byte*>(planes.data()));
    output.append(compressed.data(), LZ4_compress_default(planes.data(), compressed.data(),
                                                          static_cast<int>(block.size()), compressed.size()));
  });
  output.append(to_string_view(frame.bytes.last(remainder_size)));
}

void append_frame_header(const FrameView& frame, FrameEncoding encoding, std::string& record) {
  std::string header;
  FieldWriter(header).write_values(frame.shape, frame.pixel_type, encoding);
  record.append(header);
}

}  // namespace

FrameView compress_frame_as_bitshuffle_lz4(const FrameView& raw_frame, std::string& buffer) {
  LOCKSTEP_CHECK(raw_frame.encoding == FrameEncoding::kRaw);
  buffer.clear();
  append_bitshuffle_lz4(raw_frame, buffer);
  return {raw_frame.shape, raw_frame.pixel_type, FrameEncoding::kBitshuffleLz4, to_bytes(buffer)};
}

FrameView add_zstd_layer(const FrameView& sparse_frame, std::string& buffer) {
  LOCKSTEP_CHECK(sparse_frame.encoding == FrameEncoding::kSparse);
  const ByteSpan input = sparse_frame.bytes;
  buffer.resize(ZSTD_compressBound(input.size()));
  const size_t size_bytes =
      ZSTD_compress(buffer.data(), buffer.size(), input.data(), input.size(), /*compressionLevel=*/1);
  LOCKSTEP_CHECK(ZSTD_isError(size_bytes) == 0);
  buffer.resize(size_bytes);
  return {sparse_frame.shape, sparse_frame.pixel_type, FrameEncoding::kSparseZstd, to_bytes(buffer)};
}

void append_compressed_frame(const FrameView& frame, std::string& record) {
  if (frame.encoding != FrameEncoding::kRaw) {
    append_frame_header(frame, frame.encoding, record);
    record.append(to_string_view(frame.bytes));
    return;
  }
  LOCKSTEP_CHECK(frame.bytes.size() == get_raw_size_bytes(frame));
  const size_t start = record.size();
  append_frame_header(frame, FrameEncoding::kSparse, record);
  append_block_header(frame.bytes.size(), kSparseBlockSizeBytes, record);
  append_blocks(frame.bytes, kSparseBlockSizeBytes, record,
                [&](ByteSpan block) { append_sparse_block(frame.pixel_type, block, record); });
  const size_t sparse_size_bytes = record.size() - start;
  if (sparse_size_bytes * kSufficientSparseRatio <= frame.bytes.size()) return;

  std::string buffer;
  const FrameView shuffled = compress_frame_as_bitshuffle_lz4(frame, buffer);
  if (shuffled.bytes.size() >= sparse_size_bytes) return;
  record.resize(start);
  append_compressed_frame(shuffled, record);
}

Result<FrameView> parse_compressed_frame(ByteSpan bytes) {
  FrameView frame;
  FieldReader reader(bytes);
  reader.read_values(frame.shape, frame.pixel_type, frame.encoding);
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("compressed frame"));
  frame.bytes = reader.get_remaining_bytes();
  LOCKSTEP_RETURN_IF_ERROR(validate_frame(frame));
  return frame;
}

}  // namespace lockstep::ptycho
