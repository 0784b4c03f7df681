// Mutates valid inputs of each parser. LOCKSTEP_FUZZ_ITERATIONS and LOCKSTEP_FUZZ_SEED select a longer or a
// different run, which is most useful in the asan preset.
#include <cmath>
#include <random>

#include "ptycho/filter/frame_filter.h"
#include "ptycho/formats/files/npy_array.h"
#include "ptycho/formats/files/position_file.h"
#include "ptycho/formats/messages/stream_formats.h"
#include "ptycho/formats/messages/stream_v1_encoder.h"
#include "ptycho/formats/messages/stream_v2_encoder.h"
#include "ptycho/formats/sparse/sparse_block.h"
#include "ptycho/records/input_records.h"
#include "ptycho_formats/test_inputs.h"

namespace lockstep::ptycho {
namespace {

using Parts = std::vector<std::string>;

uint64_t read_setting(const char* variable, uint64_t default_value) {
  const char* text = std::getenv(variable);
  return text == nullptr ? default_value : std::stoull(text);
}

void mutate_bytes(std::string& bytes, std::mt19937_64& random) {
  static const std::string kTokens[] = {
      std::string(4, '\0'),  std::string(8, '\xff'), "\n", "\"", ",", "-", "0", "1e999",
      "18446744073709551615"};
  const size_t offset = random() % (bytes.size() + 1);
  const size_t length = 1 + random() % 16;
  const std::string& token = kTokens[random() % std::size(kTokens)];
  switch (random() % 10) {
    case 0:
      bytes.resize(offset);
      break;
    case 1:
      bytes.erase(offset, length);
      break;
    case 2:
      bytes.insert(offset, bytes.substr(random() % (bytes.size() + 1), length));
      break;
    case 3:
      bytes.insert(offset, token);
      break;
    case 4:
      bytes.replace(offset, token.size(), token);
      break;
    case 5:
    case 6:
      bytes.replace(offset, 1, 1, static_cast<char>(random()));
      break;
    default:
      bytes.replace(offset, 1, 1, static_cast<char>(bytes[offset] ^ 1 << random() % 8));
  }
}

/// `parse` checks what it accepts. It must accept every seed and some mutations, and reject others.
void fuzz_parser(const std::vector<Parts>& seeds,
                 const std::function<Status(std::span<const ByteSpan>)>& parse) {
  std::mt19937_64 random(read_setting("LOCKSTEP_FUZZ_SEED", 1));
  const uint64_t iteration_count = read_setting("LOCKSTEP_FUZZ_ITERATIONS", 20'000);
  uint64_t accepted_count = 0;
  for (uint64_t iteration = 0; iteration < iteration_count; ++iteration) {
    Parts parts = seeds[iteration % seeds.size()];
    const bool is_mutated = iteration >= seeds.size();
    for (size_t count = is_mutated ? 1 + std::geometric_distribution()(random) : 0; count > 0; --count)
      mutate_bytes(parts[random() % parts.size()], random);
    // Copies without spare capacity let AddressSanitizer see a read beyond the end.
    std::vector<std::vector<std::byte>> copies;
    for (const std::string& part : parts) copies.emplace_back(to_bytes(part).begin(), to_bytes(part).end());
    const Status status = parse(std::vector<ByteSpan>(copies.begin(), copies.end()));
    EXPECT_TRUE(status.ok() || (is_mutated && status.code() == ErrorCode::kInvalidArgument))
        << status.to_string();
    ASSERT_FALSE(testing::Test::HasFailure())
        << "iteration " << iteration << ": " << testing::PrintToString(parts);
    accepted_count += status.ok();
  }
  EXPECT_GT(accepted_count, iteration_count / 100);
  EXPECT_LT(accepted_count, iteration_count);
}

Status apply_filter(const ScanMetadata& metadata, const FrameView& frame) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanGeometry geometry, make_scan_geometry(metadata, {.crop_size = 8}));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto filter, FrameFilter::create(metadata, geometry, {}));
  std::string record;
  LOCKSTEP_RETURN_IF_ERROR(filter->filter_frame(0, {}, frame, record).status());
  EXPECT_OK(parse_input_record(to_bytes(record)));
  return {};
}

/// Returns the result of `encode` for raw and compressed frames of each pixel type.
std::vector<Parts> encode_frames(const std::function<Parts(const FrameView&)>& encode) {
  std::vector<Parts> seeds;
  for (const StreamPixelType& type : kStreamPixelTypes) {
    const std::string pixels = make_random_pixels(19 * 23, type.type, 0.05);
    const FrameView frame{{19, 23}, type.type, FrameEncoding::kRaw, to_bytes(pixels)};
    std::string buffer;
    seeds.push_back(encode(frame));
    seeds.push_back(encode(compress_frame_as_bitshuffle_lz4(frame, buffer)));
  }
  return seeds;
}

Status parse_and_filter_message(std::span<const ByteSpan> parts) {
  LOCKSTEP_ASSIGN_OR_RETURN(const DetectorMessage message, parse_detector_message(parts));
  if (message.kind == DetectorMessageKind::kImage)
    return apply_filter(make_metadata(message.frame.shape), message.frame);
  const FrameShape shape = make_full_metadata().detector_shape;
  return apply_filter(message.metadata,
                      make_frame_view(shape, std::vector<uint16_t>(shape.pixel_count(), 3)));
}

void fuzz_detector_messages(Parts start, std::vector<Parts> seeds) {
  seeds.push_back(start);
  start.back()[start.back().find(kReplayMetadataKey)] = 'X';
  seeds.push_back(start);
  fuzz_parser(seeds, parse_and_filter_message);
}

void expect_finite(const std::vector<Translation>& translations) {
  for (const auto [x, y] : translations) EXPECT_TRUE(std::isfinite(x) && std::isfinite(y));
}

Status parse_positions(PositionParser& parser, std::span<const ByteSpan> inputs) {
  for (const ByteSpan input : inputs) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto events, parser.parse_input(input));
    for (const PositionEvent& event : events) {
      EXPECT_LE(event.first_frame_index + event.translations.size(), kMaximumScanFrameCount);
      expect_finite(event.translations);
    }
  }
  return {};
}

TEST(FuzzTest, StreamV1) {
  fuzz_detector_messages(
      encode_stream_v1_start({}, make_full_metadata()),
      encode_frames([](const FrameView& frame) { return encode_stream_v1_image({}, 1, frame); }));
}

TEST(FuzzTest, StreamV2) {
  fuzz_detector_messages(
      {encode_stream_v2_start({}, make_full_metadata())}, encode_frames([](const FrameView& frame) {
        return Parts{encode_stream_v2_image_header({}, 1, frame).append(to_string_view(frame.bytes))};
      }));
}

TEST(FuzzTest, CompressedFrame) {
  const auto seeds = encode_frames([](const FrameView& frame) {
    Parts parts(1);
    append_compressed_frame(frame, parts.front());
    return parts;
  });
  fuzz_parser(seeds, [](auto parts) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const FrameView frame, parse_compressed_frame(parts.front()));
    return apply_filter(make_metadata(frame.shape), frame);
  });
}

TEST(FuzzTest, SparseBlockDecodesAlikeWithEveryInstructionSet) {
  constexpr size_t kPixelCount = 1000;
  std::string block;
  append_sparse_block(PixelType::kUint16, to_bytes(make_random_pixels(kPixelCount, PixelType::kUint16, 0.1)),
                      block);
  fuzz_parser({{block}}, [](auto parts) {
    std::vector<std::byte> pixels(kPixelCount * sizeof(uint16_t));
    std::vector<std::byte> ssse3_pixels = pixels;
    const bool is_valid = decode_sparse_block(PixelType::kUint16, parts.front(), pixels);
    EXPECT_EQ(decode_sparse_block(PixelType::kUint16, parts.front(), ssse3_pixels, InstructionSet::kSsse3),
              is_valid);
    EXPECT_TRUE(!is_valid || pixels == ssse3_pixels);
    return is_valid ? Status() : Status(ErrorCode::kInvalidArgument, "corrupt block");
  });
}

TEST(FuzzTest, Pandabox) {
  const std::string scaled = make_pandabox_capture({{1, 2}, {3, 4}});
  std::string raw = scaled;
  raw.replace(raw.find("Scaled"), 6, "Raw");
  raw.replace(raw.find("Mean"), 4, "Max");
  fuzz_parser({{"OK\n" + scaled, "END 2 Ok\n" + raw}}, [](auto parts) {
    return parse_positions(**make_pandabox_parser({.samples_per_frame = 2}), parts);
  });
}

TEST(FuzzTest, JsonPositions) {
  fuzz_parser({{R"({"message_type":"data","series_id":7,"frame_number":10,"x":[1.5,20],"y":[300,4e-3]})"},
               {R"({"msg_type":"data","datasets":{"x":{"starting_sample_number":2,"data":[1.25]},)"
                R"("y":{"starting_sample_number":2,"data":[1000]}}})"}},
              [](auto parts) { return parse_positions(**make_json_position_parser({}), parts); });
}

TEST(FuzzTest, PositionTable) {
  fuzz_parser({{"title\r\nx [um];\"y\";z\r\nmm;nm\r\n1,5;-2e3;a\r\n"},
               {"frame,x,y\n1,2,3\n2,4,5\n"},
               {"# x (mm) pos_y\n1.5 +2\n\n3 4\n"}},
              [](auto parts) {
                const auto translations = parse_position_table(to_string_view(parts.front()));
                if (translations.ok()) expect_finite(*translations);
                return translations.status();
              });
}

TEST(FuzzTest, NpyArray) {
  const uint64_t shape[] = {2, 3, 2};
  const std::string row_major = encode_npy_array(shape, std::vector<Complex>(12, {1, 2}));
  const std::string column_major = std::string(row_major).replace(row_major.find("False"), 5, "True ");
  fuzz_parser({{row_major}, {column_major}}, [](auto parts) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const NpyArray array,
                              NpyArray::parse_content(std::string(to_string_view(parts.front()))));
    return array.read_values<Complex>(1000).status();
  });
}

}  // namespace
}  // namespace lockstep::ptycho
