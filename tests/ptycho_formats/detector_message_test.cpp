#include <lz4.h>

#include <numeric>

#include "ptycho/formats/messages/stream_formats.h"
#include "ptycho/formats/messages/stream_v1_encoder.h"
#include "ptycho/formats/messages/stream_v2_encoder.h"
#include "ptycho_formats/test_inputs.h"

namespace lockstep::ptycho {
namespace {

using namespace std::string_literals;
using testing::DoubleEq;
using testing::Optional;
using Parts = std::vector<std::string>;

constexpr uint16_t kCounts[] = {1, 2, 3, 4, 5, 600};

Result<DetectorMessage> parse_parts(const Parts& parts) {
  std::vector<ByteSpan> spans;
  for (const std::string& part : parts) spans.push_back(to_bytes(part));
  return parse_detector_message(spans);
}

std::vector<uint16_t> decompress_counts(const FrameView& frame) {
  std::vector<std::byte> buffer;
  const auto* counts = reinterpret_cast<const uint16_t*>(decompress_frame(frame, buffer)->bytes.data());
  return {counts, counts + frame.shape.pixel_count()};
}

/// The parameter is the stream version.
class StreamVersionTest : public testing::TestWithParam<int> {
 protected:
  Parts encode_start(const ScanMetadata& metadata) const {
    return GetParam() == 1 ? encode_stream_v1_start(series_, metadata)
                           : Parts{encode_stream_v2_start(series_, metadata)};
  }
  Parts encode_image(uint64_t frame_index, const FrameView& frame) const {
    if (GetParam() == 1) return encode_stream_v1_image(series_, frame_index, frame);
    return {encode_stream_v2_image_header(series_, frame_index, frame).append(to_string_view(frame.bytes))};
  }

  const SeriesId series_{7, GetParam() == 1 ? "" : "unique"};
  const FrameView frame_ = make_frame_view({2, 3}, kCounts);
};

TEST_P(StreamVersionTest, ReplayPreservesAllMetadata) {
  const DetectorMessage message = *parse_parts(encode_start(make_full_metadata()));
  EXPECT_EQ(message.kind, DetectorMessageKind::kStart);
  EXPECT_EQ(message.series, series_);
  EXPECT_EQ(message.metadata, make_full_metadata());
}

TEST_P(StreamVersionTest, StandardFieldsCarryTheGeometry) {
  ScanMetadata expected = make_full_metadata();
  Parts parts = encode_start(expected);
  parts.back()[parts.back().find(kReplayMetadataKey)] = 'X';
  expected.detector_axes = {};
  expected.mean_dark_frame.clear();
  if (GetParam() == 1) expected.masked_pixels.clear();
  ScanMetadata metadata = parse_parts(parts)->metadata;
  EXPECT_THAT(std::exchange(metadata.user_metadata, {}), testing::HasSubstr("beam_center_x"));
  EXPECT_EQ(metadata, expected);
}

TEST_P(StreamVersionTest, ImageRefersToTheMessage) {
  std::string buffer;
  for (const FrameView& frame : {frame_, compress_frame_as_bitshuffle_lz4(frame_, buffer)}) {
    const Parts parts = encode_image(300, frame);
    const DetectorMessage message = *parse_parts(parts);
    EXPECT_EQ(message.frame_index, 300);
    EXPECT_EQ(message.frame.shape, frame.shape);
    EXPECT_EQ(message.frame.bytes.data(),
              to_bytes(parts[GetParam() == 1 ? 2 : 0]).last(frame.bytes.size()).data());
    EXPECT_THAT(decompress_counts(message.frame), testing::ElementsAreArray(kCounts));
  }
}

TEST_P(StreamVersionTest, EndNamesTheSeries) {
  const auto message =
      *parse_parts(GetParam() == 1 ? encode_stream_v1_end(series_) : Parts{encode_stream_v2_end(series_)});
  EXPECT_EQ(message.kind, DetectorMessageKind::kEnd);
  EXPECT_EQ(message.series, series_);
}

TEST_P(StreamVersionTest, RejectsInconsistentSizes) {
  EXPECT_THAT(parse_parts(encode_image(5, make_frame_view({3, 3}, kCounts))),
              IsInputError("frame 5: the 3 x 3 frame has 12 bytes"));
  EXPECT_THAT(parse_parts(encode_image(kMaximumScanFrameCount, frame_)), IsInputError("exceeds the maximum"));
  EXPECT_THAT(parse_parts(encode_start({.frame_count = UINT64_MAX})), IsInputError("the maximum is"));
}

INSTANTIATE_TEST_SUITE_P(, StreamVersionTest, testing::Values(1, 2));

TEST(DetectorMessageTest, ReadsStreamV1WithOneLz4Block) {
  std::string block(LZ4_compressBound(sizeof(kCounts)), '\0');
  block.resize(LZ4_compress_default(reinterpret_cast<const char*>(kCounts), block.data(), sizeof(kCounts),
                                    std::ssize(block)));
  const Parts parts = {R"({"frame":0,"htype":"dimage-1.0","series":1})",
                       R"({"encoding":"lz4<","htype":"dimage_d-1.0","shape":[3,2],"type":"uint16"})", block,
                       "{}"};
  EXPECT_EQ(parse_parts(parts)->frame.shape, (FrameShape{2, 3}));
  EXPECT_THAT(decompress_counts(parse_parts(parts)->frame), testing::ElementsAreArray(kCounts));
}

TEST(DetectorMessageTest, SkipsUnknownFieldsOfIndefiniteLength) {
  const auto message =
      parse_parts({"\xbf\x64type\x63"
                   "end\x61u\x9f\xf6\x7f\x61x\xff\xff\x69series_id\x05\xff"});
  ASSERT_OK(message);
  EXPECT_EQ(message->series.number, 5);
}

TEST(DetectorMessageTest, NamesTheCauseOfAMalformedMessage) {
  const std::pair<Parts, std::string> cases[] = {
      {{""}, "truncated"},
      {{"\x5b\xff\xff\xff\xff\xff\xff\xff\xff"}, "truncated"},
      {{"\x9b\xff\xff\xff\xff\xff\xff\xff\xff"}, "truncated"},
      {{std::string(100'000, '\x81')}, "nested more than 64 levels"},
      {{"\x9f" + std::string(2'000'000, '\0')}, "more than 1048576 items"},
      {{"\x01"}, "not a map"},
      {{"\xa1\x64type\x62h\n"}, R"(type is "h\x0a")"},
      {{"a"s, "b"s}, "2 parts"},
      {{R"({"htype":)" + std::string(100'000, '[')}, "not a JSON object"},
      {{R"({"htype":"dimage-1.0","frame":1})"}, "image 1 has only 1 parts"},
      {{R"({"htype":"dseries_end-1.0","series":-1})"}, "series is absent or not an unsigned integer"}};
  for (const auto& [parts, cause] : cases) EXPECT_THAT(parse_parts(parts), IsInputError(cause));
}

TEST_F(MeasuredDataTest, ReadsStreamV2Capture) {
  const ScanMetadata metadata = parse_parts({read_data_file("eiger-stream/v2-start.cbor")})->metadata;
  EXPECT_EQ(metadata.detector_shape, (FrameShape{4362, 4148}));
  EXPECT_THAT(metadata.wavelength, Optional(DoubleEq(0.918381073013e-10)));
  EXPECT_EQ(metadata.detector_distance, 0.23715919962215962);
  EXPECT_EQ(metadata.beam_center, (Position{2163.621048575148, 2049.3840906675064}));
  EXPECT_EQ(metadata.saturation_value, 21517);

  std::vector<uint16_t> counts =
      decompress_counts(parse_parts({read_data_file("eiger-stream/v2-image.cbor")})->frame);
  EXPECT_EQ(std::erase(counts, 65535), 1'253'075);
  EXPECT_EQ(std::accumulate(counts.begin(), counts.end(), 0), 13'712);
  EXPECT_EQ(parse_parts({read_data_file("eiger-stream/v2-end.cbor")})->series,
            (SeriesId{15614, "01HBV3JPF9T4ZDPADX6EMK6XMZ"}));
}

TEST_F(MeasuredDataTest, ReadsStreamV1Capture) {
  std::vector<Parts> messages = read_message_capture("eiger-stream/v1-series.cbors");
  // The capture keeps only the first 20,000 bytes of a binary part.
  EXPECT_THAT(parse_parts(messages[1]), IsInputError("20000 bytes, but its header announces 755083"));
  std::string& mask = messages[0][5];
  mask.assign(3262 * 3108 * sizeof(uint32_t), '\0');
  mask[10 * sizeof(uint32_t)] = 1;
  mask[20 * sizeof(uint32_t) + 3] = '\x80';  // A virtual pixel is not a defect.
  const ScanMetadata metadata = parse_parts(messages[0])->metadata;
  EXPECT_EQ(metadata.frame_count, 3);
  EXPECT_EQ(metadata.detector_shape, (FrameShape{3262, 3108}));
  EXPECT_EQ(metadata.pixel_type, PixelType::kUint32);
  EXPECT_EQ(metadata.detector_distance, std::nullopt);
  EXPECT_EQ(metadata.beam_center, std::nullopt);
  EXPECT_THAT(metadata.masked_pixels, testing::ElementsAre(10));
  EXPECT_EQ(parse_parts(messages.back())->series.number, 6);
}

}  // namespace
}  // namespace lockstep::ptycho
