#include "storage/node/storage_directory.h"

#include "common/file.h"
#include "common/random.h"
#include "proto/storage_records.pb.h"

namespace lockstep::storage {
namespace {

constexpr uint32_t kDirectoryFormatVersion = 1;
constexpr size_t kMaximumIdentitySizeBytes = 4096;

Result<wire::DiskIdentity> create_identity(const std::filesystem::path& path, const std::string& cluster_id) {
  // Each new directory's name is durable only once its parent is synced.
  std::vector<std::filesystem::path> parents;
  std::error_code error;
  for (auto directory = std::filesystem::absolute(path, error).parent_path();
       !error && !std::filesystem::exists(directory, error); directory = directory.parent_path()) {
    parents.push_back(directory.parent_path());
  }
  if (!error) std::filesystem::create_directories(path.parent_path(), error);
  if (error) {
    return make_error(ErrorCode::kInternal, "create {}: {}", path.parent_path().native(), error.message());
  }
  wire::DiskIdentity identity;
  identity.set_format_version(kDirectoryFormatVersion);
  identity.set_cluster_id(cluster_id);
  identity.set_disk_id(generate_random_id());
  LOCKSTEP_RETURN_IF_ERROR(write_file_atomically(path, identity.SerializeAsString()));
  for (const std::filesystem::path& parent : parents) LOCKSTEP_RETURN_IF_ERROR(sync_directory(parent));
  return identity;
}

Result<wire::DiskIdentity> load_identity(const std::filesystem::path& path, const std::string& cluster_id) {
  const Result<std::string> content = read_file(path, kMaximumIdentitySizeBytes);
  if (content.status().code() == ErrorCode::kNotFound) return create_identity(path, cluster_id);
  LOCKSTEP_RETURN_IF_ERROR(content.status());
  wire::DiskIdentity identity;
  if (!identity.ParseFromString(*content) || identity.format_version() != kDirectoryFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is corrupt or does not have format version {}",
                      path.native(), kDirectoryFormatVersion);
  }
  return identity;
}

}  // namespace

Result<uint64_t> open_storage_directory(const std::filesystem::path& directory,
                                        const std::string& cluster_id) {
  LOCKSTEP_ASSIGN_OR_RETURN(const wire::DiskIdentity identity,
                            load_identity(directory / "identity", cluster_id));
  if (identity.cluster_id() != cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} holds the data of cluster '{}', not of cluster '{}'", directory.native(),
                      identity.cluster_id(), cluster_id);
  }
  return identity.disk_id();
}

}  // namespace lockstep::storage
