#include "coordinator/core/jobs/job_sources.h"

namespace lockstep::coordinator {

JobSources::JobSources(CoreContext& context, const proto::JobRecord& record)
    : context_(context), record_(record) {
  for (const proto::Program& program : record.spec().programs()) {
    programs_.push_back(&add_manifest("the job's program", make_program_manifest(program)));
  }
  for (const proto::JobRecord::Stream& stream : record.streams()) {
    // The stream itself maintains the replicas of its segments.
    streams_[stream.name()] =
        &datasets_.emplace_back(context, JobId{record.job_id()}, fmt::format("stream \"{}\"", stream.name()),
                                std::nullopt, ReplicationPolicy());
  }
}

JobDataset& JobSources::add_manifest(std::string description, const proto::Manifest& manifest) {
  ReplicationPolicy policy{context_.options.replication_factor};
  // A saved dataset has its own labels.
  const auto& saved_inputs = record_.saved_inputs();
  if (std::ranges::count(saved_inputs, compute_fingerprint(manifest),
                         &proto::JobRecord::SavedInput::fingerprint) == 0)
    policy.required_labels.assign(record_.spec().required_labels().begin(),
                                  record_.spec().required_labels().end());
  JobDataset& dataset = datasets_.emplace_back(context_, JobId{record_.job_id()}, std::move(description),
                                               manifest.partition_count(), std::move(policy));
  dataset.set_fragment_count(1, /*is_final=*/true);
  dataset.set_fragment(0, manifest);
  return dataset;
}

Result<bool> JobSources::update_streams() {
  bool needs_plan = false;
  const std::string previous_wait_reason = std::exchange(stream_wait_reason_, {});
  for (const proto::JobRecord::Stream& stream : record_.streams()) {
    JobDataset& dataset = get_stream(stream.name());
    const DatasetView* view = context_.catalog->find_dataset(stream.name());
    // A generation is at least the ID of each earlier job, and a pinned stream is never compacted.
    if (view != nullptr && record_.job_id() <= view->adoption_generation) {
      return make_error(
          ErrorCode::kDataLoss,
          "the job was restored from earlier metadata, but had ended before its input {} was compacted",
          dataset.get_description());
    }
    if (dataset.is_fragment_count_final()) continue;
    if (view == nullptr || view->dataset_id != stream.dataset_id()) {
      return make_error(ErrorCode::kNotFound, "input {} was deleted", dataset.get_description());
    }
    LOCKSTEP_RETURN_IF_ERROR(
        context_.catalog->check_dataset_readable({record_.user(), !record_.needs_sharing()}, stream.name()));
    LOCKSTEP_RETURN_IF_ERROR(view->error.with_context(dataset.get_description()));
    const uint64_t generation = context_.rollback_detector.get_generation();
    if (view->verified_generation != generation && record_.job_id() > generation) {
      stream_wait_reason_ = fmt::format(
          "{} was restored from earlier metadata, and has blocks without an intact replica on a connected "
          "worker",
          dataset.get_description());
      continue;
    }
    const uint32_t first_new_index = dataset.get_fragment_count();
    dataset.set_fragment_count(view->manifest.parts_size(), view->is_sealed);
    for (uint32_t index = first_new_index; index < dataset.get_fragment_count(); ++index) {
      proto::Manifest segment;
      *segment.add_parts() = view->manifest.parts(static_cast<int>(index));
      dataset.set_fragment(index, std::move(segment));
      needs_plan |= !dataset.is_fragment_readable(index);
    }
    needs_plan |= view->is_sealed;
    if (stream_wait_reason_.empty()) stream_wait_reason_ = view->wait_reason;
  }
  return needs_plan || stream_wait_reason_ != previous_wait_reason;
}

std::string JobSources::describe_lost_data() const {
  for (const JobDataset& dataset : datasets_) {
    if (std::string description = dataset.describe_unreadable_request(); !description.empty())
      return description;
  }
  return stream_wait_reason_;
}

void JobSources::clear_requests() {
  for (JobDataset& dataset : datasets_) dataset.clear_requests();
}

proto::Manifest make_program_manifest(const proto::Program& program) {
  proto::Manifest manifest;
  for (const proto::ProgramFile& file : program.files())
    *manifest.add_parts()->mutable_block() = file.block();
  return manifest;
}

proto::JobRecord copy_without_locations(proto::JobRecord record) {
  for (proto::Program& program : *record.mutable_spec()->mutable_programs()) {
    for (proto::ProgramFile& file : *program.mutable_files()) file.mutable_block()->clear_worker_ids();
  }
  for (proto::Stage& stage : *record.mutable_spec()->mutable_stages()) {
    for (proto::StageInput& input : *stage.mutable_inputs()) {
      if (input.has_uploaded()) clear_locations(*input.mutable_uploaded());
    }
  }
  return record;
}

}  // namespace lockstep::coordinator
