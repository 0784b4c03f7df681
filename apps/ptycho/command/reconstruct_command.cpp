#include <fmt/format.h>

#include <cmath>

#include "ptycho/command/report.h"
#include "ptycho/formats/files/position_file.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/formats/units.h"
#include "ptycho/job/cluster_session.h"
#include "ptycho/job/defect_retry.h"
#include "ptycho/job/scan_settings.h"
#include "ptycho/job/scan_submission.h"
#include "ptycho/pipeline/live_scan.h"
#include "ptycho/pipeline/scan_archive.h"
#include "ptycho/pipeline/stored_acquisition.h"
#include "ptycho/positions/position_source.h"
#include "ptycho/stages/filter_stage.h"
#include "ptycho/stages/position_checks.h"
#include "utilities/core_count.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kMaximumTemporaryWorkerCount = 64;

/// A temporary cluster has a spare worker, and by default uses all cores, or all GPUs if ranks need them.
Result<ClusterSession> open_cluster(const GlobalOptions& global, ReconstructionOptions& options,
                                    const std::filesystem::path& temporary_parent_directory = {}) {
  uint32_t& rank_count = options.parameters.rank_count;
  const RankResources& resources = options.parameters.rank_resources;
  const uint32_t default_rank_count = std::max(count_usable_cores() / resources.core_count, 1u);
  LocalClusterOptions cluster = size_local_cluster(rank_count > 0 ? rank_count : default_rank_count,
                                                   resources, /*spare_worker_count=*/1);
  cluster.worker_count = std::min(cluster.worker_count, kMaximumTemporaryWorkerCount);
  if (global.cluster_file.empty() && rank_count == 0) {
    rank_count =
        resources.gpu_count > 0 ? cluster.worker_gpus[0].size() / resources.gpu_count : default_rank_count;
  }
  return ClusterSession::open(global.cluster_file, cluster, temporary_parent_directory);
}

Result<std::vector<Translation>> read_given_translations(const PipelineOptions& options) {
  if (options.positions.empty()) return std::vector<Translation>();
  if (is_position_url(options.positions)) {
    return make_input_error("--positions {} is a live source, which requires a tcp:// detector",
                            options.positions);
  }
  return read_position_file(options.positions, options.position_stream.metres_per_unit);
}

void delete_temporary_scan(const StoredScan& scan, const Status& outcome, ProgressLine& progress) {
  // After a timeout the cluster is unreachable, and its job may still need the scan.
  if (outcome.code() == ErrorCode::kDeadlineExceeded) return;
  const Status status = scan.delete_datasets().with_context("cannot delete " + scan.get_name());
  if (!status.ok()) progress.print_message(status.message());
}

Result<ScanResult> reconstruct_file(const GlobalOptions& global, const std::string& path,
                                    PipelineOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(auto translations, read_given_translations(options));
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanFile file, open_scan_file(path, std::move(translations),
                                                                options.reconstruction.parameters.geometry,
                                                                options.position_stream.metres_per_unit));
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterSession session, open_cluster(global, options.reconstruction));
  Client& client = *session.client;
  const StoredScan scan(client, options.name.empty() ? generate_unique_name("file") : options.name);
  ProgressLine progress;
  const Result<SubmittedScan> submitted =
      submit_scan_file(client, file, scan, options.reconstruction, progress);
  Result<ScanResult> result =
      submitted.ok() ? wait_for_scan_result(client, *submitted, progress) : submitted.status();
  if (result.ok()) result->scan.source = path;
  if (options.name.empty() && submitted.ok()) delete_temporary_scan(scan, result.status(), progress);
  return result;
}

/// The options that described the experiment when the scan was stored override its metadata.
void add_recorded_geometry(const GeometryOptions& recorded, GeometryOptions& options) {
  if (!options.photon_energy_ev) options.photon_energy_ev = recorded.photon_energy_ev;
  if (!options.detector_distance) options.detector_distance = recorded.detector_distance;
  if (!options.pixel_size) options.pixel_size = recorded.pixel_size;
  if (!options.beam_center) options.beam_center = recorded.beam_center;
  if (!options.detector_orientation) options.detector_orientation = recorded.detector_orientation;
  if (!options.position_axes) options.position_axes = recorded.position_axes;
}

/// Returns whether `translations` pass the checks of a reconstruction, which they do in at most one unit.
bool have_plausible_scale(const ScanMetadata& metadata, const GeometryOptions& options,
                          std::vector<Translation> translations) {
  std::erase_if(translations, [](Translation translation) { return std::isnan(translation.x); });
  const Result<ScanGeometry> geometry = make_scan_geometry(metadata, options);
  return geometry.ok() && check_positions(convert_to_positions(*geometry, translations), *geometry).ok();
}

/// Converts stored translations as if their scan had been stored with `metres_per_unit`.
Status replace_position_unit(const Settings& recorded, double metres_per_unit,
                             std::vector<Translation>& translations) {
  const auto unit = recorded.find("position_unit");
  LOCKSTEP_ASSIGN_OR_RETURN(const double applied_factor,
                            parse_length_unit(unit == recorded.end() ? "m" : unit->second));
  const double factor = metres_per_unit / applied_factor;
  for (Translation& translation : translations)
    translation = {translation.x * factor, translation.y * factor};
  return {};
}

/// Applies --position-unit to the translations of a scan that was stored with the settings `recorded`.
Status correct_position_unit(const Settings& recorded, const PipelineOptions& options,
                             ScanDescription& description) {
  const std::optional<double> metres_per_unit = options.position_stream.metres_per_unit;
  if (!metres_per_unit || recorded.empty()) return {};
  // Without a recorded unit, the source may have stated its own, which is already applied.
  if (!recorded.contains("position_unit") &&
      have_plausible_scale(description.metadata, options.reconstruction.parameters.geometry,
                           description.translations))
    return {};
  return replace_position_unit(recorded, *metres_per_unit, description.translations);
}

/// Further `names` add their frames to the first scan.
Result<ScanResult> reconstruct_stored_scan(const GlobalOptions& global, std::vector<std::string> names,
                                           PipelineOptions& options) {
  const auto make_not_found_error = [](const std::string& name) {
    return make_error(ErrorCode::kNotFound, "{}: no such file or stored scan", name);
  };
  if (global.cluster_file.empty()) return make_not_found_error(names.front());
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect({.cluster_file = global.cluster_file}));
  std::vector<std::string> versions;
  for (std::string& name : names) {
    const Result<std::string> full_name = resolve_scan_name(*client, name);
    if (full_name.status().code() == ErrorCode::kNotFound) return make_not_found_error(name);
    LOCKSTEP_ASSIGN_OR_RETURN(name, full_name);
    LOCKSTEP_RETURN_IF_ERROR(seal_abandoned_scan(*client, name));
    LOCKSTEP_ASSIGN_OR_RETURN(versions.emplace_back(), StoredScan(*client, name).find_latest_version());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(auto translations,
                            is_stored_acquisition_name(options.positions)
                                ? read_stored_acquisition(*client, options.positions, versions.front())
                                : read_given_translations(options));
  LOCKSTEP_ASSIGN_OR_RETURN(const Settings recorded, read_recorded_settings(*client, names.front()));
  add_recorded_geometry(parse_geometry_options(recorded), options.reconstruction.parameters.geometry);
  for (const char* key : kGeometrySettingKeys) {
    if (recorded.contains(key)) options.reconstruction.settings.try_emplace(key, recorded.at(key));
  }
  const bool is_combined = names.size() > 1;
  const StoredScan scan(*client, is_combined ? generate_unique_name("combined") : versions.front());
  ProgressLine progress;
  const auto reconstruct_scan = [&]() -> Result<ScanResult> {
    if (is_combined) {
      LOCKSTEP_RETURN_IF_ERROR(scan.copy_scans(
          versions, options.reconstruction.labels, [&](size_t index, ScanDescription& description) -> Status {
            LOCKSTEP_ASSIGN_OR_RETURN(const Settings own, read_recorded_settings(*client, names[index]));
            return correct_position_unit(own, options, description);
          }));
    }
    if (options.position_stream.metres_per_unit && !recorded.empty() &&
        (options.positions.empty() ? !is_combined : is_stored_acquisition_name(options.positions))) {
      LOCKSTEP_ASSIGN_OR_RETURN(ScanDescription description, scan.read_description());
      if (!translations.empty()) description.translations = std::move(translations);
      LOCKSTEP_RETURN_IF_ERROR(correct_position_unit(recorded, options, description));
      translations = std::move(description.translations);
      if (!translations.empty())
        translations.resize(std::max(translations.size(), description.metadata.frame_count), {NAN, NAN});
    }
    LOCKSTEP_ASSIGN_OR_RETURN(
        SubmittedScan submitted,
        submit_stored_scan(*client, scan, std::move(translations), options.reconstruction));
    submitted.source = fmt::format("{}", fmt::join(names, " "));
    return wait_for_scan_result(*client, submitted, progress);
  };
  Result<ScanResult> result = reconstruct_scan();
  if (is_combined) delete_temporary_scan(scan, result.status(), progress);
  return result;
}

/// Returns the archive file of a scan that has left the cluster, and otherwise `name`.
Result<std::string> replace_archived_scan(const GlobalOptions& global, const std::string& name) {
  if (global.cluster_file.empty()) return name;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect({.cluster_file = global.cluster_file}));
  if (resolve_scan_name(*client, name).status().code() != ErrorCode::kNotFound) return name;
  const Result<std::filesystem::path> path = find_archive_file(*client, name);
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(path.status()));
  return path.ok() ? path->native() : name;
}

void print_result(const GlobalOptions& global, const std::filesystem::path& path, const ScanResult& result) {
  Report report{{"source", result.scan.source}};
  report.update(make_scan_report(result));
  report.update(make_output_report(path));
  print_report(global, report);
}

/// Follows `scan` to the job that replaces one with a defective node.
Result<ScanResult> wait_for_live_result(Client& client, ScanStatus& scan, ProgressLine& progress) {
  while (scan.error.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const SubmittedScan submitted, read_submitted_scan(client, scan));
    Result<ScanResult> result = wait_for_scan_result(client, submitted, progress);
    if (result.ok() || !check_interruption().ok()) return result;
    LOCKSTEP_ASSIGN_OR_RETURN(const bool has_next_job,
                              wait_for_next_job(client, scan, result.status(), progress));
    if (!has_next_job && scan.error.empty()) return result;
  }
  return make_input_error("{}", scan.error);
}

/// Writes each version of the result, so that a provisional one is usable while its gateway is awaited.
Result<ScanResult> write_live_results(const GlobalOptions& global, const std::filesystem::path& path,
                                      Client& client, ScanStatus scan) {
  ProgressLine progress;
  while (true) {
    progress.print_message(fmt::format("stored {} frames as {}", scan.frame_count, scan.name));
    LOCKSTEP_ASSIGN_OR_RETURN(ScanResult result, wait_for_live_result(client, scan, progress));
    LOCKSTEP_ASSIGN_OR_RETURN(const ScanStatus current, read_scan_status(client, scan.name));
    const bool is_provisional = mark_if_provisional(current, result);
    LOCKSTEP_RETURN_IF_ERROR(write_result_files(path, result, global.command_line));
    if (!is_provisional) return result;
    LOCKSTEP_ASSIGN_OR_RETURN(const bool has_next_version,
                              wait_for_next_version(client, scan, result.solution, progress));
    if (has_next_version) continue;
    if (scan.is_provisional) return result;
    result.warnings = collect_warnings(result.scan, result.solution);
    LOCKSTEP_RETURN_IF_ERROR(write_result_files(path, result, global.command_line));
    return result;
  }
}

Status receive_and_reconstruct(const GlobalOptions& global, const ReconstructOptions& options,
                               Client& client) {
  LOCKSTEP_ASSIGN_OR_RETURN(const LiveScan scan, receive_live_scan(client, options.pipeline));
  const Result<ScanResult> result = write_live_results(global, options.output_path, client, scan.status);
  if (result.status().code() != ErrorCode::kDeadlineExceeded)
    delete_live_pipeline(client, options.pipeline.name);
  if (!result.ok())
    return scan.message_status.ok() ? result.status()
                                    : scan.message_status.with_context(result.status().message());
  print_result(global, options.output_path, *result);
  return scan.message_status.with_context("the image was written, but the gateways discarded input");
}

Status reconstruct_live_scan(const GlobalOptions& global, ReconstructOptions& options) {
  PipelineOptions& pipeline = options.pipeline;
  pipeline.detector_addresses = options.sources;
  if (pipeline.name.empty()) pipeline.name = generate_unique_name("live");
  if (pipeline.positions.empty())
    return make_input_error("--positions is required: a detector sends no positions");
  if (!is_position_url(pipeline.positions))
    pipeline.positions = std::filesystem::absolute(pipeline.positions);
  LOCKSTEP_RETURN_IF_ERROR(validate_pipeline_options(pipeline));
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterSession session,
                            open_cluster(global, pipeline.reconstruction,
                                         std::filesystem::absolute(options.output_path).parent_path()));
  if (!session.temporary_cluster) return receive_and_reconstruct(global, options, *session.client);
  // The cluster has the only copy of the frames, however this process ends.
  TemporaryCluster& cluster = *session.temporary_cluster;
  LOCKSTEP_RETURN_IF_ERROR(cluster.set_keeps_directory(true));
  fmt::print(stderr,
             "the frames will stay in {0}; to use them, run `lockstep cluster start --directory {0}`\n",
             cluster.get_directory().native());
  Status status = receive_and_reconstruct(global, options, *session.client);
  const Result<std::vector<DatasetInfo>> datasets = session.client->list_datasets();
  if (datasets.ok() && datasets->empty()) LOCKSTEP_RETURN_IF_ERROR(cluster.set_keeps_directory(false));
  return status;
}

}  // namespace

Status run_reconstruct_command(const GlobalOptions& global, ReconstructOptions options) {
  LOCKSTEP_RETURN_IF_ERROR(check_result_paths(options.output_path));
  LOCKSTEP_ASSIGN_OR_RETURN(options.pipeline.reconstruction.solver_program, find_program(kSolverProgramName));
  LOCKSTEP_RETURN_IF_ERROR(prepare_user_code(options.pipeline.reconstruction.user_code));
  if (options.pipeline.reconstruction.user_code.skips_solver)
    return make_input_error("--solver none applies only to a pipeline, which then stores its scans");
  std::string& source = options.sources.front();
  if (source.find("://") != std::string::npos) return reconstruct_live_scan(global, options);
  std::error_code error;
  if (options.sources.size() == 1 && !std::filesystem::exists(source, error)) {
    LOCKSTEP_ASSIGN_OR_RETURN(source, replace_archived_scan(global, source));
  }
  const bool is_file = std::filesystem::exists(source, error);
  if (is_file && options.sources.size() > 1) {
    return make_input_error("there are {} sources, but only tcp:// addresses or stored scans can be combined",
                            options.sources.size());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanResult result,
                            is_file ? reconstruct_file(global, source, options.pipeline)
                                    : reconstruct_stored_scan(global, options.sources, options.pipeline));
  LOCKSTEP_RETURN_IF_ERROR(write_result_files(options.output_path, result, global.command_line));
  print_result(global, options.output_path, result);
  return {};
}

}  // namespace lockstep::ptycho
