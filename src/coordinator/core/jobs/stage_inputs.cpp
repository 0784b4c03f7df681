#include "coordinator/core/jobs/stage_inputs.h"

namespace lockstep::coordinator {

const JobDataset* StageInputs::find_unreadable_dataset(PartitionSelection reader) const {
  for (const StageInput& input : edges) {
    if (!input.is_batched && !input.dataset->is_readable(input.select_partitions(reader)))
      return input.dataset;
  }
  return program->is_readable(kAllPartitions) ? nullptr : program;
}

std::optional<Fingerprint> StageInputs::compute_fingerprint(PartitionSelection reader) const {
  Fingerprint combined = 0;
  for (const StageInput& input : edges) {
    if (input.is_batched) continue;
    const auto fingerprint = input.dataset->get_fingerprint(input.select_partitions(reader));
    if (!fingerprint) return std::nullopt;
    combined = combine_fingerprints(combined, *fingerprint);
  }
  return combined;
}

void StageInputs::request_partitions(PartitionSelection reader) const {
  for (const StageInput& input : edges) {
    if (!input.is_batched) input.dataset->request_partitions(input.select_partitions(reader));
  }
  program->request_partitions(kAllPartitions);
}

void StageInputs::add_manifests(PartitionSelection reader, const StorageCatalog& catalog,
                                google::protobuf::RepeatedPtrField<proto::Manifest>& manifests) const {
  for (const StageInput& input : edges) {
    proto::Manifest& manifest = *manifests.Add();
    if (input.is_batched || input.dataset->has_section_tables()) continue;
    manifest = input.dataset->make_manifest(input.select_partitions(reader));
    catalog.fill_locations(manifest);
  }
}

void StageInputs::add_shared_manifests(const StorageCatalog& catalog,
                                       google::protobuf::RepeatedPtrField<proto::Manifest>& manifests) const {
  for (const StageInput& input : edges) {
    proto::Manifest& manifest = *manifests.Add();
    if (!input.dataset->has_section_tables()) continue;
    manifest = input.dataset->make_manifest(kAllPartitions);
    catalog.fill_locations(manifest);
  }
}

uint64_t StageInputs::get_shared_version() const {
  uint64_t version = 0;
  for (const StageInput& input : edges) {
    if (input.dataset->has_section_tables())
      version = combine_fingerprints(version, input.dataset->get_change_count());
  }
  return version;
}

size_t StageInputs::get_shared_size_bytes() const {
  size_t size_bytes = 0;
  for (const StageInput& input : edges) {
    if (input.dataset->has_section_tables()) size_bytes += input.dataset->get_manifest_size_bytes();
  }
  return size_bytes;
}

}  // namespace lockstep::coordinator
