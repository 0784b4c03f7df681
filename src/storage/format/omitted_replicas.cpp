#include "storage/format/omitted_replicas.h"

#include "proto/storage_records.pb.h"
#include "storage/format/checksummed_message.h"

namespace lockstep::storage {
namespace {

constexpr int kInventoryPageReplicaCount = 2000;
constexpr uint32_t kFileFormatVersion = 1;

OmittedReplicas::Reports make_inventory_pages(const std::vector<wire::Replica>& replicas,
                                              const wire::Inventory& identity) {
  OmittedReplicas::Reports pages(1);
  for (const wire::Replica& replica : replicas) {
    if (pages.back().inventory().replicas_size() == kInventoryPageReplicaCount) {
      pages.back().mutable_inventory()->set_has_more(true);
      pages.emplace_back();
    }
    *pages.back().mutable_inventory()->add_replicas() = replica;
  }
  pages.back().mutable_inventory()->MergeFrom(identity);
  return pages;
}

}  // namespace

OmittedReplicas OmittedReplicas::parse_file(std::string_view content) {
  OmittedReplicas omitted;
  const std::optional<wire::OmissionFile> file = decode_checksummed<wire::OmissionFile>(content);
  if (!file || file->format_version() != kFileFormatVersion ||
      file->writer_ids_size() != file->unique_ids_size())
    return omitted;
  omitted.position_ = file->position();
  for (int index = 0; index < file->writer_ids_size(); ++index)
    omitted.keys_.insert(omitted.keys_.end(), {file->writer_ids(index), file->unique_ids(index)});
  omitted.nondurable_keys_ = omitted.keys_;
  return omitted;
}

std::optional<std::string> OmittedReplicas::take_file_content() {
  if (!std::exchange(has_changed_, false)) return std::nullopt;
  wire::OmissionFile file;
  file.set_format_version(kFileFormatVersion);
  *file.mutable_position() = position_;
  for (const BlockKey key : keys_) {
    file.add_writer_ids(key.writer_id);
    file.add_unique_ids(key.unique_id);
  }
  return encode_checksummed(file);
}

OmittedReplicas::Reports OmittedReplicas::make_inventory(const std::vector<wire::Replica>& listed_replicas,
                                                         const wire::Inventory& identity) const {
  Reports pages = make_inventory_pages(listed_replicas, identity);
  if (keys_.empty()) return pages;
  pages.back().mutable_inventory()->set_has_more(true);
  *pages.back().mutable_inventory()->mutable_omission_position() = position_;
  return pages;
}

OmittedReplicas::Reports OmittedReplicas::execute_command(const wire::OmissionCommand& command,
                                                          const wire::Inventory& identity,
                                                          const DescribeFunction& describe_replica) {
  const size_t previous_count = keys_.size();
  std::vector<wire::Replica> revealed;
  if (command.reveals_all()) {
    for (const BlockKey key : std::exchange(keys_, {})) revealed.push_back(describe_replica(key));
    nondurable_keys_.clear();
  }
  for (const proto::BlockId& id : command.revealed_ids()) {
    nondurable_keys_.erase(to_block_key(id));
    if (keys_.erase(to_block_key(id)) > 0) revealed.push_back(describe_replica(to_block_key(id)));
  }
  wire::WorkerStorageReport report;
  for (const wire::PagedReplicas& dataset : command.omitted_datasets()) {
    bool is_complete = true;
    for (const wire::Replica& expected : dataset.replicas()) {
      const BlockKey key = to_block_key(expected.id());
      const wire::Replica actual = describe_replica(key);
      const bool has_size =
          actual.state() != wire::REPLICA_STATE_ABSENT && actual.size_bytes() >= expected.size_bytes();
      is_complete &= has_size;
      keys_.insert(key);
      set_durable(key, has_size && actual.state() == wire::REPLICA_STATE_DURABLE, report);
      if (has_size && actual.state() != wire::REPLICA_STATE_DURABLE) unverified_keys_.insert(key);
    }
    if (!is_complete) report.add_incomplete_dataset_names(dataset.dataset_name());
  }
  has_changed_ |= !revealed.empty() || keys_.size() != previous_count;
  if (command.has_position()) {
    has_changed_ |= command.position().SerializeAsString() != position_.SerializeAsString();
    position_ = command.position();
  }
  Reports reports{report};
  if (command.continues_inventory()) {
    reports = make_inventory_pages(revealed, identity);
  } else {
    reports[0].mutable_replicas()->Add(revealed.begin(), revealed.end());
  }
  if (reports.back().ByteSizeLong() == 0) return {};
  reports.back().set_durable_omitted_count(count_durable_replicas());
  return reports;
}

void OmittedReplicas::set_durable(BlockKey key, bool is_durable, wire::WorkerStorageReport& report) {
  if (!contains(key)) return;
  if (is_durable) {
    nondurable_keys_.erase(key);
  } else {
    nondurable_keys_.insert(key);
  }
  report.set_durable_omitted_count(count_durable_replicas());
}

void OmittedReplicas::reset_durability(wire::WorkerStorageReport& report) {
  nondurable_keys_ = keys_;
  if (!keys_.empty()) report.set_durable_omitted_count(0);
}

std::optional<BlockKey> OmittedReplicas::take_unverified_key() {
  while (!unverified_keys_.empty()) {
    const BlockKey key = unverified_keys_.extract(unverified_keys_.begin()).value();
    if (contains(key)) return key;
  }
  return std::nullopt;
}

}  // namespace lockstep::storage
