#include "ptycho/job/scan_export.h"

#include <cmath>

#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/scan_file_check.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/job/frame_copier.h"
#include "ptycho/job/scan_settings.h"
#include "utilities/exclusive_file.h"

namespace lockstep::ptycho {
namespace {

/// For a scan whose pipeline has recorded the geometry but not the options that led to it.
void apply_geometry(const ScanGeometry& geometry, ScanMetadata& metadata) {
  const AxisMapping orientation = geometry.detector_orientation;
  metadata.detector_axes = orientation.get_inverse();
  metadata.position_axes = geometry.translation_axes;
  if (const std::optional<double> pixel_size =
          orientation.swaps_axes ? metadata.pixel_width : metadata.pixel_height) {
    const double distance =
        geometry.object_pixel_height * geometry.frame_shape.height * *pixel_size / geometry.wavelength;
    if (std::abs(metadata.detector_distance.value_or(0) / distance - 1) > 1e-9)
      metadata.detector_distance = std::round(distance * 1e12) / 1e12;
  }
  const Position center{static_cast<double>(geometry.beam_row), static_cast<double>(geometry.beam_column)};
  const auto [height, width] = metadata.detector_shape;
  const Position stated = metadata.beam_center.value_or(Position{height / 2.0, width / 2.0});
  if (std::max(std::abs(center.row - stated.row), std::abs(center.column - stated.column)) > 0.5)
    metadata.beam_center = center;
}

struct ExportOptions {
  bool omits_lost_frames = false;
  bool is_archive = false;
  std::function<void(uint64_t)> record_progress;  ///< Gets the number of written frames.
};

Result<ExportSummary> write_frames(Client& client, const std::string& name, const std::string& version,
                                   const std::filesystem::path& path, const ExportOptions& options) {
  if (has_content(path))
    return make_error(ErrorCode::kAlreadyExists, "{} already exists; delete it or choose another path",
                      path.native());
  LOCKSTEP_RETURN_IF_ERROR(check_output_path(path));
  ExportSummary summary;
  StoredScan::LossHandler handle_loss;
  if (options.omits_lost_frames) {
    handle_loss = [&](const Status& loss) {
      if (summary.warnings.empty())
        summary.warnings.push_back("the cluster has lost a part of the scan: " + loss.message());
    };
  }
  const StoredScan scan(client, version);
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanDescription description, scan.read_description(handle_loss));
  LOCKSTEP_ASSIGN_OR_RETURN(Settings settings, read_own_settings(client, name, description));
  const ScanMetadata metadata = make_effective_metadata(description, settings);
  if (metadata.position_axes != AxisMapping{})
    settings.emplace("position_axes", format_axis_mapping(metadata.position_axes));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto reader, scan.open_frames(handle_loss));
  FrameCopier copier(options.is_archive);
  ChunkHashes chunk_hashes;
  const auto visit_frames = [&](const FrameSink& add_frame) {
    return copier.copy_frames(*reader, [&](uint64_t frame_index, const FrameView& frame) -> Status {
      LOCKSTEP_RETURN_IF_ERROR(check_interruption());
      options.record_progress(copier.get_frame_count());
      LOCKSTEP_RETURN_IF_ERROR(add_frame(frame_index, frame));
      if (options.is_archive) chunk_hashes[frame_index] = hash_chunk(frame.bytes);
      return {};
    });
  };
  std::vector<uint64_t> missing_indices;
  const auto write_file = [&](const std::filesystem::path& temporary_path) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(
        missing_indices, write_scan_file(temporary_path, {metadata, description.translations, name, settings,
                                                          visit_frames, options.is_archive}));
    if (!options.is_archive) return {};
    return check_scan_file(temporary_path, chunk_hashes, description.translations,
                           [&] { options.record_progress(0); });
  };
  LOCKSTEP_RETURN_IF_ERROR(create_file_exclusively(path, write_file));
  summary.frame_count = copier.get_frame_count();
  summary.missing_count = missing_indices.size();
  if (!missing_indices.empty()) {
    summary.warnings.push_back(fmt::format("{} frames are missing; the first missing index is {}",
                                           missing_indices.size(), missing_indices.front()));
  }
  summary.omitted_count = copier.get_omitted_count();
  if (summary.omitted_count > 0) {
    summary.warnings.push_back(fmt::format("the file lacks {} stored frames: {}", summary.omitted_count,
                                           copier.get_first_omission().message()));
  }
  return summary;
}

}  // namespace

ScanMetadata make_effective_metadata(const ScanDescription& description, const Settings& settings) {
  ScanMetadata metadata = description.metadata;
  if (metadata.is_beam_center_inferred) metadata.beam_center.reset();
  if (description.geometry && metadata.series && settings.empty())
    apply_geometry(*description.geometry, metadata);
  const GeometryOptions options = parse_geometry_options(settings);
  if (options.photon_energy_ev)
    metadata.wavelength = kPhotonEnergyTimesWavelength / *options.photon_energy_ev;
  // This value has no rounding error from the conversion to an energy.
  if (description.geometry && metadata.series && !description.settings.contains("assumed_energy"))
    metadata.wavelength = description.geometry->wavelength;
  if (options.detector_distance) metadata.detector_distance = options.detector_distance;
  if (options.pixel_size) metadata.pixel_height = metadata.pixel_width = options.pixel_size;
  if (options.beam_center) metadata.beam_center = options.beam_center;
  // The file has the frames as the detector sent them, so its basis vectors state the orientation.
  if (options.detector_orientation) metadata.detector_axes = options.detector_orientation->get_inverse();
  return metadata;
}

Result<ExportSummary> export_stored_frames(Client& client, const std::string& name,
                                           const std::filesystem::path& path, bool omits_lost_frames,
                                           ProgressLine& progress) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string version, StoredScan(client, name).find_latest_version());
  const auto show_progress = [&](uint64_t count) {
    progress.show_text(fmt::format("wrote {} frames", count));
  };
  return write_frames(client, name, version, path, {omits_lost_frames, false, show_progress});
}

Result<ExportSummary> archive_stored_frames(Client& client, const std::string& name,
                                            const std::string& version, const std::filesystem::path& path,
                                            const std::function<void()>& record_progress) {
  return write_frames(client, name, version, path,
                      {.is_archive = true, .record_progress = [&](uint64_t) { record_progress(); }});
}

}  // namespace lockstep::ptycho
