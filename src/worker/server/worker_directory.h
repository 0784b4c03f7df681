// The files in a worker's data directory, other than those of its block store.
#pragma once

#include <filesystem>

#include "common/file_descriptor.h"
#include "common/stateful_service.h"
#include "proto/worker.pb.h"

namespace lockstep {

inline constexpr char kStorageDirectoryName[] = "storage";
inline constexpr char kProgramDirectoryName[] = "programs";
/// The working directory of processes whose Program.working_directory does not exist on this worker.
inline constexpr char kWorkingDirectoryName[] = "work";
/// Holds a temporary directory for each attempt that needs one.
inline constexpr char kAttemptDirectoryName[] = "attempts";
/// Holds a ServiceStore.
inline constexpr char kServiceDirectoryName[] = "services";

/// Locks `data_directory` until the result is closed, creates its subdirectories, and deletes the temporary
/// files of earlier incarnations. Fails with kFailedPrecondition if another worker holds the lock, or if
/// those subdirectories have files that no worker has created.
Result<FileDescriptor> open_data_directory(const std::filesystem::path& data_directory);

/// Returns an empty position if the file is absent or corrupt, and kFailedPrecondition if it is another
/// cluster's.
Result<proto::WritePosition> load_write_position(const std::filesystem::path& data_directory,
                                                 std::string_view cluster_id);
/// Blocks until `position` is durable.
Status store_write_position(const std::filesystem::path& data_directory, std::string_view cluster_id,
                            const proto::WritePosition& position);

/// Records that the worker stops on request.
Status create_planned_stop_marker(const std::filesystem::path& data_directory);

/// Returns whether the marker existed.
bool remove_planned_stop_marker(const std::filesystem::path& data_directory);

}  // namespace lockstep
