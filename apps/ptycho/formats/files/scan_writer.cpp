#include "ptycho/formats/files/scan_writer.h"

#include "ptycho/formats/files/hdf5_writer.h"
#include "ptycho/formats/files/scan_layout.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/formats/units.h"

namespace lockstep::ptycho {
namespace {

void write_basis_vectors(const ScanMetadata& metadata, const std::string& path, Hdf5Writer& writer) {
  const AxisMapping axes = metadata.detector_axes;
  double vectors[2][3] = {};
  vectors[0][axes.swaps_axes ? 0 : 1] = metadata.pixel_height.value_or(1) * (axes.negates_y ? 1 : -1);
  vectors[1][axes.swaps_axes ? 1 : 0] = metadata.pixel_width.value_or(1) * (axes.negates_x ? 1 : -1);
  writer.write_array(path, {2, 3}, &vectors[0][0]);
}

void write_metadata(const ScanMetadata& metadata, const ScanLayout& layout, Hdf5Writer& writer) {
  const auto write_optional = [&](const ScanLayout::Paths& paths, std::optional<double> value,
                                  const char* units) {
    if (value) writer.write_quantity(paths.front(), *value, units);
  };
  write_optional(layout.wavelength, metadata.wavelength, "m");
  if (metadata.wavelength) {
    write_optional(layout.photon_energy,
                   kPhotonEnergyTimesWavelength / *metadata.wavelength / *parse_energy_unit("J"), "J");
  }
  write_optional(layout.detector_distance, metadata.detector_distance, "m");
  write_optional(layout.pixel_height, metadata.pixel_height, "m");
  write_optional(layout.pixel_width, metadata.pixel_width, "m");
  write_optional(layout.saturation_value, metadata.saturation_value, "counts");
  if (metadata.beam_center) {
    write_optional(layout.beam_row, metadata.beam_center->row, "pixel");
    write_optional(layout.beam_column, metadata.beam_center->column, "pixel");
  }
  if (metadata.detector_axes != AxisMapping{})
    write_basis_vectors(metadata, layout.basis_vectors.front(), writer);
  const std::vector<hsize_t> shape = {metadata.detector_shape.height, metadata.detector_shape.width};
  if (!metadata.masked_pixels.empty())
    writer.write_array(layout.mask.front(), shape, make_mask_array(metadata).data());
  if (!metadata.mean_dark_frame.empty())
    writer.write_array(layout.dark_frames.front(), shape, metadata.mean_dark_frame.data());
}

Status write_frames(const ScanMetadata& metadata, uint64_t frame_count, const FrameSource& read_frame,
                    const std::string& path, Hdf5Writer& writer) {
  Hdf5Handle dataset =
      writer.create_frame_dataset(path, frame_count, metadata.detector_shape, metadata.pixel_type);
  std::vector<std::byte> buffer;
  for (uint64_t frame_index = 0; frame_index < frame_count && writer.get_status().ok(); ++frame_index) {
    LOCKSTEP_ASSIGN_OR_RETURN(const FrameView frame, read_frame(frame_index));
    if (frame.shape != metadata.detector_shape || frame.pixel_type != metadata.pixel_type) {
      return make_input_error("the shape or the pixel type of frame {} differs from the scan's", frame_index);
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const FrameView raw_frame, decompress_frame(frame, buffer));
    writer.write_frame(dataset, frame_index, raw_frame);
  }
  writer.close_dataset(std::move(dataset));
  return {};
}

}  // namespace

Status write_cxi_scan(const std::filesystem::path& path, const ScanMetadata& metadata,
                      std::span<const Translation> translations, const FrameSource& read_frame) {
  LOCKSTEP_RETURN_IF_ERROR(validate_scan_metadata(metadata));
  const ScanLayout layout = make_cxi_layout(/*has_beam_group=*/false);
  std::vector<double> coordinates;
  for (const auto [x, y] : translations) coordinates.insert(coordinates.end(), {x, y, 0});
  return Hdf5Writer::write_file(path, [&](Hdf5Writer& writer) {
    writer.write_scalar("/cxi_version", kCxiVersion);
    write_metadata(metadata, layout, writer);
    writer.write_array(layout.translations.front(), {translations.size(), 3}, coordinates.data());
    writer.create_soft_link("/entry_1/data_1/translation", layout.translations.front());
    writer.create_soft_link("/entry_1/data_1/data", layout.frames.front());
    return write_frames(metadata, translations.size(), read_frame, layout.frames.front(), writer);
  });
}

}  // namespace lockstep::ptycho
