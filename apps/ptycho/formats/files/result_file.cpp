#include "ptycho/formats/files/result_file.h"

#include <algorithm>

#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/hdf5_writer.h"
#include "ptycho/formats/files/object_arrays.h"
#include "ptycho/formats/files/reader_process.h"
#include "ptycho/formats/files/scan_layout.h"
#include "ptycho/formats/files/user_metadata_file.h"
#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {
namespace {

constexpr int32_t kResultFormatVersion = 1;

void write_axis(const std::string& path, hsize_t size, double first_pixel, double pixel_size,
                Hdf5Writer& writer) {
  std::vector<double> coordinates(size);
  for (size_t index = 0; index < size; ++index)
    coordinates[index] = (first_pixel + static_cast<double>(index)) * pixel_size;
  writer.write_vector(path, coordinates);
  writer.set_attribute(path, "units", "m");
}

/// An NXdata group that is also a CXI result.
struct ImageGroup {
  std::string path;
  std::string title;
  std::vector<hsize_t> shape;
  Position origin;
};

void write_image_group(const ImageGroup& image, const ScanGeometry& geometry,
                       const std::function<void(const std::string&)>& write_data, Hdf5Writer& writer) {
  std::vector<const char*> axes(image.shape.size() - 2, ".");
  axes.insert(axes.end(), {"row_coords", "col_coords"});
  writer.create_group(image.path, "NXdata");
  writer.create_soft_link("/entry_1/" + image.title, image.path);
  writer.set_attribute(image.path, "signal", "data");
  writer.set_list_attribute(image.path, "axes", axes);
  writer.write_text(image.path + "/title", image.title);
  writer.write_text(image.path + "/data_space", "real");
  write_data(image.path + "/data");
  writer.set_attribute(image.path + "/data", "interpretation", "image");
  write_axis(image.path + "/row_coords", image.shape[image.shape.size() - 2], image.origin.row,
             geometry.object_pixel_height, writer);
  write_axis(image.path + "/col_coords", image.shape.back(), image.origin.column, geometry.object_pixel_width,
             writer);
  writer.write_quantity(image.path + "/y_pixel_size", geometry.object_pixel_height, "m");
  writer.write_quantity(image.path + "/x_pixel_size", geometry.object_pixel_width, "m");
}

/// A user may have added frames to a result.
bool is_result_file(const std::filesystem::path& path) {
  const auto check_content = [&]() -> Result<std::string> {
    LOCKSTEP_ASSIGN_OR_RETURN(const Hdf5Reader file, Hdf5Reader::open(path));
    LOCKSTEP_RETURN_IF_ERROR(file.open_dataset("/entry_1/frames/duplicate_count").status());
    LOCKSTEP_ASSIGN_OR_RETURN(const ScanLayout layout, detect_scan_layout(file));
    if (has_frames(file, layout)) return make_input_error("the file has frames");
    return std::string();
  };
  return ReaderProcess::run_function(check_content).ok();
}

void write_frame_group(const SolverResult& result, Hdf5Writer& writer) {
  const FrameAccounting& accounting = result.frame_accounting;
  std::vector<double> coordinates;
  for (const auto [row, column] : result.positions) coordinates.insert(coordinates.end(), {row, column});
  writer.create_group("/entry_1/frames", "NXcollection");
  writer.write_vector("/entry_1/frames/frame_index", result.frame_indices);
  writer.write_array("/entry_1/frames/position", {result.positions.size(), 2}, coordinates.data());
  writer.write_scalar("/entry_1/frames/expected_count", accounting.expected_count);
  writer.write_scalar("/entry_1/frames/duplicate_count", accounting.duplicate_count);
  writer.write_vector("/entry_1/frames/missing", accounting.missing_indices);
  writer.create_group("/entry_1/frames/rejected", "NXcollection");
  for (const auto& [reason, indices] : accounting.rejected_indices) {
    writer.write_vector("/entry_1/frames/rejected/" + reason, indices);
  }
}

void write_detector_group(const SolverResult& result, ScanGeometry geometry, Hdf5Writer& writer) {
  if (result.beam_center) geometry = move_beam(geometry, *result.beam_center);
  const auto append_coordinates = [&](uint64_t pixel_index, std::vector<int64_t>& table) {
    const Position pixel = geometry.convert_to_detector_pixel(pixel_index);
    table.insert(table.end(), {static_cast<int64_t>(pixel.row), static_cast<int64_t>(pixel.column)});
  };
  std::vector<int64_t> defective_table;
  for (const uint32_t pixel_index : result.excluded_pixels.defective_indices)
    append_coordinates(pixel_index, defective_table);
  std::vector<int64_t> outlier_table;
  for (const auto [frame_index, pixel_index] : result.excluded_pixels.outliers) {
    outlier_table.push_back(static_cast<int64_t>(frame_index));
    append_coordinates(pixel_index, outlier_table);
  }
  writer.create_group("/entry_1/detector", "NXcollection");
  writer.write_vector<uint32_t>("/entry_1/detector/beam_center", {geometry.beam_row, geometry.beam_column});
  writer.write_array("/entry_1/detector/defective_pixels", {defective_table.size() / 2, 2},
                     defective_table.data());
  writer.write_array("/entry_1/detector/outlier_pixels", {outlier_table.size() / 3, 3}, outlier_table.data());
}

void write_model_group(const ModelSummary& model, const ScanGeometry& geometry, Hdf5Writer& writer) {
  const std::string group = "/entry_1/process_1/model";
  writer.create_group(group, "NXcollection");
  writer.write_text(group + "/position_mode", get_position_mode_name(model.position_mode));
  writer.write_text(group + "/position_axes", format_axis_mapping(model.position_axes));
  writer.write_scalar(group + "/position_scale", model.position_scale);
  writer.write_text(group + "/phase_sign",
                    get_phase_sign_name(classify_phase_sign(model.absorption_correlation)));
  if (model.normalized_defocus)
    writer.write_quantity(group + "/defocus", geometry.convert_to_defocus(*model.normalized_defocus), "m");
  if (model.held_out_error) writer.write_scalar(group + "/held_out_error", *model.held_out_error);
  writer.write_scalar(group + "/noise_floor", model.noise_floor);
  writer.write_scalar(group + "/featureless_error", model.featureless_error);
}

void write_process_group(const SolverResult& result, const ResultProvenance& provenance, Hdf5Writer& writer) {
  writer.create_group("/entry_1/process_1", "NXprocess");
  writer.write_text("/entry_1/process_1/program", "lockstep");
  writer.write_text("/entry_1/process_1/version", LOCKSTEP_VERSION);
  writer.write_text("/entry_1/process_1/command", provenance.command);
  writer.write_text_list("/entry_1/process_1/warnings", provenance.warnings);
  writer.write_scalar("/entry_1/process_1/error", result.error);
  writer.write_vector("/entry_1/process_1/error_history", result.error_history);
  if (const std::optional<ScheduleSummary>& schedule = result.schedule) {
    const std::string group = "/entry_1/process_1/schedule";
    writer.create_group(group, "NXcollection");
    writer.write_text(group + "/update_mode", get_update_mode_name(schedule->get_mode()));
    writer.write_scalar(group + "/object_delay", schedule->object_delay);
    writer.write_scalar(group + "/probe_interval", schedule->probe_interval);
    writer.write_scalar(group + "/probe_delay", schedule->probe_delay);
    writer.write_text(group + "/name",
                      get_schedule_kind_name(result.window ? ScheduleKind::kLive : ScheduleKind::kBatch));
    if (result.window) writer.write_scalar(group + "/window_frames", result.window->frame_count);
  }
  writer.write_text_group("/entry_1/process_1/configuration", provenance.configuration);
}

}  // namespace

Status check_result_path(const std::filesystem::path& path) {
  LOCKSTEP_RETURN_IF_ERROR(check_output_path(path));
  if (!has_content(path) || is_result_file(path)) return {};
  return make_input_error("the result would replace {}, which is not a readable result of Lockstep",
                          path.string());
}

Result<std::string> read_result_configuration(const std::filesystem::path& path, const std::string& key) {
  return ReaderProcess::run_function([&]() -> Result<std::string> {
    LOCKSTEP_ASSIGN_OR_RETURN(const Hdf5Reader file, Hdf5Reader::open(path));
    LOCKSTEP_ASSIGN_OR_RETURN(const Hdf5Dataset dataset,
                              file.open_dataset("/entry_1/process_1/configuration/" + key));
    return dataset.read_first_text();
  });
}

Status write_result_file(const std::filesystem::path& path, const SolverResult& result,
                         const ScanGeometry& geometry, const ResultProvenance& provenance) {
  LOCKSTEP_RETURN_IF_ERROR(check_result_path(path));
  const ComplexImage& object = result.object;
  const Probe& probe = result.probe;
  const Position probe_origin{-std::floor(probe.shape.height / 2.0), -std::floor(probe.shape.width / 2.0)};
  return Hdf5Writer::write_file(path, [&](Hdf5Writer& writer) {
    writer.write_scalar("/cxi_version", kCxiVersion);
    writer.set_attribute("/", "default", "entry_1");
    writer.create_group("/entry_1", "NXentry");
    writer.set_attribute("/entry_1", "default", "object");
    writer.write_scalar("/entry_1/format_version", kResultFormatVersion);
    const bool is_assumed = provenance.configuration.contains("assumed_energy");
    writer.write_quantity(is_assumed ? "/entry_1/assumed_wavelength" : "/entry_1/wavelength",
                          geometry.wavelength, "m");
    write_image_group(
        {"/entry_1/result_1", "object", {object.height, object.width}, result.origin}, geometry,
        [&](const std::string&) { write_object_arrays("/entry_1/result_1", result, writer); }, writer);
    const std::vector<hsize_t> probe_shape{probe.mode_count, probe.shape.height, probe.shape.width};
    write_image_group(
        {"/entry_1/result_2", "probe", probe_shape, probe_origin}, geometry,
        [&](const std::string& name) { writer.write_array(name, probe_shape, probe.values.data()); }, writer);
    writer.create_soft_link("/entry_1/data_1", "/entry_1/result_1");
    writer.create_group("/entry_1/sample_1", "NXsample");
    write_user_metadata(provenance.user_metadata, writer);
    write_frame_group(result, writer);
    write_detector_group(result, geometry, writer);
    write_process_group(result, provenance, writer);
    if (result.model) write_model_group(*result.model, geometry, writer);
    return Status();
  });
}

}  // namespace lockstep::ptycho
