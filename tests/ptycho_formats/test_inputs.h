// Valid inputs for the tests and the fuzzers of the scan formats.
#pragma once

#include <filesystem>

#include "ptycho/formats/messages/position_parser.h"
#include "support/status_matchers.h"

namespace lockstep::ptycho {

inline auto IsInputError(std::string substring) {
  return HasError(ErrorCode::kInvalidArgument, std::move(substring));
}

/// Has a complete geometry and nothing else.
ScanMetadata make_metadata(FrameShape detector_shape);

/// Has every field.
ScanMetadata make_full_metadata();

/// Returns raw pixels, of which `nonzero_fraction` have a random number of random bits.
std::string make_random_pixels(size_t pixel_count, PixelType type, double nonzero_fraction);

/// Returns a PandABox capture of the channels x and y in millimetres, without its END line. Its two blocks
/// divide a sample.
std::string make_pandabox_capture(const std::vector<Translation>& samples, int missed_sample_count = 0);

/// Returns text such as "start 0:(1,2) 1:(3,4) end", with translations in millimetres.
std::string describe_events(const std::vector<PositionEvent>& events);

/// Skips the test unless LOCKSTEP_TEST_DATA names the directory of the measured data.
class MeasuredDataTest : public testing::Test {
 protected:
  void SetUp() override;
  std::string read_data_file(const std::string& name) const;
  /// Returns the parts of each message in a CBOR sequence.
  std::vector<std::vector<std::string>> read_message_capture(const std::string& name) const;

  std::filesystem::path data_directory_;
};

}  // namespace lockstep::ptycho
