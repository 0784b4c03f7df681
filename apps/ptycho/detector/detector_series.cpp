#include "ptycho/detector/detector_series.h"

#include <atomic>
#include <thread>

#include "ptycho/stages/scan_records.h"
#include "utilities/core_count.h"

namespace lockstep::ptycho {
namespace {

ScanMetadata make_simulated_metadata(const ScanSimulator& simulator) {
  constexpr double kPhotonEnergyEv = 10'000;
  constexpr double kDetectorDistance = 2;
  constexpr double kPixelSize = 75e-6;
  const auto [height, width] = simulator.get_options().detector_shape;
  return {.frame_count = simulator.get_options().frame_count,
          .detector_shape = simulator.get_options().detector_shape,
          .wavelength = kPhotonEnergyTimesWavelength / kPhotonEnergyEv,
          .detector_distance = kDetectorDistance,
          .pixel_height = kPixelSize,
          .pixel_width = kPixelSize,
          .beam_center = Position{std::floor(height / 2.0), std::floor(width / 2.0)},
          .saturation_value = kSimulatedSaturationValue,
          .masked_pixels = simulator.get_masked_pixels()};
}

FrameView generate_frame(const ScanSimulator& simulator, uint64_t frame_index,
                         std::vector<uint16_t>& counts) {
  const FrameShape shape = simulator.get_options().detector_shape;
  counts.resize(shape.pixel_count());
  simulator.generate_frame(frame_index, counts);
  return make_frame_view(shape, counts);
}

}  // namespace

DetectorSeries make_simulated_series(const ScanSimulator& simulator, uint32_t socket_index,
                                     uint32_t socket_count) {
  DetectorSeries series{.metadata = make_simulated_metadata(simulator)};
  for (uint64_t index = socket_index; index < series.metadata.frame_count; index += socket_count) {
    const FrameDefect defect = simulator.get_defect(index);
    if (defect != FrameDefect::kMissing) series.frame_indices.push_back(index);
    if (defect == FrameDefect::kDuplicated) series.frame_indices.push_back(index);
  }
  series.read_frame = [&simulator, counts = std::vector<uint16_t>()](uint64_t frame_index) mutable {
    return generate_frame(simulator, frame_index, counts);
  };
  return series;
}

std::vector<Translation> make_simulated_translations(const ScanSimulator& simulator) {
  const ScanGeometry geometry = make_scan_geometry(make_simulated_metadata(simulator),
                                                   {.crop_size = simulator.get_options().probe_size})
                                    .value();
  std::vector<Translation> translations;
  for (const Position position : simulator.get_positions())
    translations.push_back(geometry.convert_to_translation(position));
  return translations;
}

uint64_t pregenerate_frames(const ScanSimulator& simulator, DetectorSeries& series,
                            bool uses_bitshuffle_lz4) {
  const std::vector<uint64_t>& indices = series.frame_indices;
  std::vector<std::string> records(series.metadata.frame_count);
  std::vector<uint64_t> hashes(records.size());
  std::atomic<size_t> next_message_index = 0;
  const auto generate_frames = [&] {
    std::vector<uint16_t> counts;
    std::string record;
    std::string buffer;
    for (size_t index = 0; (index = next_message_index++) < indices.size();) {
      if (index > 0 && indices[index] == indices[index - 1]) continue;
      const FrameView frame = generate_frame(simulator, indices[index], counts);
      encode_stored_frame({indices[index], frame}, record);
      hashes[indices[index]] = hash_record(to_bytes(record));
      if (uses_bitshuffle_lz4)
        encode_stored_frame({indices[index], compress_frame_as_bitshuffle_lz4(frame, buffer)}, record);
      records[indices[index]] = record;
    }
  };
  std::vector<std::jthread> threads(count_usable_cores());
  for (std::jthread& thread : threads) thread = std::jthread(generate_frames);
  threads.clear();

  uint64_t checksum = 0;
  for (const uint64_t frame_index : indices) checksum += hashes[frame_index];
  series.read_frame = [records = std::move(records), uses_bitshuffle_lz4,
                       buffer = std::vector<std::byte>()](uint64_t frame_index) mutable {
    const FrameView frame = parse_stored_frame(to_bytes(records[frame_index]))->frame;
    return uses_bitshuffle_lz4 ? Result<FrameView>(frame) : decompress_frame(frame, buffer);
  };
  return checksum;
}

}  // namespace lockstep::ptycho
