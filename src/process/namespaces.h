// Linux user and mount namespaces for the children of this process.
#pragma once

#include <filesystem>
#include <functional>

#include "common/file_descriptor.h"

namespace lockstep {

/// Makes this process able to create namespaces. Without root, it enters a user namespace in which it keeps
/// its user ID. After an error the process is unchanged. Call it while the process has one thread.
Status enable_namespaces();

/// Returns a user namespace with the IDs of this one. Its processes can neither change the mounts of
/// create_mount_namespace nor inspect a process outside it, even if they have the same user ID.
Result<FileDescriptor> create_user_namespace();

/// Returns a copy of this process's mounts, changed by `prepare_mounts`. Later mounts of the host appear in
/// it.
Result<FileDescriptor> create_mount_namespace(const std::function<Status()>& prepare_mounts);

/// Applies `prepare_mounts` to a result of create_mount_namespace, including the processes that run in it.
Status update_mount_namespace(const FileDescriptor& mount_namespace,
                              const std::function<Status()>& prepare_mounts);

/// For `prepare_mounts`: makes the file or directory `path` appear empty, unless it is absent or hidden. A
/// directory becomes read-only after `add_files`. `visible_directory`, which may lie below `path`, keeps its
/// content and stays writable.
Status hide_path(const std::filesystem::path& path, const std::filesystem::path& visible_directory = {},
                 const std::function<Status()>& add_files = nullptr);

}  // namespace lockstep
