#include "ptycho_formats/test_inputs.h"

#include <fmt/format.h>

#include <random>

#include "lockstep/records.h"
#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/messages/cbor_item.h"

namespace lockstep::ptycho {

ScanMetadata make_metadata(FrameShape detector_shape) {
  return {.detector_shape = detector_shape,
          .wavelength = 1e-10,
          .detector_distance = 2,
          .pixel_height = 1e-4,
          .pixel_width = 5e-5};
}

ScanMetadata make_full_metadata() {
  ScanMetadata metadata = make_metadata({6, 9});
  metadata.frame_count = 4;
  metadata.beam_center = Position{2.5, 4};
  metadata.saturation_value = 1000;
  metadata.detector_axes = {.swaps_axes = true, .negates_x = true};
  metadata.masked_pixels = {0, 17, 53};
  metadata.mean_dark_frame.assign(metadata.detector_shape.pixel_count(), 0.25F);
  return metadata;
}

std::string make_random_pixels(size_t pixel_count, PixelType type, double nonzero_fraction) {
  std::mt19937 random(pixel_count);
  const size_t pixel_size = get_pixel_size_bytes(type);
  std::string pixels;
  for (size_t index = 0; index < pixel_count; ++index) {
    const uint64_t limit = uint64_t{2} << random() % (8 * pixel_size);
    const uint64_t value =
        std::bernoulli_distribution(nonzero_fraction)(random) ? 1 + random() % (limit - 1) : 0;
    pixels.append(to_string_view(encode_value(value).first(pixel_size)));
  }
  return pixels;
}

std::string make_pandabox_capture(const std::vector<Translation>& samples, int missed_sample_count) {
  std::string capture = fmt::format(R"(<header>
<data missed="{}" process="Scaled" format="Framed" sample_bytes="16" />
<fields>
<field name="x" type="double" capture="Mean" scale="7" offset="1" units="mm" />
<field name="y" type="double" capture="Value" scale="7" offset="1" units="mm" />
</fields>
</header>

)",
                                    missed_sample_count);
  const std::string_view bytes = to_string_view(std::as_bytes(std::span(samples)));
  for (const std::string_view payload : {bytes.substr(0, 5), bytes.substr(5)}) {
    capture += fmt::format("BIN {}{}", to_string_view(encode_value<uint32_t>(payload.size() + 8)), payload);
  }
  return capture;
}

std::string describe_events(const std::vector<PositionEvent>& events) {
  std::vector<std::string> words;
  for (const PositionEvent& event : events) {
    if (event.kind == PositionEventKind::kStart) words.emplace_back("start");
    if (event.kind == PositionEventKind::kEnd) words.emplace_back(event.end_status.ok() ? "end" : "abort");
    for (uint64_t index = event.first_frame_index; const auto [x, y] : event.translations) {
      words.push_back(fmt::format("{}:({:g},{:g})", index++, x * 1e3, y * 1e3));
    }
  }
  return fmt::format("{}", fmt::join(words, " "));
}

void MeasuredDataTest::SetUp() {
  const char* directory = std::getenv("LOCKSTEP_TEST_DATA");
  if (directory == nullptr) GTEST_SKIP() << "LOCKSTEP_TEST_DATA is not set";
  data_directory_ = directory;
}

std::string MeasuredDataTest::read_data_file(const std::string& name) const {
  return *read_input_file(data_directory_ / name, kMaximumRecordSizeBytes);
}

std::vector<std::vector<std::string>> MeasuredDataTest::read_message_capture(const std::string& name) const {
  const std::string indefinite_array = "\x9f" + read_data_file(name) + "\xff";
  const CborItem capture = *parse_cbor(to_bytes(indefinite_array));
  std::vector<std::vector<std::string>> messages;
  for (const CborItem& message : capture.children) {
    messages.emplace_back();
    for (const CborItem& part : message.children) messages.back().emplace_back(to_string_view(part.bytes));
  }
  return messages;
}

}  // namespace lockstep::ptycho
