#include <sys/resource.h>

#include <csignal>
#include <numeric>

#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/mask_file.h"
#include "ptycho/formats/files/position_file.h"
#include "ptycho/formats/files/probe_file.h"
#include "ptycho/formats/files/result_file.h"
#include "ptycho/formats/files/scan_reader.h"
#include "ptycho/formats/files/scan_writer.h"
#include "ptycho_formats/test_inputs.h"
#include "support/temporary_directory.h"

namespace lockstep::ptycho {
namespace {

class FileRoundTripTest : public testing::Test {
 protected:
  Status write_scan() {
    return write_cxi_scan(path_, metadata_, translations_,
                          [&](uint64_t frame_index) { return make_frame(frame_index); });
  }

  FrameView make_frame(uint64_t frame_index) const {
    const size_t size_bytes = pixels_.size() / translations_.size();
    return {.shape = metadata_.detector_shape,
            .bytes = to_bytes(pixels_).subspan(frame_index * size_bytes, size_bytes)};
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.path() / "file";
  const ScanMetadata metadata_ = make_full_metadata();
  const std::vector<Translation> translations_ = {{0, 1e-7 / 3}, {-2.5e-6, 0.1}, {1, 2}, {3, 4}};
  const std::string pixels_ =
      make_random_pixels(4 * metadata_.detector_shape.pixel_count(), PixelType::kUint16, 0.5);
  const Probe probe_{2, {1, 2}, {{1, 2}, {3, 4}, {5, 6}, {7, 8}}};
};

TEST_F(FileRoundTripTest, PreservesAScan) {
  ASSERT_OK(write_scan());
  const auto reader = *ScanReader::open(path_);
  EXPECT_EQ(reader->get_metadata(), metadata_);
  EXPECT_EQ(*reader->read_translations(std::nullopt), translations_);
  for (const uint64_t frame_index : {2, 3, 0}) {
    std::vector<std::byte> buffer;
    EXPECT_EQ(to_string_view(decompress_frame(*reader->read_frame(frame_index), buffer)->bytes),
              to_string_view(make_frame(frame_index).bytes));
  }
}

TEST_F(FileRoundTripTest, ScanServesAsAMaskFile) {
  ASSERT_OK(write_scan());
  ScanMetadata metadata = make_metadata(metadata_.detector_shape);
  EXPECT_OK(apply_mask_file(path_, metadata));
  EXPECT_EQ(metadata.masked_pixels, metadata_.masked_pixels);
  metadata.detector_shape = {9, 6};
  EXPECT_THAT(apply_mask_file(path_, metadata),
              IsInputError("the mask has the shape (6, 9), but the frames are 9 x 6"));
}

TEST_F(FileRoundTripTest, PreservesPositions) {
  ASSERT_OK(write_position_file(path_, translations_));
  EXPECT_EQ(*read_position_file(path_), translations_);
}

TEST_F(FileRoundTripTest, PreservesAProbe) {
  ASSERT_OK(write_probe_file(path_, probe_));
  EXPECT_EQ(*read_probe_file(path_), probe_);
  std::filesystem::remove(path_);
  ASSERT_OK(write_result_file(path_, {.object = {1, 1, {1}}, .probe = probe_}, {}, {}));
  EXPECT_EQ(*read_probe_file(path_), probe_);
}

TEST_F(FileRoundTripTest, ReportsTruncatedAndAbsentFiles) {
  EXPECT_THAT(ScanReader::open(path_), HasError(ErrorCode::kNotFound, path_.string()));
  EXPECT_THAT(ScanReader::open(directory_.path()), IsInputError("not a regular file"));
  ASSERT_OK(write_scan());
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 1);
  EXPECT_THAT(ScanReader::open(path_), IsInputError("truncated"));
  ASSERT_OK(write_probe_file(path_, probe_));
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 1);
  EXPECT_THAT(read_probe_file(path_), IsInputError("truncated"));
}

TEST_F(FileRoundTripTest, FailedWriteKeepsThePreviousResult) {
  ASSERT_OK(write_result_file(path_, {.object = {1, 1, {1}}, .probe = probe_}, {}, {}));
  const std::string previous_content = *read_input_file(path_, UINT32_MAX);
  const auto write_beyond_size_limit = [&] {
    const rlimit limit{10'000, 10'000};
    std::signal(SIGXFSZ, SIG_IGN);
    setrlimit(RLIMIT_FSIZE, &limit);
    const SolverResult result{.object = {100, 100, std::vector<Complex>(10'000)}, .probe = probe_};
    fmt::print(stderr, "{}", write_result_file(path_, result, {}, {}).message());
    std::exit(0);
  };
  EXPECT_EXIT(write_beyond_size_limit(), testing::ExitedWithCode(0), "cannot write .*File too large");
  EXPECT_EQ(*read_input_file(path_, UINT32_MAX), previous_content);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory_.path()), {}), 1);
}

template <typename Pixel>
uint64_t sum_counts(ScanReader& reader) {
  uint64_t sum = 0;
  std::vector<std::byte> buffer;
  for (uint64_t frame_index = 0; frame_index < reader.get_metadata().frame_count; ++frame_index) {
    const FrameView frame = *decompress_frame(*reader.read_frame(frame_index), buffer);
    const auto* counts = reinterpret_cast<const Pixel*>(frame.bytes.data());
    sum = std::accumulate(counts, counts + frame.shape.pixel_count(), sum);
  }
  return sum;
}

TEST_F(MeasuredDataTest, ReadsTheSiemensStar) {
  const auto reader = *ScanReader::open(data_directory_ / "siemens-star/scan.cxi");
  EXPECT_EQ(reader->read_translations(std::nullopt)->size(), 516);
  EXPECT_EQ(sum_counts<uint16_t>(*reader), 237'985'853);
}

TEST_F(MeasuredDataTest, ReadsSignedFramesThatShareChunks) {
  const auto reader = *ScanReader::open(data_directory_ / "cxi/petra3-p25-near-field.cxi");
  EXPECT_EQ(reader->read_translations(std::nullopt)->size(), 200);
  EXPECT_EQ(reader->get_metadata().detector_axes, AxisMapping{});
  EXPECT_EQ(reader->get_metadata().masked_pixels.size(), 5);
  EXPECT_EQ(sum_counts<uint32_t>(*reader), 1933520759);
}

}  // namespace
}  // namespace lockstep::ptycho
