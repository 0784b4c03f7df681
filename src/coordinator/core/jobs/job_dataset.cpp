#include "coordinator/core/jobs/job_dataset.h"

#include <limits>

namespace lockstep::coordinator {
namespace {

// Stands for the sections of other partitions, which only determine offsets.
constexpr uint64_t kFillerSectionKey = std::numeric_limits<uint64_t>::max();
/// About 700 blocks.
constexpr size_t kManifestPageSizeBytes = size_t{32} << 10;

void add_filler_section(proto::Part& part, uint64_t size_bytes) {
  if (size_bytes == 0) return;
  part.add_section_keys(kFillerSectionKey);
  part.add_section_sizes_bytes(size_bytes);
  part.add_section_record_counts(0);
  part.add_section_crc32cs(0);
}

void copy_section(const proto::Part& source, int section_index, proto::Part& destination) {
  destination.add_section_keys(source.section_keys(section_index));
  destination.add_section_sizes_bytes(source.section_sizes_bytes(section_index));
  destination.add_section_record_counts(source.section_record_counts(section_index));
  destination.add_section_crc32cs(source.section_crc32cs(section_index));
}

bool has_section_table(const RetainedManifest* data) {
  return data != nullptr &&
         std::ranges::any_of(data->get_manifest().parts(), &proto::Part::has_section_table);
}

}  // namespace

JobDataset::JobDataset(CoreContext& context, JobId job_id, std::string description,
                       std::optional<uint32_t> partition_count, ReplicationPolicy policy)
    : context_(context),
      job_id_(job_id),
      description_(std::move(description)),
      partition_count_(partition_count),
      policy_(std::move(policy)) {}

JobDataset::~JobDataset() {
  *observer_ = nullptr;
  if (data_fragment_count_ <= kStepItemCount) return;
  context_.backlog.add_work([observer = observer_, fragments = std::make_shared<std::vector<Fragment>>(
                                                       std::move(fragments_))](size_t& item_budget) {
    for (; item_budget > 0 && !fragments->empty(); --item_budget) fragments->pop_back();
    return fragments->empty();
  });
}

void JobDataset::set_fragment_count(uint32_t fragment_count, bool is_final) {
  LOCKSTEP_CHECK(!is_fragment_count_final_ && fragment_count >= fragments_.size());
  fragments_.resize(fragment_count);
  is_fragment_count_final_ = is_final;
}

std::unique_ptr<RetainedManifest> JobDataset::set_fragment(uint32_t index, proto::Manifest manifest) {
  set_fingerprint(index, compute_fingerprint(manifest));
  const auto on_readability_changed = [observer = observer_.get(), index](bool is_readable) {
    JobDataset* dataset = *observer;
    if (dataset == nullptr) return;
    dataset->set_readable(index, is_readable);
    dataset->context_.jobs_to_plan.insert(dataset->job_id_);
  };
  auto data =
      std::make_unique<RetainedManifest>(context_, std::move(manifest), policy_, on_readability_changed);
  data->observe_durability([observer = observer_.get(), index](bool is_durable) {
    if (JobDataset* dataset = *observer) dataset->fragments_[index].is_durable = is_durable;
  });
  return exchange_data(index, std::move(data));
}

void JobDataset::reset_fragment(uint32_t index, std::optional<Fingerprint> fingerprint) {
  set_fingerprint(index, fingerprint);
  exchange_data(index, nullptr);
}

void JobDataset::set_fingerprint(uint32_t index, std::optional<Fingerprint> fingerprint) {
  if (const auto previous = std::exchange(fragments_[index].fingerprint, fingerprint)) {
    --fingerprint_count_;
    fingerprint_sum_ -= combine_fingerprints(index, *previous);
  }
  if (fingerprint) {
    ++fingerprint_count_;
    fingerprint_sum_ += combine_fingerprints(index, *fingerprint);
  }
}

std::unique_ptr<RetainedManifest> JobDataset::exchange_data(uint32_t index,
                                                            std::unique_ptr<RetainedManifest> data) {
  sections_by_partition_.clear();
  data_fragment_count_ += data != nullptr;
  if (data) manifest_size_bytes_ += data->get_manifest().ByteSizeLong();
  indexed_fragment_count_ += has_section_table(data.get());
  std::swap(fragments_[index].data, data);
  data_fragment_count_ -= data != nullptr;
  indexed_fragment_count_ -= has_section_table(data.get());
  if (data) manifest_size_bytes_ -= data->get_manifest().ByteSizeLong();
  set_readable(index, fragments_[index].data && fragments_[index].data->is_readable());
  return data;
}

void JobDataset::set_readable(uint32_t index, bool is_readable) {
  readable_fragment_count_ -= std::exchange(fragments_[index].is_readable, is_readable);
  readable_fragment_count_ += is_readable;
  ++change_count_;
}

bool JobDataset::is_fragment_readable(uint32_t index) const {
  return index < fragments_.size() && fragments_[index].is_readable;
}

std::optional<Fingerprint> JobDataset::get_fragment_fingerprint(uint32_t index) const {
  return index < fragments_.size() ? fragments_[index].fingerprint : std::nullopt;
}

std::pair<uint32_t, uint32_t> JobDataset::get_fragment_range(PartitionSelection selection) const {
  const uint32_t count = get_fragment_count();
  if (selection && is_narrow()) return {std::min(*selection, count), std::min(*selection + 1, count)};
  return {0, count};
}

bool JobDataset::is_readable(PartitionSelection selection) const {
  if (selection && is_narrow()) return is_fragment_readable(*selection);
  return is_fragment_count_final_ && readable_fragment_count_ == fragments_.size();
}

std::optional<Fingerprint> JobDataset::get_fingerprint(PartitionSelection selection) const {
  if (selection && is_narrow()) return get_fragment_fingerprint(*selection);
  if (!is_fragment_count_final_ || fingerprint_count_ != fragments_.size()) return std::nullopt;
  return fingerprint_sum_;
}

bool JobDataset::await_durability() {
  bool is_durable = true;
  // The copies can lack the events of the current step.
  const bool uses_copies = fragments_.size() > kStepItemCount;
  for (const Fragment& fragment : fragments_) {
    if (fragment.data != nullptr && !(uses_copies && fragment.is_durable))
      is_durable &= fragment.data->await_durability(job_id_);
  }
  return is_durable;
}

proto::Manifest JobDataset::make_manifest(PartitionSelection selection) {
  proto::Manifest manifest;
  manifest.set_partition_count(get_partition_count());
  if (selection && !is_narrow()) {
    add_partition_sections(*selection, manifest);
    return manifest;
  }
  const auto [first, end] = get_fragment_range(selection);
  for (uint32_t index = first; index < end; ++index) {
    LOCKSTEP_CHECK(fragments_[index].data != nullptr);
    manifest.mutable_parts()->MergeFrom(fragments_[index].data->get_manifest().parts());
  }
  return manifest;
}

ManifestPage JobDataset::make_manifest_page(uint32_t first_index) const {
  proto::Manifest manifest;
  manifest.set_partition_count(get_partition_count());
  uint32_t index = first_index;
  for (size_t size_bytes = 0; index < fragments_.size() && size_bytes < kManifestPageSizeBytes; ++index) {
    LOCKSTEP_CHECK(fragments_[index].data != nullptr);
    const proto::Manifest& fragment = fragments_[index].data->get_manifest();
    manifest.mutable_parts()->MergeFrom(fragment.parts());
    size_bytes += 1 + fragment.ByteSizeLong();
  }
  return {std::move(manifest), index < fragments_.size() ? index : 0};
}

void JobDataset::build_section_index() {
  sections_by_partition_.resize(*partition_count_);
  for (const Fragment& fragment : fragments_) {
    LOCKSTEP_CHECK(fragment.data != nullptr);
    for (const proto::Part& part : fragment.data->get_manifest().parts()) {
      uint64_t offset_bytes = 0;
      for (int index = 0; index < part.section_keys_size(); ++index) {
        sections_by_partition_.at(part.section_keys(index)).push_back({&part, index, offset_bytes});
        offset_bytes += part.section_sizes_bytes(index);
      }
    }
  }
}

void JobDataset::add_partition_sections(uint32_t partition_index, proto::Manifest& manifest) {
  LOCKSTEP_CHECK(!has_section_tables());
  if (sections_by_partition_.empty()) build_section_index();
  const std::vector<SectionLocation>& sections = sections_by_partition_.at(partition_index);
  for (auto section = sections.begin(); section != sections.end();) {
    const proto::Part& source = *section->part;
    proto::Part& part = *manifest.add_parts();
    *part.mutable_block() = source.block();
    uint64_t offset_bytes = 0;
    for (; section != sections.end() && section->part == &source; ++section) {
      add_filler_section(part, section->offset_bytes - offset_bytes);
      copy_section(source, section->section_index, part);
      offset_bytes = section->offset_bytes + source.section_sizes_bytes(section->section_index);
    }
    add_filler_section(part, source.block().size_bytes() - offset_bytes);
  }
}

void JobDataset::clear_requests() {
  first_requested_index_ = UINT32_MAX;
  for (Fragment& fragment : fragments_) fragment.is_requested = false;
}

void JobDataset::request_partitions(PartitionSelection selection) {
  if (!selection || !is_narrow()) {
    request_fragments_from(0);
  } else if (*selection < fragments_.size()) {
    fragments_[*selection].is_requested = true;
  }
}

std::string JobDataset::describe_unreadable_request() const {
  for (uint32_t index = 0; index < fragments_.size(); ++index) {
    const RetainedManifest* data = get_fragment_data(index);
    if (data == nullptr || is_fragment_readable(index) || !is_fragment_requested(index)) continue;
    return fmt::format("{} is unreadable: {}", description_, data->describe_unreadable_block());
  }
  return {};
}

}  // namespace lockstep::coordinator
