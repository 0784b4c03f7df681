#include "ptycho_solver/support/simulated_input.h"

#include "ptycho/records/input_records.h"
#include "ptycho/records/tile_grid.h"

namespace lockstep::ptycho {

std::vector<UploadedDataset> make_simulated_inputs(const ScanSimulator& simulator, uint32_t rank_count) {
  const FrameShape shape = simulator.get_options().detector_shape;
  const std::vector<Position>& positions = simulator.get_positions();
  const TileGrid grid = make_tile_grid(positions, rank_count);
  std::vector<UploadedDataset> inputs(2);
  inputs[0].partitions.resize(grid.get_partition_count());
  inputs[1].partitions = {{encode_probe_record(simulator.get_initial_probe())}};
  std::vector<uint16_t> counts(shape.pixel_count());
  for (uint64_t index = 0; index < positions.size(); ++index) {
    std::vector<std::string>& partition = inputs[0].partitions[grid.get_partition_index(positions[index])];
    const FrameDefect defect = simulator.get_defect(index);
    if (defect == FrameDefect::kBlank || defect == FrameDefect::kSaturated) {
      partition.push_back(
          encode_rejection_record(index, defect == FrameDefect::kBlank ? "blank" : "saturated"));
    } else if (defect != FrameDefect::kMissing) {
      simulator.generate_frame(index, counts);
      encode_frame_record(index, positions[index], shape, counts, partition.emplace_back());
      if (defect == FrameDefect::kDuplicated) partition.push_back(partition.back());
    }
  }
  return inputs;
}

}  // namespace lockstep::ptycho
