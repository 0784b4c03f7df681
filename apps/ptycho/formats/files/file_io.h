// Bounded reads and atomic writes of whole files.
#pragma once

#include <filesystem>
#include <functional>

#include "lockstep/status.h"

namespace lockstep::ptycho {

/// Returns an error that names the cause unless `path` is a readable regular file.
Status check_input_path(const std::filesystem::path& path);

/// Returns an error unless a file can be created at `path`. Call it before a long computation.
Status check_output_path(const std::filesystem::path& path);

/// Returns whether replacing the file at `path` would lose anything.
bool has_content(const std::filesystem::path& path);

Result<std::string> read_input_file(const std::filesystem::path& path, uint64_t maximum_size_bytes);

/// Calls `write_file` with a temporary path, then syncs that file and renames it to `path`.
/// After an error, `path` is unchanged and the temporary file is removed.
Status replace_file(const std::filesystem::path& path,
                    const std::function<Status(const std::filesystem::path&)>& write_file);

Status replace_file_content(const std::filesystem::path& path, std::string_view content);

/// Returns `result`, with `path` before the message of an error.
template <typename T>
Result<T> add_path_to_error(const std::filesystem::path& path, Result<T> result) {
  if (!result.ok()) return result.status().with_context(path.string());
  return result;
}

}  // namespace lockstep::ptycho
