#include "worker/server/input_versions.h"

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

InputVersions::InputVersions(const proto::GangData& data, const BatchLog& batches)
    : batches_(batches),
      data_(data),
      seen_batch_counts_(data.inputs_size()),
      prefix_digests_(data.inputs_size(), {0}) {}

void InputVersions::record_batch(uint32_t input_index, uint64_t batch_index) {
  seen_batch_counts_[input_index] = std::max(seen_batch_counts_[input_index], batch_index + 1);
}

std::optional<InputVersion> InputVersions::find_version(const std::vector<uint64_t>& batch_counts) {
  if (!complete_digest_) {
    complete_digest_ = 0;
    for (const proto::Manifest& input : data_.inputs())
      complete_digest_ = extend_digest(*complete_digest_, input);
  }
  InputVersion version{batch_counts, *complete_digest_};
  for (uint32_t input_index = 0; input_index < batch_counts.size(); ++input_index) {
    std::vector<uint64_t>& digests = prefix_digests_[input_index];
    while (digests.size() <= batch_counts[input_index]) {
      const proto::Manifest* batch = batches_.find_batch(input_index, digests.size() - 1);
      if (batch == nullptr) return std::nullopt;
      digests.push_back(extend_digest(digests.back(), *batch));
    }
    version.digest = extend_digest(version.digest, {digests[batch_counts[input_index]]});
  }
  return version;
}

}  // namespace lockstep
