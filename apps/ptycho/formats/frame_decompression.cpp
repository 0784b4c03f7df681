// The functions of frame.h that read an encoding.
#include <lz4.h>
#include <zstd.h>

#include <algorithm>

#include "ptycho/formats/bitshuffle.h"
#include "ptycho/formats/frame.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/formats/sparse/sparse_block.h"

namespace lockstep::ptycho {
namespace {

/// A part of a frame that can be decompressed alone.
struct Block {
  FrameEncoding encoding;
  ByteSpan bytes;
  size_t raw_offset;
  size_t raw_size_bytes;
};

template <typename Integer>
bool read_big_endian(ByteSpan& input, Integer& value) {
  if (input.size() < sizeof(value)) return false;
  for (const std::byte byte : input.first(sizeof(value))) value = value << 8 | std::to_integer<Integer>(byte);
  input = input.subspan(sizeof(value));
  return true;
}

/// Removes the header from `input` and returns the raw size of a block in bytes.
Result<size_t> read_block_header(ByteSpan& input, size_t raw_size, size_t granule_size) {
  uint64_t declared_size = 0;
  uint32_t block_size = 0;
  if (!read_big_endian(input, declared_size) || !read_big_endian(input, block_size)) {
    return make_input_error("the compressed pixels are truncated in their header");
  }
  if (declared_size != raw_size) {
    return make_input_error("the compressed pixels expand to {} bytes, expected {}", declared_size, raw_size);
  }
  if (block_size == 0 || block_size % granule_size != 0) {
    return make_input_error("the compression block size {} is not a positive multiple of {}", block_size,
                            granule_size);
  }
  return block_size;
}

template <typename Visitor>
Status visit_length_prefixed_blocks(const FrameView& frame, Visitor visit_block) {
  const size_t raw_size = get_raw_size_bytes(frame);
  const size_t granule_size =
      get_pixel_size_bytes(frame.pixel_type) * (frame.encoding == FrameEncoding::kBitshuffleLz4 ? 8 : 1);
  const size_t remainder_size = raw_size % granule_size;
  const size_t remainder_offset = raw_size - remainder_size;
  ByteSpan input = frame.bytes;
  LOCKSTEP_ASSIGN_OR_RETURN(const size_t block_size, read_block_header(input, raw_size, granule_size));
  for (size_t offset = 0; offset < remainder_offset; offset += block_size) {
    uint32_t length = 0;
    if (!read_big_endian(input, length) || length > input.size()) {
      return make_input_error("the compressed pixels are truncated in block {}", offset / block_size);
    }
    Block block{frame.encoding, input.first(length), offset, std::min(block_size, remainder_offset - offset)};
    if (frame.encoding == FrameEncoding::kLz4Blocks) {
      block.encoding = length == block.raw_size_bytes ? FrameEncoding::kRaw : FrameEncoding::kLz4Block;
    }
    visit_block(block);
    input = input.subspan(length);
  }
  if (input.size() != remainder_size) {
    return make_input_error("{} bytes follow the last compressed block, expected {}", input.size(),
                            remainder_size);
  }
  if (remainder_size > 0) visit_block(Block{FrameEncoding::kRaw, input, remainder_offset, remainder_size});
  return {};
}

Result<size_t> read_zstd_content_size(const FrameView& frame) {
  constexpr size_t kMaximumSparsePaddingBytes = 4096;
  // The library's error values exceed this limit too.
  const size_t maximum_size = 2 * get_raw_size_bytes(frame) + kMaximumSparsePaddingBytes;
  const size_t size = ZSTD_getFrameContentSize(frame.bytes.data(), frame.bytes.size());
  if (size <= maximum_size) return size;
  return make_input_error("the compressed pixels have no Zstandard header for at most {} bytes",
                          maximum_size);
}

/// Validates the structure of `frame` and calls `visit_block` for its blocks in order.
template <typename Visitor>
Status visit_blocks(const FrameView& frame, Visitor visit_block) {
  LOCKSTEP_RETURN_IF_ERROR(make_detector_shape(frame.shape.height, frame.shape.width).status());
  LOCKSTEP_RETURN_IF_ERROR(validate_pixel_type(frame.pixel_type));
  const size_t raw_size = get_raw_size_bytes(frame);
  switch (frame.encoding) {
    case FrameEncoding::kRaw:
      if (frame.bytes.size() != raw_size) {
        return make_input_error("the {} x {} frame has {} bytes, expected {}", frame.shape.height,
                                frame.shape.width, frame.bytes.size(), raw_size);
      }
      [[fallthrough]];
    case FrameEncoding::kLz4Block:
      visit_block(Block{frame.encoding, frame.bytes, 0, raw_size});
      return {};
    case FrameEncoding::kBitshuffleLz4:
    case FrameEncoding::kLz4Blocks:
    case FrameEncoding::kSparse:
      return visit_length_prefixed_blocks(frame, visit_block);
    case FrameEncoding::kSparseZstd:  // Only remove_zstd_layer reveals its blocks.
      return read_zstd_content_size(frame).status();
  }
  return make_input_error("the frame has the unknown encoding {}", static_cast<int>(frame.encoding));
}

bool decompress_lz4(ByteSpan input, MutableByteSpan output) {
  const int output_size = static_cast<int>(output.size());
  return input.size() <= LZ4_MAX_INPUT_SIZE &&
         LZ4_decompress_safe(to_string_view(input).data(), reinterpret_cast<char*>(output.data()),
                             static_cast<int>(input.size()), output_size) == output_size;
}

bool decompress_block(PixelType type, const Block& block, MutableByteSpan pixels,
                      std::vector<std::byte>& planes) {
  if (block.encoding == FrameEncoding::kSparse) return decode_sparse_block(type, block.bytes, pixels);
  if (block.encoding == FrameEncoding::kLz4Block) return decompress_lz4(block.bytes, pixels);
  if (block.encoding == FrameEncoding::kRaw) {
    std::copy_n(block.bytes.data(), block.bytes.size(), pixels.data());
    return true;
  }
  planes.resize(pixels.size());
  if (!decompress_lz4(block.bytes, planes)) return false;
  unshuffle_bits(type, planes, pixels.data());
  return true;
}

}  // namespace

Result<FrameShape> make_detector_shape(uint64_t height, uint64_t width) {
  if (std::min(height, width) == 0 || std::max(height, width) > kMaximumDetectorSide) {
    return make_input_error("the frame is {} x {} pixels; each side must be from 1 to {}", height, width,
                            kMaximumDetectorSide);
  }
  return FrameShape{static_cast<uint32_t>(height), static_cast<uint32_t>(width)};
}

Status validate_pixel_type(PixelType type) {
  if (type >= PixelType::kUint8 && type <= PixelType::kFloat32) return {};
  return make_input_error("pixel type {} is unknown", static_cast<int>(type));
}

Status validate_frame(const FrameView& frame) {
  return visit_blocks(frame, [](const Block&) {});
}

Result<FrameView> remove_zstd_layer(const FrameView& frame, std::string& buffer) {
  if (frame.encoding != FrameEncoding::kSparseZstd) return frame;
  LOCKSTEP_RETURN_IF_ERROR(validate_frame(frame));
  buffer.resize(read_zstd_content_size(frame).value());
  if (ZSTD_decompress(buffer.data(), buffer.size(), frame.bytes.data(), frame.bytes.size()) != buffer.size())
    return make_input_error("the Zstandard layer of the compressed pixels is corrupt");
  return FrameView{frame.shape, frame.pixel_type, FrameEncoding::kSparse, to_bytes(buffer)};
}

Result<ByteSpan> decompress_rows(const FrameView& frame, uint32_t first_row, uint32_t row_count,
                                 std::vector<std::byte>& buffer) {
  LOCKSTEP_CHECK(uint64_t{first_row} + row_count <= frame.shape.height);
  const size_t row_size = frame.shape.width * get_pixel_size_bytes(frame.pixel_type);
  const size_t begin = first_row * row_size;
  const size_t end = begin + row_count * row_size;
  std::vector<Block> blocks;
  std::string sparse_bytes;
  LOCKSTEP_ASSIGN_OR_RETURN(const FrameView inner_frame, remove_zstd_layer(frame, sparse_bytes));
  LOCKSTEP_RETURN_IF_ERROR(visit_blocks(inner_frame, [&](const Block& block) {
    if (block.raw_offset < end && block.raw_offset + block.raw_size_bytes > begin) blocks.push_back(block);
  }));
  if (row_count == 0) return ByteSpan();
  if (frame.encoding == FrameEncoding::kRaw) {
    blocks.front() = {FrameEncoding::kRaw, frame.bytes.subspan(begin, end - begin), begin, end - begin};
  }
  const size_t buffer_offset = blocks.front().raw_offset;
  buffer.resize(blocks.back().raw_offset + blocks.back().raw_size_bytes - buffer_offset);
  std::vector<std::byte> planes;
  for (const Block& block : blocks) {
    const MutableByteSpan pixels(&buffer[block.raw_offset - buffer_offset], block.raw_size_bytes);
    if (!decompress_block(frame.pixel_type, block, pixels, planes)) {
      return make_input_error("the compressed block that begins in row {} is corrupt",
                              block.raw_offset / row_size);
    }
  }
  return ByteSpan(buffer).subspan(begin - buffer_offset, end - begin);
}

Result<FrameView> decompress_frame(const FrameView& frame, std::vector<std::byte>& buffer) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ByteSpan pixels, decompress_rows(frame, 0, frame.shape.height, buffer));
  return FrameView{frame.shape, frame.pixel_type, FrameEncoding::kRaw, pixels};
}

}  // namespace lockstep::ptycho
