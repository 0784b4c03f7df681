#include "coordinator/core/jobs/job_validation.h"

#include <climits>
#include <set>

#include "common/rank_resources.h"
#include "coordinator/core/records/manifests.h"
#include "lockstep/job.h"

namespace lockstep::coordinator {
namespace {

constexpr size_t kMaximumSpecSizeBytes = size_t{32} << 20;
constexpr size_t kMaximumNameSizeBytes = 1024;
constexpr size_t kMaximumParametersSizeBytes = size_t{64} << 10;
constexpr size_t kMaximumProgramDescriptionSizeBytes = size_t{1} << 20;
constexpr size_t kMaximumLabelCount = 64;
constexpr size_t kMaximumStageCount = 1000;
constexpr size_t kMaximumInputCount = 64;
constexpr size_t kMaximumPartitionCount = 1'000'000;
constexpr size_t kMaximumJobProcessCount = 2'000'000;
constexpr size_t kMaximumServiceInstanceCount = 4096;
constexpr double kMaximumTimeoutSeconds = 365.0 * 24 * 3600;

Status check_limit(std::string_view quantity, size_t value, size_t limit) {
  if (value <= limit) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is {}, which exceeds the limit of {}", quantity, value,
                    limit);
}

Result<double> resolve_timeout(std::string_view name, double seconds, Duration default_timeout) {
  if (!(seconds >= 0))
    return make_error(ErrorCode::kInvalidArgument, "{} is {} s, but must be positive", name, seconds);
  return seconds == 0 ? to_seconds(default_timeout) : std::min(seconds, kMaximumTimeoutSeconds);
}

bool is_path_component(std::string_view name) {
  return !name.empty() && name.size() <= NAME_MAX && name != "." && name != ".." &&
         name.find('/') == name.npos && name.find('\0') == name.npos;
}

Status validate_program(const proto::Program& program) {
  LOCKSTEP_RETURN_IF_ERROR(
      check_limit("the size in bytes of a program's arguments, environment and file names",
                  program.ByteSizeLong(), kMaximumProgramDescriptionSizeBytes));
  if (program.arguments().empty() || program.arguments(0).empty()) {
    return make_error(ErrorCode::kInvalidArgument, "a program has neither an executable nor a command");
  }
  std::set<std::string_view> names;
  for (const proto::ProgramFile& file : program.files()) {
    const std::string& name = file.name();
    if (!is_path_component(name)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "program file name \"{}\" is not a single path component", name);
    }
    if (!names.insert(name).second) {
      return make_error(ErrorCode::kInvalidArgument, "program file name \"{}\" occurs twice", name);
    }
  }
  return {};
}

// A fixed number, or the segment count of a stream.
struct PartitionCount {
  uint32_t value = 0;
  std::string stream_name;

  std::string to_string() const {
    return stream_name.empty() ? std::to_string(value)
                               : fmt::format("the segment count of \"{}\"", stream_name);
  }
  friend bool operator==(const PartitionCount&, const PartitionCount&) = default;
};

class JobValidator {
 public:
  JobValidator(proto::JobRecord& record, const Scheduler& scheduler, const StorageCatalog& catalog)
      : record_(record), spec_(*record.mutable_spec()), scheduler_(scheduler), catalog_(catalog) {}

  Status validate() {
    LOCKSTEP_RETURN_IF_ERROR(validate_job_fields());
    for (const proto::Program& program : spec_.programs())
      LOCKSTEP_RETURN_IF_ERROR(validate_program(program));
    size_t process_count = 0;
    for (proto::Stage& stage : *spec_.mutable_stages()) {
      const size_t stage_index = output_partition_counts_.size();
      if (stage.name().empty()) stage.set_name(stage.function());
      LOCKSTEP_RETURN_IF_ERROR(
          check_limit("the length of a stage name", stage.name().size(), kMaximumNameSizeBytes));
      LOCKSTEP_RETURN_IF_ERROR(
          validate_stage(stage).with_context(fmt::format("stage {} (\"{}\")", stage_index, stage.name())));
      process_count += stage.process_count();
    }
    return check_limit("the job's process count", process_count, kMaximumJobProcessCount);
  }

 private:
  Status validate_job_fields() {
    if (spec_.stages().empty()) return make_error(ErrorCode::kInvalidArgument, "the job has no stage");
    LOCKSTEP_RETURN_IF_ERROR(check_limit("the stage count", spec_.stages_size(), kMaximumStageCount));
    LOCKSTEP_RETURN_IF_ERROR(check_limit("the program count", spec_.programs_size(), kMaximumStageCount));
    LOCKSTEP_RETURN_IF_ERROR(
        check_limit("the length of the job name", spec_.name().size(), kMaximumNameSizeBytes));
    LOCKSTEP_RETURN_IF_ERROR(
        check_limit("the label count", spec_.required_labels_size(), kMaximumLabelCount));
    for (const std::string& label : spec_.required_labels()) {
      LOCKSTEP_RETURN_IF_ERROR(check_limit("the length of a label", label.size(), kMaximumNameSizeBytes));
    }
    LOCKSTEP_ASSIGN_OR_RETURN(
        const double timeout_seconds,
        resolve_timeout("queue_timeout", spec_.queue_timeout_seconds(), Job().queue_timeout));
    spec_.set_queue_timeout_seconds(timeout_seconds);
    return {};
  }

  Status validate_stage(proto::Stage& stage) {
    LOCKSTEP_RETURN_IF_ERROR(validate_stage_fields(stage));
    LOCKSTEP_RETURN_IF_ERROR(apply_stage_defaults(stage));
    LOCKSTEP_RETURN_IF_ERROR(validate_saved_name(stage));
    if (stage.has_stateful_service()) LOCKSTEP_RETURN_IF_ERROR(validate_stateful_service(stage));
    LOCKSTEP_ASSIGN_OR_RETURN(PartitionCount count, resolve_process_count(stage));
    stage.set_process_count(count.value);
    LOCKSTEP_RETURN_IF_ERROR(validate_gang_options(stage));
    const bool is_service = stage.kind() == proto::STAGE_KIND_SERVICE;
    LOCKSTEP_RETURN_IF_ERROR(check_limit("process_count", count.value,
                                         is_service ? kMaximumServiceInstanceCount : kMaximumPartitionCount));
    if (stage.output_partition_count() > 0) count = {stage.output_partition_count()};
    output_partition_counts_.push_back(std::move(count));
    return {};
  }

  Status validate_gang_options(const proto::Stage& stage) const {
    const bool has_batched_input = std::ranges::any_of(stage.inputs(), &proto::StageInput::is_batched);
    if (has_batched_input && stage.kind() != proto::STAGE_KIND_GANG)
      return make_error(ErrorCode::kInvalidArgument, "an input with is_batched requires a gang stage");
    if (stage.defers_slots() && !has_batched_input)
      return make_error(ErrorCode::kInvalidArgument, "defers_slots requires an input with is_batched");
    const uint32_t initial_count = stage.minimum_initial_rank_count();
    if (initial_count > (stage.kind() == proto::STAGE_KIND_GANG ? stage.process_count() : 0)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "minimum_initial_rank_count {} requires a gang stage with at least that rank_count",
                        initial_count);
    }
    const uint32_t minimum_count = stage.minimum_rank_count();
    if (stage.kind() != proto::STAGE_KIND_GANG) {
      if (minimum_count == 0 && !stage.replaces_stragglers() && get_rank_resources(stage) == RankResources())
        return {};
      return make_error(ErrorCode::kInvalidArgument,
                        "minimum_rank_count, rank_resources and replaces_stragglers require a gang stage");
    }
    if (minimum_count > stage.process_count()) {
      return make_error(ErrorCode::kInvalidArgument, "minimum_rank_count {} exceeds rank_count {}",
                        minimum_count, stage.process_count());
    }
    const bool has_producer_slots =
        !stage.defers_slots() && std::ranges::any_of(stage.inputs(), [&](const auto& input) {
          return input.is_batched() && input.has_stage_index() &&
                 spec_.stages(static_cast<int>(input.stage_index())).kind() != proto::STAGE_KIND_GANG;
        });
    const auto& labels = spec_.required_labels();
    const uint32_t required_count = minimum_count > 0 ? minimum_count : stage.process_count();
    return scheduler_.check_gang_size(initial_count > 0 ? initial_count : required_count,
                                      {labels.begin(), labels.end()}, get_rank_resources(stage),
                                      has_producer_slots ? stage.producer_slot_count() : 0);
  }

  Status validate_stage_fields(const proto::Stage& stage) const {
    if (!proto::StageKind_IsValid(stage.kind())) {
      return make_error(ErrorCode::kInvalidArgument, "stage kind {} is unknown",
                        static_cast<int>(stage.kind()));
    }
    if (stage.program_index() >= static_cast<uint32_t>(spec_.programs_size())) {
      return make_error(ErrorCode::kInvalidArgument, "program_index is {}, but the job has {} programs",
                        stage.program_index(), spec_.programs_size());
    }
    LOCKSTEP_RETURN_IF_ERROR(
        check_limit("the length of the function name", stage.function().size(), kMaximumNameSizeBytes));
    LOCKSTEP_RETURN_IF_ERROR(check_limit("the size in bytes of the parameters", stage.parameters().size(),
                                         kMaximumParametersSizeBytes));
    LOCKSTEP_RETURN_IF_ERROR(check_limit("the input count", stage.inputs_size(), kMaximumInputCount));
    return check_limit("output_partition_count", stage.output_partition_count(), kMaximumPartitionCount);
  }

  static Status apply_stage_defaults(proto::Stage& stage) {
    const Stage defaults;
    if (stage.max_user_failures() == 0) stage.set_max_user_failures(defaults.max_user_failures);
    if (stage.max_infrastructure_failures() == 0) {
      stage.set_max_infrastructure_failures(defaults.max_infrastructure_failures);
    }
    if (stage.producer_slot_count() == 0) stage.set_producer_slot_count(defaults.producer_slot_count);
    if (!stage.saved_name().empty()) stage.set_is_output(true);
    LOCKSTEP_ASSIGN_OR_RETURN(const double timeout_seconds,
                              resolve_timeout("collective_timeout", stage.collective_timeout_seconds(),
                                              defaults.collective_timeout));
    stage.set_collective_timeout_seconds(timeout_seconds);
    return {};
  }

  Status validate_stateful_service(proto::Stage& stage) const {
    if (stage.kind() != proto::STAGE_KIND_SERVICE || !stage.inputs().empty() || stage.is_output() ||
        !spec_.programs(static_cast<int>(stage.program_index())).uses_runtime()) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "stateful_service requires a service that uses the runtime and has no input or output");
    }
    proto::StatefulService& service = *stage.mutable_stateful_service();
    if (!is_path_component(service.state_name())) {
      return make_error(ErrorCode::kInvalidArgument, "state_name \"{}\" is not a single path component",
                        service.state_name());
    }
    if (service.required_labels().empty()) *service.mutable_required_labels() = spec_.required_labels();
    LOCKSTEP_ASSIGN_OR_RETURN(const double timeout_seconds,
                              resolve_timeout("shutdown_timeout", service.shutdown_timeout_seconds(),
                                              StatefulService().shutdown_timeout));
    service.set_shutdown_timeout_seconds(timeout_seconds);
    return {};
  }

  Status validate_saved_name(const proto::Stage& stage) {
    if (stage.saved_name().empty()) return {};
    LOCKSTEP_RETURN_IF_ERROR(catalog_.check_new_dataset_name(stage.saved_name()));
    if (saved_names_.insert(stage.saved_name()).second) return {};
    return make_error(ErrorCode::kInvalidArgument, "an earlier stage also has saved_name \"{}\"",
                      stage.saved_name());
  }

  // Also resolves the inputs. A task count that differs from an input's partition count would drop records.
  Result<PartitionCount> resolve_process_count(proto::Stage& stage) {
    std::optional<PartitionCount> process_count;
    if (stage.process_count() > 0) process_count = {stage.process_count()};
    for (int index = 0; index < stage.inputs_size(); ++index) {
      proto::StageInput& input = *stage.mutable_inputs(index);
      LOCKSTEP_ASSIGN_OR_RETURN(const PartitionCount count, resolve_input(input));
      if (stage.kind() == proto::STAGE_KIND_GANG || input.edge() == proto::EDGE_KIND_BROADCAST) continue;
      if (process_count && *process_count != count) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the task count is {}, but the partition count of input {} is {}",
                          process_count->to_string(), index, count.to_string());
      }
      process_count = count;
    }
    if (process_count) return *process_count;
    return make_error(ErrorCode::kInvalidArgument, "process_count must be at least 1");
  }

  Result<PartitionCount> resolve_input(proto::StageInput& input) {
    switch (input.source_case()) {
      case proto::StageInput::kStageIndex:
        if (input.stage_index() < output_partition_counts_.size() &&
            !spec_.stages(static_cast<int>(input.stage_index())).has_stateful_service())
          return output_partition_counts_[input.stage_index()];
        return make_error(ErrorCode::kInvalidArgument, "input stage {} is not an earlier stage with output",
                          input.stage_index());
      case proto::StageInput::kDatasetName:
        return resolve_named_input(input.dataset_name(), input);
      case proto::StageInput::kStreamName:
        return resolve_named_input(input.stream_name(), input);
      case proto::StageInput::kUploaded:
        return validate_upload(input.uploaded());
      default:
        return make_error(ErrorCode::kInvalidArgument, "an input has no source");
    }
  }

  static Result<PartitionCount> validate_upload(const proto::Manifest& manifest) {
    LOCKSTEP_RETURN_IF_ERROR(
        check_limit("an input's partition count", manifest.partition_count(), kMaximumPartitionCount));
    LOCKSTEP_RETURN_IF_ERROR(validate_dataset_manifest(manifest, 0, manifest.partition_count()));
    return PartitionCount{manifest.partition_count()};
  }

  // `name` is a copy, because the function replaces the source of `input`.
  Result<PartitionCount> resolve_named_input(std::string name, proto::StageInput& input) {
    LOCKSTEP_RETURN_IF_ERROR(check_limit("the length of a dataset name", name.size(), kMaximumNameSizeBytes));
    const DatasetView* dataset = catalog_.find_dataset(name);
    if (dataset == nullptr)
      return make_error(ErrorCode::kNotFound, "no dataset or stream is named \"{}\"", name);
    if (!dataset->is_stream) {
      proto::JobRecord::SavedInput& saved_input = *record_.add_saved_inputs();
      saved_input.set_name(name);
      saved_input.set_dataset_id(dataset->dataset_id);
      saved_input.set_fingerprint(compute_fingerprint(dataset->manifest));
      *input.mutable_uploaded() = dataset->manifest;
      return validate_upload(input.uploaded());
    }
    input.set_stream_name(name);
    if (stream_names_.insert(name).second) {
      proto::JobRecord::Stream& stream = *record_.add_streams();
      stream.set_name(name);
      stream.set_dataset_id(dataset->dataset_id);
    }
    return PartitionCount{.stream_name = std::move(name)};
  }

  proto::JobRecord& record_;
  proto::JobSpec& spec_;
  const Scheduler& scheduler_;
  const StorageCatalog& catalog_;
  std::vector<PartitionCount> output_partition_counts_;  // Of the stages validated so far.
  std::set<std::string> saved_names_;
  std::set<std::string> stream_names_;
};

}  // namespace

Result<proto::JobRecord> validate_job(const proto::SubmitJob& submission, const Scheduler& scheduler,
                                      const StorageCatalog& catalog) {
  LOCKSTEP_RETURN_IF_ERROR(check_limit("the size in bytes of the job definition",
                                       submission.spec().ByteSizeLong(), kMaximumSpecSizeBytes));
  LOCKSTEP_RETURN_IF_ERROR(
      check_limit("the length of submission_key", submission.submission_key().size(), kMaximumNameSizeBytes));
  proto::JobRecord record;
  record.set_submission_key(submission.submission_key());
  *record.mutable_spec() = submission.spec();
  LOCKSTEP_RETURN_IF_ERROR(JobValidator(record, scheduler, catalog).validate());
  return record;
}

}  // namespace lockstep::coordinator
