#include "coordinator/core/records/manifests.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "storage/format/section_table.h"

namespace lockstep::coordinator {
namespace {

Status validate_part(const proto::Part& part) {
  const int section_count = part.section_keys_size();
  if (part.section_sizes_bytes_size() != section_count ||
      part.section_record_counts_size() != section_count || part.section_crc32cs_size() != section_count) {
    return make_error(ErrorCode::kInvalidArgument, "a manifest part has section arrays of unequal length");
  }
  const auto& sizes = part.section_sizes_bytes();
  const uint64_t size_bytes = std::accumulate(sizes.begin(), sizes.end(), uint64_t{0});
  if (size_bytes == part.block().size_bytes()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a manifest part has sections of {} bytes in a block of {} bytes", size_bytes,
                    part.block().size_bytes());
}

Status validate_key(uint64_t key, uint64_t first_key, uint64_t end_key) {
  if (key >= first_key && key < end_key) return {};
  return make_error(ErrorCode::kInvalidArgument, "partition index {} is outside the range [{}, {})", key,
                    first_key, end_key);
}

Status validate_dataset_part(const proto::Part& part, uint64_t first_key, uint64_t end_key) {
  for (const uint64_t key : part.section_keys())
    LOCKSTEP_RETURN_IF_ERROR(validate_key(key, first_key, end_key));
  return validate_part(part);
}

}  // namespace

Status validate_dataset_manifest(const proto::Manifest& manifest, uint64_t first_key, uint64_t end_key) {
  for (const proto::Part& part : manifest.parts()) {
    LOCKSTEP_RETURN_IF_ERROR(validate_dataset_part(part, first_key, end_key));
  }
  return {};
}

Status validate_unreplicated_shuffle_manifest(const proto::Manifest& manifest, uint32_t partition_count) {
  for (const proto::Part& part : manifest.parts()) {
    if (part.has_section_table()) {
      LOCKSTEP_RETURN_IF_ERROR(validate_key(part.section_table().maximum_key(), 0, partition_count));
      LOCKSTEP_RETURN_IF_ERROR(storage::validate_section_table(part));
    } else {
      LOCKSTEP_RETURN_IF_ERROR(validate_dataset_part(part, 0, partition_count));
    }
  }
  return {};
}

Status validate_checkpoint_manifest(const proto::Manifest& manifest, uint64_t expected_key_count,
                                    uint32_t partition_count) {
  std::vector<uint64_t> keys;
  for (const proto::Part& part : manifest.parts()) {
    if (part.role() != proto::Part::ROLE_CONTENT) {
      LOCKSTEP_RETURN_IF_ERROR(validate_dataset_part(part, 0, partition_count));
      continue;
    }
    LOCKSTEP_RETURN_IF_ERROR(validate_part(part));
    keys.insert(keys.end(), part.section_keys().begin(), part.section_keys().end());
  }
  std::sort(keys.begin(), keys.end());
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  if (keys.size() == expected_key_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the checkpoint has {} distinct keys, but expected_key_count is {}", keys.size(),
                    expected_key_count);
}

proto::Manifest make_commit_manifest(const proto::Manifest& previous_checkpoint,
                                     const proto::CommitGang& commit) {
  const bool is_first_of_attempt = commit.sequence_number() == 1;
  proto::Manifest manifest;
  for (const proto::Part& part : previous_checkpoint.parts()) {
    // Only the attempt that wrote a tail writes it again.
    const bool is_kept = is_first_of_attempt
                             ? commit.has_restored_output() && part.role() != proto::Part::ROLE_CONTENT
                             : part.role() == proto::Part::ROLE_OUTPUT;
    if (is_kept) (*manifest.add_parts() = part).set_role(proto::Part::ROLE_OUTPUT);
  }
  manifest.MergeFrom(commit.manifest());
  if (commit.is_output()) {
    for (proto::Part& part : *manifest.mutable_parts()) part.clear_role();
  }
  return manifest;
}

proto::Manifest select_checkpoint_state(const proto::Manifest& checkpoint) {
  proto::Manifest state;
  for (const proto::Part& part : checkpoint.parts()) {
    if (part.role() == proto::Part::ROLE_CONTENT) *state.add_parts() = part;
  }
  return state;
}

void clear_locations(proto::Manifest& manifest) {
  manifest.clear_workers();
  for (proto::Part& part : *manifest.mutable_parts()) part.mutable_block()->clear_worker_ids();
}

}  // namespace lockstep::coordinator
