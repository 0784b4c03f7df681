#include "ptycho/pipeline/options_history.h"

#include "ptycho/formats/files/file_io.h"
#include "ptycho/job/scan_settings.h"
#include "ptycho/pipeline/pipeline_state.h"
#include "ptycho/positions/position_source.h"
#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {
namespace {

/// The result of encode_pipeline_options is valid only for the executable with this hash.
Result<uint64_t> hash_executable() {
  static const auto hash = []() -> Result<uint64_t> {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string content, read_input_file("/proc/self/exe", UINT64_MAX));
    return std::hash<std::string>()(content);
  }();
  return hash;
}

/// Calls `visitor`, which may change the path, for each uploaded file of the user.
Status visit_file_paths(PipelineOptions& options,
                        const std::function<Status(std::filesystem::path&)>& visitor) {
  ReconstructionOptions& reconstruction = options.reconstruction;
  std::filesystem::path position_path;
  if (!is_position_url(options.positions) && !options.has_position_file_per_series())
    position_path = options.positions;
  for (auto* path :
       {&reconstruction.probe_path, &reconstruction.mask_path, &position_path,
        &reconstruction.user_code.solver.file_path, &reconstruction.user_code.filter.file_path}) {
    if (!path->empty()) LOCKSTEP_RETURN_IF_ERROR(visitor(*path));
  }
  if (!position_path.empty()) options.positions = position_path;
  return {};
}

void copy_setting(const char* key, const Settings& source, Settings& target) {
  target.erase(key);
  if (source.contains(key)) target[key] = source.at(key);
}

/// These options concern the cluster and not the image, so an update can make a waiting scan fit.
void copy_resource_options(const ReconstructionOptions& source, ReconstructionOptions& target) {
  target.labels = source.labels;
  target.solver_program = source.solver_program;
  target.parameters.rank_count = source.parameters.rank_count;
  target.parameters.minimum_rank_count = source.parameters.minimum_rank_count;
  target.parameters.priority = source.parameters.priority;
  target.parameters.rank_resources = source.parameters.rank_resources;
  for (const char* key :
       {"labels", "ranks", "minimum_ranks", "priority", "cores_per_rank", "gpus_per_rank", "memory_per_rank"})
    copy_setting(key, source.settings, target.settings);
}

}  // namespace

Status OptionsHistory::save_options() const {
  std::string record;
  FieldWriter writer(record);
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t executable_hash, hash_executable());
  writer.write_values(executable_hash);
  writer.write_array(encode_pipeline_options(options_));
  PipelineOptions options = options_;
  LOCKSTEP_RETURN_IF_ERROR(visit_file_paths(options, [&](const std::filesystem::path& path) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string content, read_input_file(path, kMaximumRecordSizeBytes));
    writer.write_array(content);
    return {};
  }));
  return records_.write_record(job_id_.value, record, options_.reconstruction.labels);
}

Status OptionsHistory::delete_unused_options() const {
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<uint64_t> job_ids, records_.list_numbers());
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, PipelineStore(client_, options_.name).read_state());
  for (const OptionsPeriod& period : state.controller.options_periods)
    std::erase(job_ids, period.job_id.value);
  if (job_ids.empty()) return {};
  constexpr uint32_t kListedDatasetCount = 10'000;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto datasets,
                            client_.list_oldest_datasets(options_.name + "/", kListedDatasetCount));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto scans, convert_to_scan_statuses(client_, options_.name, datasets));
  for (const ScanStatus& scan : scans) std::erase(job_ids, scan.options_job_id.value);
  if (datasets.size() == kListedDatasetCount) {
    // The scans that are not listed may use the options of any job since that of the oldest scan.
    const uint64_t first_job_id = scans.empty() ? 0 : scans.front().options_job_id.value;
    std::erase_if(job_ids, [&](uint64_t job_id) { return job_id >= first_job_id; });
  }
  for (const uint64_t job_id : job_ids) LOCKSTEP_RETURN_IF_ERROR(records_.delete_record(job_id));
  return {};
}

Result<std::shared_ptr<PipelineOptions>> read_saved_options(Client& client, const std::string& pipeline_name,
                                                            JobId job_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::string record,
      RetainedRecords(client, pipeline_name, kOptionsRecordsName).read_record(job_id.value));
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t own_hash, hash_executable());
  FieldReader reader(to_bytes(record));
  uint64_t executable_hash = 0;
  reader.read_values(executable_hash);
  if (executable_hash != own_hash)
    return make_error(ErrorCode::kNotFound, "job {} ran another executable", job_id);
  LOCKSTEP_ASSIGN_OR_RETURN(PipelineOptions decoded,
                            decode_pipeline_options(to_string_view(reader.read_array_bytes(1))));
  std::error_code error;  // replace_file_content reports an absent directory.
  const auto directory =
      std::filesystem::temp_directory_path(error) / generate_unique_name("lockstep-options");
  std::filesystem::create_directory(directory, error);
  std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
  std::shared_ptr<PipelineOptions> options(new PipelineOptions(std::move(decoded)),
                                           [directory](PipelineOptions* unused) {
                                             delete unused;
                                             std::error_code removal_error;
                                             std::filesystem::remove_all(directory, removal_error);
                                           });
  LOCKSTEP_RETURN_IF_ERROR(visit_file_paths(*options, [&](std::filesystem::path& path) {
    path = directory / path.filename();
    return replace_file_content(path, to_string_view(reader.read_array_bytes(1)));
  }));
  return options;
}

Result<std::shared_ptr<PipelineOptions>> OptionsHistory::restore_geometry_options(
    const ScanStatus& scan) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanDescription description,
                            StoredScan(client_, scan.name).read_description());
  LOCKSTEP_ASSIGN_OR_RETURN(Settings settings, read_own_settings(client_, scan.name, description));
  auto options = std::make_shared<PipelineOptions>(options_);
  // A program that sets the options itself has no settings from a pipeline file.
  if (!settings.contains("detector")) return options;
  ReconstructionOptions& reconstruction = options->reconstruction;
  reconstruction.parameters.geometry = parse_geometry_options(settings);
  for (const char* key : kGeometrySettingKeys) copy_setting(key, settings, reconstruction.settings);
  Settings current = reconstruction.settings;
  if (settings["positions"] != current["positions"] || settings["position_unit"] != current["position_unit"])
    options->positions.clear();
  return options;
}

Result<std::shared_ptr<const PipelineOptions>> OptionsHistory::load_options(const ScanStatus& scan) {
  if (scan.options_job_id == job_id_) return std::make_shared<const PipelineOptions>(options_);
  const std::lock_guard lock(mutex_);
  if (cached_options_ && cached_job_id_ == scan.options_job_id) return cached_options_;
  Result<std::shared_ptr<PipelineOptions>> options =
      read_saved_options(client_, options_.name, scan.options_job_id);
  const bool is_saved = options.ok();
  if (options.status().code() == ErrorCode::kNotFound) options = restore_geometry_options(scan);
  if (options.status().code() == ErrorCode::kNotFound) options = std::make_shared<PipelineOptions>(options_);
  LOCKSTEP_RETURN_IF_ERROR(options.status());
  copy_resource_options(options_.reconstruction, (*options)->reconstruction);
  if (is_saved) {
    cached_job_id_ = scan.options_job_id;
    cached_options_ = *options;
  }
  return std::shared_ptr<const PipelineOptions>(*options);
}

}  // namespace lockstep::ptycho
