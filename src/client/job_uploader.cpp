#include "client/job_uploader.h"

#include <openssl/sha.h>

#include "common/checksum.h"
#include "common/file.h"
#include "common/record_format.h"

namespace lockstep {
namespace {

constexpr size_t kMaximumExecutableSizeBytes = size_t{1} << 30;
constexpr size_t kDatasetBlockSizeBytes = size_t{32} << 20;
constexpr size_t kMaximumCachedFileCount = 32;
/// The next job can reuse a program file for this long, and for as long as an active job retains it.
constexpr Duration kFileReuseDuration = std::chrono::seconds(20);

std::string compute_sha256(std::string_view content) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(content.data()), content.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

proto::EdgeKind get_edge_kind(const Job& job, const Input& input) {
  if (input.is_broadcast) return proto::EDGE_KIND_BROADCAST;
  // The coordinator rejects a stage index that is out of range.
  const auto* producer = std::get_if<StageIndex>(&input.source);
  const bool is_shuffle = producer != nullptr && producer->value < job.stages.size() &&
                          job.stages[producer->value].output_partition_count > 0;
  return is_shuffle ? proto::EDGE_KIND_SHUFFLE : proto::EDGE_KIND_NARROW;
}

std::vector<proto::BlockRef> list_uploaded_blocks(const proto::JobSpec& spec) {
  std::vector<proto::BlockRef> blocks;
  for (const proto::Program& program : spec.programs()) {
    for (const proto::ProgramFile& file : program.files()) blocks.push_back(file.block());
  }
  for (const proto::Stage& stage : spec.stages()) {
    for (const proto::StageInput& input : stage.inputs()) {
      for (const proto::Part& part : input.uploaded().parts()) blocks.push_back(part.block());
    }
  }
  return blocks;
}

/// Appends `record` to `content`, and to the last section of `part` or a new one.
void append_to_part(proto::Part& part, std::string& content, uint64_t partition_index, ByteSpan record) {
  if (part.section_keys().empty() || *part.section_keys().rbegin() != partition_index) {
    part.add_section_keys(partition_index);
    part.add_section_sizes_bytes(0);
    part.add_section_record_counts(0);
    part.add_section_crc32cs(0);
  }
  const size_t offset = content.size();
  append_record(content, record);
  *part.mutable_section_sizes_bytes()->rbegin() += content.size() - offset;
  *part.mutable_section_record_counts()->rbegin() += 1;
  uint32_t& crc32c = *part.mutable_section_crc32cs()->rbegin();
  crc32c = compute_crc32c(to_bytes(content).subspan(offset), crc32c);
}

}  // namespace

Result<UploadedJob> JobUploader::upload_job(const Job& job) {
  UploadedJob uploaded;
  uploaded.spec.set_name(job.name);
  uploaded.spec.set_priority(job.priority);
  uploaded.spec.mutable_required_labels()->Add(job.required_labels.begin(), job.required_labels.end());
  uploaded.spec.set_queue_timeout_seconds(to_seconds(job.queue_timeout));
  std::vector<const Program*> programs;
  for (const Stage& stage : job.stages) {
    const size_t program_index = std::find_if(programs.begin(), programs.end(),
                                              [&](const Program* other) { return *other == stage.program; }) -
                                 programs.begin();
    if (program_index == programs.size()) {
      programs.push_back(&stage.program);
      LOCKSTEP_RETURN_IF_ERROR(add_program(job, stage.program, uploaded));
    }
    LOCKSTEP_RETURN_IF_ERROR(add_stage(job, stage, program_index, uploaded));
  }
  LOCKSTEP_RETURN_IF_ERROR(storage_.confirm_uploads(list_uploaded_blocks(uploaded.spec)));
  return uploaded;
}

Status JobUploader::add_stage(const Job& job, const Stage& stage, uint32_t program_index,
                              UploadedJob& uploaded) {
  proto::Stage& message = *uploaded.spec.add_stages();
  message.set_name(stage.name.empty() ? stage.function : stage.name);
  message.set_kind(static_cast<proto::StageKind>(stage.kind));
  message.set_program_index(program_index);
  message.set_function(stage.function);
  message.set_parameters(stage.parameters);
  message.set_process_count(stage.process_count);
  message.set_output_partition_count(stage.output_partition_count);
  message.set_is_output(stage.is_output || !stage.saved_name.empty());
  message.set_saved_name(stage.saved_name);
  message.set_permits_repartitioning(stage.permits_repartitioning);
  message.set_max_user_failures(stage.max_user_failures);
  message.set_max_infrastructure_failures(stage.max_infrastructure_failures);
  message.set_max_attempts(stage.max_attempts);
  message.set_reserves_slots(stage.reserves_slots);
  message.set_defers_reservation(stage.defers_reservation);
  message.set_defers_slots(stage.defers_slots);
  message.set_producer_slot_count(stage.producer_slot_count);
  if (stage.rank_resources.core_count == 0)
    return make_error(ErrorCode::kInvalidArgument, "rank_resources.core_count must be at least 1");
  if (stage.rank_resources != RankResources()) {
    proto::Resources& resources = *message.mutable_rank_resources();
    resources.set_core_count(stage.rank_resources.core_count);
    resources.set_gpu_count(stage.rank_resources.gpu_count);
    resources.set_memory_bytes(stage.rank_resources.memory_bytes);
  }
  message.set_minimum_rank_count(stage.minimum_rank_count);
  message.set_minimum_initial_rank_count(stage.minimum_initial_rank_count);
  message.set_replaces_stragglers(stage.replaces_stragglers);
  message.set_collective_timeout_seconds(to_seconds(stage.collective_timeout));
  if (const std::optional<StatefulService>& service = stage.stateful_service) {
    proto::StatefulService& service_message = *message.mutable_stateful_service();
    service_message.set_state_name(service->state_name);
    service_message.mutable_required_labels()->Assign(service->required_labels.begin(),
                                                      service->required_labels.end());
    service_message.set_shutdown_timeout_seconds(to_seconds(service->shutdown_timeout));
    service_message.set_guards_cancellation(service->guards_cancellation);
  }
  for (const Input& input : stage.inputs) {
    proto::StageInput& input_message = *message.add_inputs();
    input_message.set_edge(get_edge_kind(job, input));
    input_message.set_is_batched(input.is_batched);
    if (const auto* producer = std::get_if<StageIndex>(&input.source)) {
      input_message.set_stage_index(producer->value);
    } else if (const auto* dataset = std::get_if<SavedDataset>(&input.source)) {
      input_message.set_dataset_name(dataset->name);
    } else if (const auto* stream = std::get_if<StreamSource>(&input.source)) {
      input_message.set_stream_name(stream->name);
    } else {
      LOCKSTEP_ASSIGN_OR_RETURN(*input_message.mutable_uploaded(),
                                upload_dataset(job, std::get<UploadedDataset>(input.source), uploaded));
    }
  }
  return {};
}

Status JobUploader::add_program(const Job& job, const Program& program, UploadedJob& uploaded) {
  proto::Program& message = *uploaded.spec.add_programs();
  if (!program.executable.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string content,
                              read_file(program.executable, kMaximumExecutableSizeBytes));
    const std::string name = program.executable == Program().executable
                                 ? program_invocation_short_name
                                 : program.executable.filename().native();
    proto::ProgramFile& file = *message.add_files();
    LOCKSTEP_ASSIGN_OR_RETURN(file, upload_file(job, name, content, uploaded));
    file.set_is_executable(true);
    message.add_arguments(name);
  }
  for (const auto& [name, content] : program.files) {
    LOCKSTEP_ASSIGN_OR_RETURN(*message.add_files(), upload_file(job, name, content, uploaded));
  }
  for (const std::string& argument : program.arguments) message.add_arguments(argument);
  for (const auto& [name, value] : program.environment) message.add_environment(name + "=" + value);
  message.set_working_directory(program.working_directory.native());
  message.set_uses_runtime(program.uses_runtime);
  return {};
}

Result<proto::ProgramFile> JobUploader::upload_file(const Job& job, const std::string& name,
                                                    std::string_view content, UploadedJob& uploaded) {
  proto::ProgramFile file;
  file.set_name(name);
  file.set_sha256(compute_sha256(content));
  LOCKSTEP_ASSIGN_OR_RETURN(std::optional<UploadedBlock> upload, find_cached_file(job, file.sha256()));
  if (!upload) {
    LOCKSTEP_ASSIGN_OR_RETURN(upload, storage_.upload_block(to_bytes(content), job.required_labels));
    const std::lock_guard lock(mutex_);
    cached_files_.push_front({file.sha256(), job.required_labels, upload->block});
    if (cached_files_.size() > kMaximumCachedFileCount) cached_files_.pop_back();
  }
  *file.mutable_block() = upload->block;
  uploaded.leases.push_back(upload->lease);
  storage_.extend_lease(*upload, kFileReuseDuration);
  return file;
}

Result<std::optional<UploadedBlock>> JobUploader::find_cached_file(const Job& job,
                                                                   const std::string& sha256) {
  std::unique_lock lock(mutex_);
  const auto entry = std::find_if(cached_files_.begin(), cached_files_.end(), [&](const CachedFile& file) {
    return file.sha256 == sha256 && file.required_labels == job.required_labels;
  });
  if (entry == cached_files_.end()) return std::nullopt;
  cached_files_.splice(cached_files_.begin(), cached_files_, entry);
  const proto::BlockRef block = entry->block;
  lock.unlock();
  return storage_.reuse_block(block);
}

Result<proto::Manifest> JobUploader::upload_dataset(const Job& job, const UploadedDataset& dataset,
                                                    UploadedJob& uploaded) {
  proto::Manifest manifest;
  manifest.set_partition_count(dataset.partitions.size());
  proto::Part part;
  std::string content;
  const auto upload_part = [&]() -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const UploadedBlock upload,
                              storage_.upload_block(to_bytes(content), job.required_labels));
    uploaded.leases.push_back(upload.lease);
    *part.mutable_block() = upload.block;
    *manifest.add_parts() = std::exchange(part, {});
    content.clear();
    return {};
  };
  for (size_t partition_index = 0; partition_index < dataset.partitions.size(); ++partition_index) {
    for (const std::string& record : dataset.partitions[partition_index]) {
      LOCKSTEP_RETURN_IF_ERROR(check_record_size(record.size()));
      append_to_part(part, content, partition_index, to_bytes(record));
      if (content.size() >= kDatasetBlockSizeBytes) LOCKSTEP_RETURN_IF_ERROR(upload_part());
    }
  }
  if (!content.empty()) LOCKSTEP_RETURN_IF_ERROR(upload_part());
  return manifest;
}

}  // namespace lockstep
