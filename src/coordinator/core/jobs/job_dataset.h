// The data on one edge of a job's DAG: a stage's output, a stream, an upload or a program.
#pragma once

#include "coordinator/core/records/manifests.h"
#include "coordinator/core/records/retained_manifest.h"

namespace lockstep::coordinator {

/// One partition, or all of them.
using PartitionSelection = std::optional<uint32_t>;
inline constexpr PartitionSelection kAllPartitions;

/// A dataset consists of fragments, the units in which it is produced and lost: the output of one task, one
/// stream segment, or a whole gang output or upload. A change of a fragment's readability requests a new
/// plan of the job.
class JobDataset {
 public:
  /// With a `partition_count`, each fragment may hold a part of each partition. Without one, the dataset is
  /// narrow: fragment i is partition i.
  JobDataset(CoreContext& context, JobId job_id, std::string description,
             std::optional<uint32_t> partition_count, ReplicationPolicy policy);
  JobDataset(const JobDataset&) = delete;
  /// Leaves the release of many fragments to the backlog.
  ~JobDataset();

  /// Grows the dataset. `is_final` states that it will not grow again.
  void set_fragment_count(uint32_t fragment_count, bool is_final);
  /// Sets the data and the fingerprint. Returns the previous data, which a durable record may still name.
  std::unique_ptr<RetainedManifest> set_fragment(uint32_t index, proto::Manifest manifest);
  /// Discards the data, and sets what remains known about the content.
  void reset_fragment(uint32_t index, std::optional<Fingerprint> fingerprint);

  uint32_t get_fragment_count() const { return static_cast<uint32_t>(fragments_.size()); }
  bool is_fragment_count_final() const { return is_fragment_count_final_; }
  /// Returns the number of fragments whose content is known.
  uint32_t get_fingerprint_count() const { return fingerprint_count_; }
  bool is_fragment_readable(uint32_t index) const;
  std::optional<Fingerprint> get_fragment_fingerprint(uint32_t index) const;
  /// Returns nullptr if the fragment has no data.
  RetainedManifest* get_fragment_data(uint32_t index) const { return fragments_[index].data.get(); }
  /// Returns the range [first, end) of the fragments that can hold a part of `selection`.
  std::pair<uint32_t, uint32_t> get_fragment_range(PartitionSelection selection) const;

  const std::string& get_description() const { return description_; }
  const ReplicationPolicy& get_policy() const { return policy_; }
  /// Of all fragments that have data.
  size_t get_manifest_size_bytes() const { return manifest_size_bytes_; }
  /// Whether the index of some sections is in their blocks. make_manifest then selects only all partitions.
  bool has_section_tables() const { return indexed_fragment_count_ > 0; }
  /// Counts the changes of the fragments' data and readability.
  uint64_t get_change_count() const { return change_count_; }
  bool is_narrow() const { return !partition_count_; }
  uint32_t get_partition_count() const { return partition_count_.value_or(get_fragment_count()); }
  bool is_partition_count_final() const { return !is_narrow() || is_fragment_count_final_; }

  /// These two take constant time.
  bool is_readable(PartitionSelection selection) const;
  std::optional<Fingerprint> get_fingerprint(PartitionSelection selection) const;
  /// Returns whether all existing data is durable. If not, the job is planned when that may have changed.
  bool await_durability();
  /// Returns the parts of `selection` without locations. Every selected fragment must have data.
  proto::Manifest make_manifest(PartitionSelection selection);
  /// Returns the parts of a bounded number of fragments from `first_index` on.
  ManifestPage make_manifest_page(uint32_t first_index) const;

  /// During planning, consumers mark what they still have to read, and the producer then inspects the marks.
  void clear_requests();
  void request_partitions(PartitionSelection selection);
  void request_fragments_from(uint32_t index) {
    first_requested_index_ = std::min(first_requested_index_, index);
  }
  bool is_fragment_requested(uint32_t index) const {
    return index >= first_requested_index_ || fragments_[index].is_requested;
  }
  /// Describes a requested fragment whose data has no reachable replica. Empty if there is none.
  std::string describe_unreadable_request() const;

 private:
  struct Fragment {
    std::optional<Fingerprint> fingerprint;
    std::unique_ptr<RetainedManifest> data;
    bool is_requested = false;
    // These two are copies, so that a plan does not visit `data`.
    bool is_readable = false;
    bool is_durable = false;
  };
  struct SectionLocation {
    const proto::Part* part = nullptr;
    int section_index = 0;
    uint64_t offset_bytes = 0;
  };

  void set_fingerprint(uint32_t index, std::optional<Fingerprint> fingerprint);
  std::unique_ptr<RetainedManifest> exchange_data(uint32_t index, std::unique_ptr<RetainedManifest> data);
  void set_readable(uint32_t index, bool is_readable);
  void build_section_index();
  void add_partition_sections(uint32_t partition_index, proto::Manifest& manifest);

  CoreContext& context_;
  const JobId job_id_;
  const std::string description_;
  const std::optional<uint32_t> partition_count_;
  const ReplicationPolicy policy_;

  /// For the callbacks of the fragments, which can outlive this object. They then find nullptr.
  std::shared_ptr<JobDataset*> observer_ = std::make_shared<JobDataset*>(this);
  std::vector<Fragment> fragments_;
  bool is_fragment_count_final_ = false;
  uint32_t first_requested_index_ = UINT32_MAX;
  size_t readable_fragment_count_ = 0;
  size_t data_fragment_count_ = 0;
  size_t manifest_size_bytes_ = 0;
  size_t indexed_fragment_count_ = 0;
  uint64_t change_count_ = 0;
  uint32_t fingerprint_count_ = 0;
  Fingerprint fingerprint_sum_ = 0;
  std::vector<std::vector<SectionLocation>> sections_by_partition_;  ///< Empty until it is needed.
};

}  // namespace lockstep::coordinator
