// The files in a worker's data directory, other than those of its block store.
#pragma once

#include <filesystem>

#include "common/file_descriptor.h"
#include "proto/worker.pb.h"

namespace lockstep {

inline constexpr char kStorageDirectoryName[] = "storage";
inline constexpr char kProgramDirectoryName[] = "programs";
/// The working directory of processes whose Program.working_directory does not exist on this worker.
inline constexpr char kWorkingDirectoryName[] = "work";
/// Holds a temporary directory for each attempt that needs one.
inline constexpr char kAttemptDirectoryName[] = "attempts";
/// Holds USER/STATE_NAME for each stateful service.
inline constexpr char kStateDirectoryName[] = "state";
/// Holds a ServiceStore.
inline constexpr char kServiceDirectoryName[] = "services";

/// Locks `data_directory` until the result is closed, creates its subdirectories, and deletes the temporary
/// files of earlier incarnations. Fails with kFailedPrecondition if another worker holds the lock.
Result<FileDescriptor> open_data_directory(const std::filesystem::path& data_directory);

/// Returns an empty position if none has been stored.
Result<proto::WritePosition> load_write_position(const std::filesystem::path& data_directory);
/// Blocks until `position` is durable.
Status store_write_position(const std::filesystem::path& data_directory,
                            const proto::WritePosition& position);

}  // namespace lockstep
