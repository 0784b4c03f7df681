#include "storage/node/replica_files.h"

#include "common/log.h"
#include "common/random.h"
#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

constexpr std::string_view kPooledFileExtension = ".pooled";
constexpr uint64_t kPageSizeBytes = 4096;
constexpr uint64_t kMaximumSpareSizeBytes = uint64_t{1} << 30;

uint64_t round_up_to_pages(uint64_t size_bytes) {
  return (size_bytes + kPageSizeBytes - 1) / kPageSizeBytes * kPageSizeBytes;
}

uint64_t measure_intact_size_bytes(DiskFile& file, BlockKey key) {
  const Result<BlockHeader> header = read_block_header(file, key);
  if (!header.ok()) return 0;
  const Result<BlockScan> scan = scan_intact_prefix(file, *header, /*counts_records=*/false);
  return scan.ok() ? scan->size_bytes : 0;
}

}  // namespace

Result<std::set<BlockKey>> ReplicaFiles::load_directory() {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk_.list_files());
  std::set<BlockKey> keys;
  for (const std::string& name : names) {
    if (const std::optional<BlockKey> key = parse_block_file_name(name)) keys.insert(*key);
  }
  for (const std::string& name : names) {
    if (name.ends_with(kPooledFileExtension)) LOCKSTEP_RETURN_IF_ERROR(load_pooled_file(name, keys));
  }
  return keys;
}

Status ReplicaFiles::load_pooled_file(const std::string& name, std::set<BlockKey>& keys) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto file, disk_.open_file(name, OpenMode::kRead));
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size_bytes());
  const Result<BlockKey> key = read_block_key(*file);
  Status status = key.ok() ? verify_pooled_block(*file, *key) : key.status();
  if (status.code() == ErrorCode::kFailedPrecondition) return status;
  if (status.code() == ErrorCode::kDataLoss) return disk_.remove_file(name);
  if (!status.ok()) {
    // The error may be transient, so the file stays for the next start.
    log_warning("unreadable file ignored: reason={:?}", status.message());
    return {};
  }
  // A deletion is not durable, so a block that was deleted and stored again can have two files.
  if (!keys.insert(*key).second) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto other_file, open_file(*key, OpenMode::kRead));
    if (measure_intact_size_bytes(*file, *key) <= measure_intact_size_bytes(*other_file, *key)) {
      LOCKSTEP_RETURN_IF_ERROR(other_file->sync_data());
      LOCKSTEP_RETURN_IF_ERROR(disk_.sync_names());
      return disk_.remove_file(name);
    }
    remove_file(*key, /*is_reusable=*/false);
  }
  assign_pooled_file(*key, {name, round_up_to_pages(size_bytes)});
  return {};
}

Result<std::unique_ptr<DiskFile>> ReplicaFiles::open_file(BlockKey key, OpenMode mode) const {
  std::unique_lock lock(mutex_);
  const PooledFile* pooled = find_value(assigned_files_, key);
  const std::string name = pooled != nullptr ? pooled->name : get_block_file_name(key);
  lock.unlock();
  return disk_.open_file(name, mode);
}

bool ReplicaFiles::has_pooled_file(BlockKey key) const {
  const std::lock_guard lock(mutex_);
  return assigned_files_.contains(key);
}

Result<ReplicaFiles::NewFile> ReplicaFiles::acquire_pooled_file(BlockKey key, uint64_t block_size_bytes) {
  const uint64_t size_bytes = round_up_to_pages(kBlockHeaderSizeBytes + block_size_bytes);
  if (const auto spare = spare_files_.extract(size_bytes)) {
    spare_size_bytes_ -= size_bytes;
    const std::string& name = spare.mapped().name;
    if (auto file = disk_.open_file(name, OpenMode::kWrite); file.ok()) {
      assign_pooled_file(key, {name, size_bytes});
      return NewFile{.file = std::move(*file), .has_durable_name = true};
    }
    remove_or_warn(name);
  }
  const std::string name = fmt::format("{:016x}{}", generate_random_id(), kPooledFileExtension);
  LOCKSTEP_ASSIGN_OR_RETURN(auto file, disk_.open_file(name, OpenMode::kCreate));
  assign_pooled_file(key, {name, size_bytes});
  return NewFile{.file = std::move(file)};
}

Status ReplicaFiles::replace_file(BlockKey temporary_key, BlockKey key) {
  LOCKSTEP_RETURN_IF_ERROR(disk_.rename_file(get_block_file_name(temporary_key), get_block_file_name(key)));
  if (const std::optional<PooledFile> pooled = unassign_pooled_file(key)) remove_or_warn(pooled->name);
  return {};
}

void ReplicaFiles::remove_file(BlockKey key, bool is_reusable) {
  const std::optional<PooledFile> pooled = unassign_pooled_file(key);
  if (!pooled) return remove_or_warn(get_block_file_name(key));
  if (!is_reusable || pooled->size_bytes > kMaximumSpareSizeBytes - spare_size_bytes_)
    return remove_or_warn(pooled->name);
  spare_size_bytes_ += pooled->size_bytes;
  spare_files_.emplace(pooled->size_bytes, *pooled);
}

void ReplicaFiles::remove_idle_spares() {
  std::erase_if(spare_files_, [this](const auto& entry) {
    const PooledFile& pooled = entry.second;
    if (!pooled.is_idle) return false;
    remove_or_warn(pooled.name);
    spare_size_bytes_ -= pooled.size_bytes;
    return true;
  });
  for (auto& [size_bytes, pooled] : spare_files_) pooled.is_idle = true;
}

void ReplicaFiles::remove_all_spares() {
  for (const auto& [size_bytes, pooled] : std::exchange(spare_files_, {})) remove_or_warn(pooled.name);
  spare_size_bytes_ = 0;
}

void ReplicaFiles::assign_pooled_file(BlockKey key, PooledFile pooled) {
  const std::lock_guard lock(mutex_);
  assigned_files_[key] = std::move(pooled);
}

std::optional<ReplicaFiles::PooledFile> ReplicaFiles::unassign_pooled_file(BlockKey key) {
  const std::lock_guard lock(mutex_);
  const auto entry = assigned_files_.extract(key);
  return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
}

void ReplicaFiles::remove_or_warn(const std::string& name) {
  // If the file remains, the inventory after the next restart reports it again.
  const Status status = disk_.remove_file(name);
  if (!status.ok()) log_warning("replica not deleted: reason={:?}", status.message());
}

}  // namespace lockstep::storage
