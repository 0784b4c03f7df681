#include "ptycho/gateway/frame_recompressor.h"

#include <gtest/gtest.h>

#include <random>

#include "ptycho/stages/scan_records.h"

namespace lockstep::ptycho {
namespace {

constexpr FrameShape kShape{512, 1028};

std::vector<uint16_t> draw_counts(double mean_count) {
  std::mt19937 random(1);
  std::poisson_distribution<uint16_t> distribution(mean_count);
  std::vector<uint16_t> counts(kShape.pixel_count());
  for (uint16_t& count : counts) count = distribution(random);
  return counts;
}

class FrameRecompressorTest : public testing::Test {
 protected:
  const std::vector<uint16_t> counts_ = draw_counts(0.1);
  const FrameView raw_frame_ = make_frame_view(kShape, counts_);
  std::string shuffled_bytes_;
  const FrameView shuffled_frame_ = compress_frame_as_bitshuffle_lz4(raw_frame_, shuffled_bytes_);
  std::string record_;
  std::vector<std::byte> buffer_;
};

TEST_F(FrameRecompressorTest, ShrinksARecordAndKeepsItsPixels) {
  constexpr size_t kRowSizeBytes = kShape.width * sizeof(uint16_t);
  for (const FrameView& frame : {raw_frame_, shuffled_frame_}) {
    encode_stored_frame({17, frame}, record_);
    const size_t original_size_bytes = record_.size();
    FrameRecompressor().recompress_record(record_);
    EXPECT_LT(record_.size(), original_size_bytes * 3 / 4);
    const StoredFrame stored = parse_stored_frame(to_bytes(record_)).value();
    EXPECT_EQ(stored.frame_index, 17);
    EXPECT_EQ(stored.frame.encoding, FrameEncoding::kSparseZstd);
    EXPECT_TRUE(std::ranges::equal(decompress_frame(stored.frame, buffer_)->bytes, raw_frame_.bytes));
    EXPECT_TRUE(std::ranges::equal(decompress_rows(stored.frame, 200, 3, buffer_).value(),
                                   raw_frame_.bytes.subspan(200 * kRowSizeBytes, 3 * kRowSizeBytes)));
  }
}

TEST_F(FrameRecompressorTest, KeepsACorruptFrameUnchanged) {
  constexpr size_t kFirstBlockOffset = 16;
  std::fill_n(&shuffled_bytes_[kFirstBlockOffset], 100, '\xff');
  ASSERT_FALSE(decompress_frame(shuffled_frame_, buffer_).ok());
  encode_stored_frame({0, shuffled_frame_}, record_);
  const std::string expected_record = record_;
  FrameRecompressor().recompress_record(record_);
  EXPECT_TRUE(record_ == expected_record);
}

TEST_F(FrameRecompressorTest, TruncatedOrOversizedZstdLayerIsAnError) {
  encode_stored_frame({0, raw_frame_}, record_);
  FrameRecompressor().recompress_record(record_);
  FrameView frame = parse_stored_frame(to_bytes(record_))->frame;
  frame.bytes = frame.bytes.first(frame.bytes.size() - 1);
  EXPECT_EQ(decompress_frame(frame, buffer_).status().code(), ErrorCode::kInvalidArgument);
  frame.shape = {8, 8};
  EXPECT_EQ(validate_frame(frame).code(), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace lockstep::ptycho
