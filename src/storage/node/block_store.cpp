#include "storage/node/block_store.h"

#include "common/checksum.h"
#include "common/log.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr char kOmissionFileName[] = "omitted-replicas";
/// A scrub counts a smaller replica with this size, for the cost of opening and syncing it.
constexpr uint64_t kMinimumScrubCostBytes = uint64_t{1} << 20;

/// A pooled replica has no hash of a shorter prefix, so it becomes empty instead.
void shorten_replica(BlockHeader& header, BlockPrefix prefix) {
  if ((header.content_hash || header.crc64) && prefix != header.written) {
    header = {.content_hash = 0};
  } else {
    header.written = prefix;
  }
}

}  // namespace

Result<BlockStore> BlockStore::open(Disk& disk, const BlockStoreOptions& options) {
  BlockStore store(disk, options);
  LOCKSTEP_ASSIGN_OR_RETURN(const std::set<BlockKey> keys, store.files_->load_directory());
  for (const BlockKey key : keys) {
    LOCKSTEP_RETURN_IF_ERROR(key.writer_id == kTemporaryWriterId ? disk.remove_file(get_block_file_name(key))
                                                                 : store.load_replica(key));
  }
  std::ignore = store.load_omitted_replicas();  // Without the file, the inventory has every replica.
  return store;
}

Status BlockStore::load_replica(BlockKey key) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto file, files_->open_file(key, OpenMode::kRead));
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t file_size_bytes, file->get_size_bytes());
  const Result<BlockHeader> header = read_block_header(*file, key);
  if (header.status().code() == ErrorCode::kFailedPrecondition) return header.status();
  // A replica without a header is empty. The catalog decides whether to replace or delete it.
  Entry& entry = entries_[key];
  if (header.ok()) entry.header = *header;
  if (file_size_bytes < kBlockHeaderSizeBytes + entry.header.written.size_bytes) {
    shorten_replica(entry.header, entry.header.synced);
  }
  set_charge(entry, file_size_bytes);
  return {};
}

void BlockStore::append_group(std::span<PendingAppend> appends) {
  DirtyFiles files;
  for (PendingAppend& append : appends) append.status = write_append(append.request, append.payload, files);
  commit_files(files);
  for (PendingAppend& append : appends) {
    if (append.status.ok()) append.status = files.at(to_block_key(append.request.id())).status;
  }
}

Status BlockStore::check_append(const wire::Append& request, ByteSpan payload, const BlockPrefix& written) {
  if (request.stream_writer_id() != 0 && request.incarnation() != options_.incarnation) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the worker has restarted since the segment was assigned");
  }
  if (request.stream_writer_id() != 0 && fenced_writer_ids_.contains(request.stream_writer_id())) {
    return make_error(ErrorCode::kAborted, "the stream writer is fenced");
  }
  const bool is_repeated =
      request.offset() < written.size_bytes && payload.size() <= written.size_bytes - request.offset();
  if (is_repeated) return {};
  if (request.offset() != written.size_bytes) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "an append starts at offset {}, but the replica has {} bytes", request.offset(),
                      written.size_bytes);
  }
  if (compute_crc32c(payload, written.crc32c) != request.crc32c()) {
    return make_error(ErrorCode::kDataLoss, "the append at offset {} fails its checksum", request.offset());
  }
  return reclaim_space(payload.size());
}

Status BlockStore::check_space(uint64_t size_bytes) const {
  if (options_.quota_bytes != 0 &&
      used_bytes_ + files_->get_spare_size_bytes() + size_bytes > options_.quota_bytes) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the disk is full: blocks use {} of storage_quota_bytes {}, and {} more are needed",
                      used_bytes_, options_.quota_bytes, size_bytes);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t available_bytes, disk_->get_available_bytes());
  if (available_bytes >= options_.reserved_bytes + size_bytes) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "the disk is full: {} bytes are available, {} are reserved, and {} are needed",
                    available_bytes, options_.reserved_bytes, size_bytes);
}

wire::DiskUsage BlockStore::measure_disk_usage() const {
  const auto subtract_saturating = [](uint64_t left, uint64_t right) { return left - std::min(left, right); };
  const Result<uint64_t> available_bytes = disk_->get_available_bytes();
  uint64_t free_bytes = subtract_saturating(
      available_bytes.ok() ? *available_bytes + files_->get_spare_size_bytes() : 0, options_.reserved_bytes);
  if (options_.quota_bytes != 0)
    free_bytes = std::min(free_bytes, subtract_saturating(options_.quota_bytes, used_bytes_));
  wire::DiskUsage usage;
  usage.set_used_bytes(used_bytes_);
  usage.set_free_bytes(free_bytes);
  return usage;
}

void BlockStore::report_disk_usage() {
  const wire::DiskUsage usage = measure_disk_usage();
  const auto [smaller_bytes, larger_bytes] = std::minmax({usage.free_bytes(), reported_usage_.free_bytes()});
  // Other programs change the free space of a shared file system all the time.
  if (usage.used_bytes() != reported_usage_.used_bytes() || larger_bytes - smaller_bytes > larger_bytes / 100)
    *report_.mutable_disk_usage() = reported_usage_ = usage;
}

Status BlockStore::reclaim_space(uint64_t size_bytes) {
  if (check_space(size_bytes).ok()) return {};
  files_->remove_all_spares();
  return check_space(size_bytes);
}

Result<std::unique_ptr<DiskFile>> BlockStore::create_replica(const wire::Append& request) {
  const BlockKey key = to_block_key(request.id());
  ReplicaFiles::NewFile created;
  if (request.checkpoint_size_bytes() > 0 && !entries_.contains(key)) {
    LOCKSTEP_ASSIGN_OR_RETURN(created, files_->acquire_pooled_file(key, request.checkpoint_size_bytes()));
  } else {
    LOCKSTEP_ASSIGN_OR_RETURN(created.file, files_->open_file(key, OpenMode::kCreate));
  }
  Entry& entry = entries_[key];
  set_charge(entry, 0);
  entry = {.header = {.first_sequence_number = request.first_sequence_number()},
           .is_verified = true,
           .has_durable_name = created.has_durable_name};
  if (files_->has_pooled_file(key)) entry.header.content_hash = 0;
  return std::move(created.file);
}

Status BlockStore::write_append(const wire::Append& request, ByteSpan payload, DirtyFiles& files) {
  const BlockKey key = to_block_key(request.id());
  // A writer that repeats its block after this worker has restarted replaces the unverified bytes.
  const Entry* existing = find_value(entries_, key);
  const bool is_new = existing == nullptr || !existing->is_verified || existing->is_corrupt;
  LOCKSTEP_RETURN_IF_ERROR(check_append(request, payload, is_new ? BlockPrefix() : existing->header.written));
  if (!files.contains(key)) {
    LOCKSTEP_ASSIGN_OR_RETURN(files[key].file,
                              is_new ? create_replica(request) : files_->open_file(key, OpenMode::kWrite));
  }
  DirtyFile& dirty = files.at(key);
  dirty.needs_sync |= request.needs_sync();
  dirty.needs_report |= is_new || request.is_last();
  Entry& entry = entries_.at(key);
  if (request.offset() < entry.header.written.size_bytes) return {};
  if (files_->has_pooled_file(key)) {
    if (request.offset() == 0) entry.hasher.emplace(key);
    if (!entry.hasher) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the worker has restarted since the block's first append");
    }
  }

  const uint64_t end_offset = request.offset() + payload.size();
  set_charge(entry, kBlockHeaderSizeBytes + end_offset);
  LOCKSTEP_RETURN_IF_ERROR(dirty.file->write_range(kBlockHeaderSizeBytes + request.offset(), payload));
  entry.header.written = {end_offset, request.crc32c()};
  entry.is_whole_block = request.is_last();
  if (entry.hasher) {
    entry.hasher->add_bytes(payload);
    entry.header.content_hash = entry.hasher->compute_hash();
    entry.header.has_siphash = false;
  }
  return {};
}

void BlockStore::commit_files(DirtyFiles& files) {
  for (auto& [key, dirty] : files) {
    dirty.status = write_block_header(*dirty.file, key, entries_.at(key).header);
    if (dirty.needs_sync && files.size() > 1) dirty.file->start_writeback();
  }
  bool needs_name_sync = false;
  for (auto& [key, dirty] : files) {
    if (!dirty.needs_sync || !dirty.status.ok()) continue;
    dirty.status = dirty.file->sync_data();
    needs_name_sync |= !entries_.at(key).has_durable_name && key.writer_id != kTemporaryWriterId;
  }
  const Status name_status = needs_name_sync ? disk_->sync_names() : Status();
  for (auto& [key, dirty] : files) {
    Entry& entry = entries_.at(key);
    if (dirty.needs_sync && dirty.status.ok()) dirty.status = name_status;
    if (!dirty.status.ok()) {
      entry.is_whole_block = false;
      // After a failed sync, a later one can succeed without writing these bytes.
      shorten_replica(entry.header, entry.header.synced);
    } else if (dirty.needs_sync) {
      entry.header.synced = entry.header.written;
      entry.has_durable_name = true;
    }
    if (dirty.needs_report || !dirty.status.ok()) report_replica(key);
  }
}

Result<BlockScan> BlockStore::scan_replica(BlockKey key, Entry& entry, bool counts_records) {
  Result<std::unique_ptr<DiskFile>> file = files_->open_file(key, OpenMode::kWrite);
  BlockHeader& header = entry.header;
  const Result<BlockScan> scan =
      file.ok() ? scan_intact_prefix(**file, header, counts_records) : file.status();
  const bool is_lost =
      scan.status().code() == ErrorCode::kNotFound || scan.status().code() == ErrorCode::kDataLoss;
  // Any other error may be transient, so the replica stays, but does not count as durable.
  const bool is_unreadable = !scan.ok() && !is_lost;
  if (std::exchange(entry.needs_verification, is_unreadable) != is_unreadable && !is_lost)
    report_replica(key);
  if (is_unreadable) return scan.status();
  if (scan.ok()) {
    // The header of a corrupt replica is left unchanged, so that the corruption is detected after a restart.
    if (entry.is_corrupt) return *scan;
    if (describe_replica(key).state() == wire::REPLICA_STATE_DURABLE && read_block_header(**file, key).ok())
      return *scan;
    entry.is_whole_block &= scan->size_bytes == header.written.size_bytes;
    shorten_replica(header, {scan->size_bytes, scan->crc32c});
    entry.is_verified = true;
    DirtyFiles files;
    files[key] = {.file = std::move(*file), .needs_sync = true, .needs_report = true};
    commit_files(files);
    LOCKSTEP_RETURN_IF_ERROR(files[key].status);
    return *scan;
  }
  if (!entry.is_corrupt) log_warning("replica corrupt or missing: block_id={}", format_block_key(key));
  header.written = header.synced = {};
  entry.is_corrupt = true;
  report_replica(key);
  return BlockScan();
}

Result<BlockPrefix> BlockStore::verify_replica(BlockKey key) {
  Entry* entry = find_value(entries_, key);
  if (entry != nullptr)
    LOCKSTEP_RETURN_IF_ERROR(scan_replica(key, *entry, /*counts_records=*/false).status());
  report_replica(key);
  if (entry != nullptr && !entry->is_corrupt) return entry->header.written;
  return make_error(ErrorCode::kDataLoss, "block {} is missing or corrupt", format_block_key(key));
}

Status BlockStore::verify_complete_replica(const proto::BlockRef& block) {
  LOCKSTEP_ASSIGN_OR_RETURN(const BlockPrefix prefix, verify_replica(to_block_key(block.id())));
  // A segment's replica can extend beyond the sealed size.
  if (prefix == BlockPrefix{block.size_bytes(), block.crc32c()} || prefix.size_bytes > block.size_bytes())
    return {};
  return make_error(ErrorCode::kDataLoss, "the replica has {} intact bytes, expected {}", prefix.size_bytes,
                    block.size_bytes());
}

Status BlockStore::install_copy(BlockKey temporary_key, BlockKey key, uint64_t first_sequence_number) {
  Entry copy = entries_.at(temporary_key);
  copy.header.synced = copy.header.written;
  copy.is_whole_block = true;
  copy.needs_verification = false;
  copy.header.first_sequence_number = first_sequence_number;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto file, files_->open_file(temporary_key, OpenMode::kWrite));
  LOCKSTEP_RETURN_IF_ERROR(write_block_header(*file, key, copy.header));
  LOCKSTEP_RETURN_IF_ERROR(file->sync_data());
  LOCKSTEP_RETURN_IF_ERROR(files_->replace_file(temporary_key, key));

  Status status = disk_->sync_names();
  copy.has_durable_name = status.ok();
  entries_.erase(temporary_key);
  set_charge(entries_[key], 0);
  entries_[key] = copy;
  report_replica(key);
  return status;
}

void BlockStore::delete_replica(BlockKey key) {
  if (Entry* entry = find_value(entries_, key)) {
    // A file that has failed a write, a sync or a verification is not reused.
    const wire::Replica replica = describe_replica(key);
    files_->remove_file(key, replica.state() == wire::REPLICA_STATE_DURABLE && replica.size_bytes() > 0);
    set_charge(*entry, 0);
    entries_.erase(key);
  }
  report_replica(key);
}

Status BlockStore::probe_disk() {
  const std::string name = "probe";
  Result<std::unique_ptr<DiskFile>> file = disk_->open_file(name, OpenMode::kWrite);
  if (file.status().code() == ErrorCode::kNotFound) file = disk_->open_file(name, OpenMode::kCreate);
  LOCKSTEP_RETURN_IF_ERROR(file.status());
  LOCKSTEP_RETURN_IF_ERROR((*file)->write_range(0, to_bytes(name)));
  return (*file)->sync_data();
}

void BlockStore::reset_verification() {
  for (auto& [key, entry] : entries_) entry.needs_verification = entry.is_verified;
  omitted_replicas_.reset_durability(report_);
}

void BlockStore::probe_replica(BlockKey key) { *report_.add_probed_replicas() = describe_replica(key); }

void BlockStore::fence_segment(const wire::FenceSegment& fence) {
  fenced_writer_ids_.insert(fence.stream_writer_id());
  wire::FencedSegment answer;
  *answer.mutable_id() = fence.id();
  answer.set_incarnation(options_.incarnation);
  answer.set_disk_id(options_.disk_id);
  const BlockKey key = to_block_key(fence.id());
  if (Entry* entry = find_value(entries_, key)) {
    const Result<BlockScan> scan = scan_replica(key, *entry, /*counts_records=*/true);
    // Without an answer, the catalog repeats the fence.
    if (!scan.ok()) return log_warning("segment recovery failed: reason={:?}", scan.status().message());
    answer.set_is_corrupt(entry->is_corrupt);
    wire::SegmentPrefix& prefix = *answer.mutable_prefix();
    prefix.set_first_sequence_number(entry->header.first_sequence_number);
    prefix.set_record_count(scan->record_count);
    prefix.set_size_bytes(scan->whole_records.size_bytes);
    prefix.set_crc32c(scan->whole_records.crc32c);
    report_replica(key);
  }
  *report_.add_fenced_segments() = std::move(answer);
}

void BlockStore::scrub_replicas(uint64_t budget_bytes) {
  for (uint64_t cost_bytes = 0; cost_bytes < budget_bytes;) {
    const auto next = entries_.upper_bound(last_scrubbed_key_);
    last_scrubbed_key_ = next == entries_.end() ? BlockKey() : next->first;
    if (next == entries_.end()) return;
    auto& [key, entry] = *next;
    if (describe_replica(key).state() != wire::REPLICA_STATE_DURABLE && !entry.needs_verification) continue;
    cost_bytes += std::max(entry.charged_bytes, kMinimumScrubCostBytes);
    const Result<BlockScan> scan = scan_replica(key, entry, /*counts_records=*/false);
    if (!scan.ok()) log_warning("replica scrub failed: reason={:?}", scan.status().message());
  }
}

std::vector<wire::WorkerStorageReport> BlockStore::make_inventory() const {
  std::vector<wire::Replica> replicas;
  for (const auto& [key, entry] : entries_) {
    if (key.writer_id != kTemporaryWriterId && !omitted_replicas_.contains(key))
      replicas.push_back(describe_replica(key));
  }
  std::vector<wire::WorkerStorageReport> pages = omitted_replicas_.make_inventory(replicas, get_identity());
  *pages.back().mutable_disk_usage() = measure_disk_usage();
  return pages;
}

wire::Inventory BlockStore::get_identity() const {
  wire::Inventory identity;
  identity.set_incarnation(options_.incarnation);
  identity.set_disk_id(options_.disk_id);
  return identity;
}

std::vector<wire::WorkerStorageReport> BlockStore::execute_omission_command(
    const wire::OmissionCommand& command) {
  return omitted_replicas_.execute_command(command, get_identity(),
                                           std::bind_front(&BlockStore::describe_replica, this));
}

uint64_t BlockStore::verify_omitted_replica() {
  const std::optional<BlockKey> key = omitted_replicas_.take_unverified_key();
  if (!key) return 0;
  const uint64_t size_bytes = describe_replica(*key).size_bytes();
  const int report_count = report_.replicas_size();
  const Result<BlockPrefix> prefix = verify_replica(*key);
  // The catalog needs a pass over its pages to identify the replica, so it learns only of damage.
  if (prefix.ok() && prefix->size_bytes == size_bytes) {
    report_.mutable_replicas()->DeleteSubrange(report_count, report_.replicas_size() - report_count);
    omitted_replicas_.set_durable(*key, true, report_);
  }
  return std::max(size_bytes, kMinimumScrubCostBytes);
}

Status BlockStore::load_omitted_replicas() {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto file, disk_->open_file(kOmissionFileName, OpenMode::kRead));
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size_bytes());
  std::string content(size_bytes, '\0');
  LOCKSTEP_RETURN_IF_ERROR(file->read_range(0, std::as_writable_bytes(std::span(content))));
  omitted_replicas_ = OmittedReplicas::parse_file(content);
  return {};
}

Status BlockStore::store_omitted_replicas() {
  const std::optional<std::string> content = omitted_replicas_.take_file_content();
  if (!content) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(const auto file, disk_->open_file(kOmissionFileName, OpenMode::kCreate));
  return file->write_range(0, to_bytes(*content));
}

void BlockStore::set_charge(Entry& entry, uint64_t size_bytes) {
  used_bytes_ += size_bytes - std::exchange(entry.charged_bytes, size_bytes);
}

wire::Replica BlockStore::describe_replica(BlockKey key) const {
  wire::Replica replica;
  *replica.mutable_id() = to_block_id(key);
  if (const Entry* entry = find_value(entries_, key)) {
    const bool is_durable = entry->is_verified && entry->has_durable_name && !entry->is_corrupt &&
                            !entry->needs_verification && entry->header.synced == entry->header.written;
    replica.set_size_bytes(entry->header.written.size_bytes);
    if (entry->is_whole_block && !entry->is_corrupt) replica.set_final_crc32c(entry->header.written.crc32c);
    replica.set_state(is_durable ? wire::REPLICA_STATE_DURABLE : wire::REPLICA_STATE_UNSYNCED);
  }
  return replica;
}

void BlockStore::report_replica(BlockKey key) {
  if (key.writer_id != kTemporaryWriterId) *report_.add_replicas() = describe_replica(key);
  omitted_replicas_.set_durable(key, false, report_);  // Until the catalog's next pass names it again.
}

}  // namespace lockstep::storage
