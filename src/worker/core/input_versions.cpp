#include "worker/core/input_versions.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace lockstep {
namespace {

uint64_t extend_digest(uint64_t digest, std::initializer_list<uint64_t> values) {
  return XXH3_64bits_withSeed(values.begin(), values.size() * sizeof(uint64_t), digest);
}

uint64_t extend_digest(uint64_t digest, const proto::Manifest& manifest) {
  digest = extend_digest(digest, {manifest.partition_count(), static_cast<uint64_t>(manifest.parts_size())});
  for (const proto::Part& part : manifest.parts()) {
    const auto [writer_id, unique_id] = get_block_identity(part);
    digest = extend_digest(digest,
                           {writer_id, unique_id, part.block().size_bytes(), part.duplicate_record_count()});
  }
  return digest;
}

}  // namespace

InputVersions::InputVersions(uint64_t attempt_id, const proto::GangData& data, const BatchLog& batches,
                             InputHistory& history)
    : batches_(batches),
      data_(data),
      seen_batch_counts_(data.inputs_size()),
      history_(std::exchange(history, {})),
      stored_history_(history) {
  // The blocks of a checkpoint's state carry the ID of the attempt that saved it.
  const uint64_t saving_attempt_id =
      data.checkpoint().parts().empty() ? 0 : get_block_identity(data.checkpoint().parts(0)).first;
  if (!history_.attempt_ids.contains(saving_attempt_id)) history_.inputs.clear();
  history_.attempt_ids = {attempt_id, saving_attempt_id};
  history_.inputs.resize(data.consumed_prefixes_size());
  for (int index = 0; InputHistory::Prefixes & input : history_.inputs) {
    const uint64_t consumed_count = data.consumed_prefixes(index++).batch_count();
    if (consumed_count >= input.first_batch_count &&
        consumed_count - input.first_batch_count < input.digests.size()) {
      input.digests.resize(consumed_count - input.first_batch_count + 1);  // Later batches may differ now.
    } else {
      input = {consumed_count,
               {consumed_count == 0 ? 0 : extend_digest(0, {saving_attempt_id, consumed_count})}};
    }
  }
}

void InputVersions::extend_history() {
  for (uint32_t input_index = 0; input_index < history_.inputs.size(); ++input_index) {
    auto& [first_batch_count, digests] = history_.inputs[input_index];
    while (const proto::Manifest* batch =
               batches_.find_batch(input_index, first_batch_count + digests.size() - 1))
      digests.push_back(extend_digest(digests.back(), *batch));
  }
}

void InputVersions::record_batch(uint32_t input_index, uint64_t batch_index) {
  seen_batch_counts_[input_index] = std::max(seen_batch_counts_[input_index], batch_index + 1);
}

std::optional<InputVersion> InputVersions::find_version(const std::vector<uint64_t>& batch_counts) {
  if (!complete_digest_) {
    complete_digest_ = 0;
    for (const proto::Manifest& input : data_.inputs())
      complete_digest_ = extend_digest(*complete_digest_, input);
  }
  extend_history();
  InputVersion version{batch_counts, *complete_digest_};
  for (uint32_t input_index = 0; input_index < batch_counts.size(); ++input_index) {
    const uint64_t batch_count = batch_counts[input_index];
    if (batch_count == 0) continue;
    const auto& [first_batch_count, digests] = history_.inputs[input_index];
    if (batch_count < first_batch_count || batch_count - first_batch_count >= digests.size())
      return std::nullopt;
    version.digest = extend_digest(version.digest, {digests[batch_count - first_batch_count]});
  }
  return version;
}

}  // namespace lockstep
