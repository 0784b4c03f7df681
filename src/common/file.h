// Whole-file reads and durable, atomic writes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>

#include "lockstep/status.h"

namespace lockstep {

/// Returns kResourceExhausted, before allocating, if the file exceeds `maximum_size_bytes`.
Result<std::string> read_file(const std::filesystem::path& path, size_t maximum_size_bytes);

/// Replaces `path` so that a power loss leaves either the old or the new content.
Status write_file_atomically(const std::filesystem::path& path, std::string_view content, mode_t mode = 0600);

/// Like write_file_atomically, but `write_content` writes to the descriptor that it receives.
Status produce_file_atomically(const std::filesystem::path& path, mode_t mode,
                               const std::function<Status(int descriptor)>& write_content);

/// Creates `directory` and its missing parents, durably and accessible only to this user.
Status create_private_directory(const std::filesystem::path& directory);

/// Makes the creations, renames and deletions in `directory` durable.
Status sync_directory(const std::filesystem::path& directory);

}  // namespace lockstep
