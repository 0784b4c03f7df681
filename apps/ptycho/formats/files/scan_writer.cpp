#include "ptycho/formats/files/scan_writer.h"

#include <cmath>

#include "ptycho/formats/files/user_metadata_file.h"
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

void create_groups(Hdf5Writer& writer) {
  constexpr std::pair<const char*, const char*> kGroups[] = {
      {"/entry_1", "NXentry"},
      {"/entry_1/data_1", "NXdata"},
      {"/entry_1/sample_1", "NXsample"},
      {"/entry_1/sample_1/geometry_1", "NXcollection"},
      {"/entry_1/instrument_1", "NXinstrument"},
      {"/entry_1/instrument_1/detector_1", "NXdetector"},
      // CXI has the photon energy here, whereas the energy of an NXsource is the accelerator's.
      {"/entry_1/instrument_1/source_1", "NXcollection"}};
  for (const auto& [path, nexus_class] : kGroups) writer.create_group(path, nexus_class);
  writer.set_attribute("/", "default", "entry_1");
  writer.set_attribute("/entry_1", "default", "data_1");
  writer.set_attribute("/entry_1/data_1", "signal", "data");
  writer.write_scalar("/cxi_version", kCxiVersion);
}

void write_provenance(const ScanFileContent& content, const ScanLayout& layout, Hdf5Writer& writer) {
  writer.write_text("/entry_1/entry_identifier", content.name);
  writer.create_group("/entry_1/process_1", "NXprocess");
  writer.write_text("/entry_1/process_1/program", "lockstep");
  writer.write_text("/entry_1/process_1/version", LOCKSTEP_VERSION);
  writer.write_text_group("/entry_1/process_1/configuration", content.settings);
  if (!content.metadata.wavelength) return;
  writer.create_group("/entry_1/instrument_1/beam_1", "NXbeam");
  writer.create_soft_link("/entry_1/instrument_1/beam_1/incident_wavelength", layout.wavelength.front());
  writer.create_soft_link("/entry_1/instrument_1/beam_1/incident_energy", layout.photon_energy.front());
}

void write_translations(std::span<const Translation> translations, size_t frame_count,
                        const std::string& path, Hdf5Writer& writer) {
  std::vector<double> coordinates;
  for (const auto [x, y] : translations) coordinates.insert(coordinates.end(), {x, y, 0});
  coordinates.resize(3 * frame_count, NAN);
  writer.write_array(path, {frame_count, 3}, coordinates.data());
  writer.set_attribute(path, "units", "m");
  writer.create_soft_link("/entry_1/data_1/translation", path);
}

/// Returns whether each frame of the dataset was written.
Result<std::vector<bool>> write_frames(const ScanFileContent& content, const std::string& path,
                                       Hdf5Writer& writer) {
  const FrameShape shape = content.metadata.detector_shape;
  std::vector<bool> is_written(std::max(content.metadata.frame_count, content.translations.size()));
  Hdf5Handle dataset;
  std::optional<PixelType> pixel_type;
  std::vector<std::byte> buffer;
  LOCKSTEP_RETURN_IF_ERROR(content.visit_frames([&](uint64_t frame_index, const FrameView& frame) -> Status {
    if (frame_index >= kMaximumScanFrameCount || frame.shape != shape ||
        frame.pixel_type != pixel_type.value_or(frame.pixel_type))
      return make_input_error("the index, shape or pixel type of frame {} does not fit the scan",
                              frame_index);
    LOCKSTEP_ASSIGN_OR_RETURN(const FrameView written_frame, content.has_bitshuffle_chunks
                                                                 ? Result<FrameView>(frame)
                                                                 : decompress_frame(frame, buffer));
    if (!pixel_type || frame_index >= is_written.size()) {
      if (!pixel_type)
        dataset = writer.create_frame_dataset(path, shape, pixel_type.emplace(frame.pixel_type),
                                              content.has_bitshuffle_chunks);
      is_written.resize(std::max(is_written.size(), frame_index + 1));
      writer.set_frame_count(dataset, is_written.size(), shape);
    }
    writer.write_frame(dataset, frame_index, written_frame);
    is_written[frame_index] = true;
    return writer.get_status();
  }));
  if (!pixel_type) return make_input_error("the scan has no frames");
  writer.close_dataset(std::move(dataset));
  writer.create_soft_link("/entry_1/data_1/data", path);
  return is_written;
}

}  // namespace

Result<std::vector<uint64_t>> write_scan_file(const std::filesystem::path& path,
                                              const ScanFileContent& content) {
  LOCKSTEP_RETURN_IF_ERROR(validate_scan_metadata(content.metadata));
  const ScanLayout layout = make_cxi_layout(/*has_beam_group=*/false);
  std::vector<uint64_t> missing_indices;
  LOCKSTEP_RETURN_IF_ERROR(Hdf5Writer::write_file(path, [&](Hdf5Writer& writer) -> Status {
    create_groups(writer);
    write_metadata(content.metadata, layout, writer);
    write_user_metadata(content.metadata.user_metadata, writer);
    if (!content.name.empty()) write_provenance(content, layout, writer);
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<bool> is_written,
                              write_frames(content, layout.frames.front(), writer));
    for (uint64_t index = 0; index < is_written.size(); ++index) {
      if (!is_written[index]) missing_indices.push_back(index);
    }
    if (!missing_indices.empty()) writer.write_vector(layout.missing_frames.front(), missing_indices);
    if (!content.translations.empty())
      write_translations(content.translations, is_written.size(), layout.translations.front(), writer);
    return {};
  }));
  return missing_indices;
}

Status write_cxi_scan(const std::filesystem::path& path, const ScanMetadata& metadata,
                      std::span<const Translation> translations, const FrameSource& read_frame) {
  const auto visit_frames = [&](const FrameSink& add_frame) -> Status {
    for (uint64_t frame_index = 0; frame_index < translations.size(); ++frame_index) {
      LOCKSTEP_ASSIGN_OR_RETURN(const FrameView frame, read_frame(frame_index));
      LOCKSTEP_RETURN_IF_ERROR(add_frame(frame_index, frame));
    }
    return {};
  };
  return write_scan_file(path, {.metadata = metadata,
                                .translations = {translations.begin(), translations.end()},
                                .visit_frames = visit_frames})
      .status();
}

}  // namespace lockstep::ptycho
