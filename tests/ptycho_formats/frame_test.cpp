#include "ptycho/formats/frame.h"

#include "ptycho/formats/sparse/sparse_block.h"
#include "ptycho_formats/test_inputs.h"

namespace lockstep::ptycho {
namespace {

using namespace std::string_view_literals;

/// What the reference library writes for the uint16 values 0 to 9.
constexpr auto kShuffledDigits =
    "\0\0\0\0\0\0\0\x14\0\0\x20\0\0\0\0\x0d\x43\xaa\xcc\xf0\0\x01\0\x50\0\0\0\0\0\x08\0\x09\0"sv;

class FrameEncodingTest : public testing::TestWithParam<std::tuple<PixelType, FrameShape, double>> {
 protected:
  void expect_original_rows(const FrameView& encoded) {
    const size_t row_size = pixels_.size() / shape_.height;
    std::vector<std::byte> buffer;
    for (const uint32_t first_row : {0U, shape_.height / 2, shape_.height - 1}) {
      for (const uint32_t row_count : {shape_.height - first_row, 1U, 0U}) {
        const Result<ByteSpan> rows = decompress_rows(encoded, first_row, row_count, buffer);
        ASSERT_OK(rows);
        EXPECT_TRUE(to_string_view(*rows) == pixels_.substr(first_row * row_size, row_count * row_size))
            << first_row;
      }
    }
  }

  const PixelType type_ = std::get<PixelType>(GetParam());
  const FrameShape shape_ = std::get<FrameShape>(GetParam());
  const std::string pixels_ = make_random_pixels(shape_.pixel_count(), type_, std::get<double>(GetParam()));
  const FrameView frame_{shape_, type_, FrameEncoding::kRaw, to_bytes(pixels_)};
};

TEST_P(FrameEncodingTest, EveryEncodingIsLossless) {
  std::string buffer;
  for (const FrameView& frame : {frame_, compress_frame_as_bitshuffle_lz4(frame_, buffer)}) {
    expect_original_rows(frame);
    std::string record = "abc";
    append_compressed_frame(frame, record);
    EXPECT_TRUE(record.starts_with("abc"));
    expect_original_rows(*parse_compressed_frame(to_bytes(record).subspan(3)));
  }
}

TEST_P(FrameEncodingTest, InstructionSetsGiveTheSameSparseBlock) {
  const std::string pixels = pixels_.substr(0, kSparseBlockSizeBytes);
  std::string block;
  std::string ssse3_block;
  append_sparse_block(type_, to_bytes(pixels), block);
  append_sparse_block(type_, to_bytes(pixels), ssse3_block, InstructionSet::kSsse3);
  EXPECT_TRUE(block == ssse3_block);
  std::vector<std::byte> decoded(pixels.size());
  EXPECT_TRUE(decode_sparse_block(type_, to_bytes(block), decoded, InstructionSet::kSsse3));
  EXPECT_TRUE(to_string_view(decoded) == pixels);
}

INSTANTIATE_TEST_SUITE_P(, FrameEncodingTest,
                         testing::Combine(testing::Values(PixelType::kUint8, PixelType::kUint16,
                                                          PixelType::kUint32),
                                          testing::Values(FrameShape{1, 1}, FrameShape{3, 47},
                                                          FrameShape{138, 139}, FrameShape{256, 256}),
                                          testing::Values(0.0, 0.01, 0.3, 1.0)));

TEST(FrameTest, BitshuffleMatchesTheReferenceLibrary) {
  const uint16_t counts[] = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
  std::string buffer;
  compress_frame_as_bitshuffle_lz4(make_frame_view({2, 5}, counts), buffer);
  EXPECT_EQ(buffer, kShuffledDigits);
}

TEST(FrameTest, RejectsEveryTruncation) {
  for (size_t size = 0; size < kShuffledDigits.size(); ++size) {
    EXPECT_THAT(validate_frame({{2, 5},
                                PixelType::kUint16,
                                FrameEncoding::kBitshuffleLz4,
                                to_bytes(kShuffledDigits).first(size)}),
                IsInputError("compressed"));
  }
}

TEST(FrameTest, RejectsWrongSizesBeforeAllocating) {
  FrameView frame{{4000, 5000}, PixelType::kUint16, FrameEncoding::kBitshuffleLz4, to_bytes(kShuffledDigits)};
  std::vector<std::byte> buffer;
  EXPECT_THAT(decompress_frame(frame, buffer), IsInputError("expand to 20 bytes, expected 40000000"));
  frame.shape.width = kMaximumDetectorSide + 1;
  EXPECT_THAT(decompress_frame(frame, buffer), IsInputError("each side must be from 1 to 8192"));
  EXPECT_EQ(buffer.capacity(), 0);
}

}  // namespace
}  // namespace lockstep::ptycho
