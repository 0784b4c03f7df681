// Finds the file that an external link or a virtual dataset names (docs/input-formats.md).
#pragma once

#include <filesystem>
#include <optional>

namespace lockstep::ptycho {

/// Returns nothing if the file `name`, which the file `parent_path` refers to, is absent. Unlike HDF5, it
/// does not search the working directory, where a file of that name may belong to another scan.
inline std::optional<std::filesystem::path> find_linked_file(const std::filesystem::path& parent_path,
                                                             const std::filesystem::path& name) {
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::canonical(parent_path, error).parent_path();
  // The scan may have been moved, or the name may be relative to the working directory of its writer.
  const bool names_own_directory =
      name.is_absolute() ||
      directory.native().ends_with("/" + name.lexically_normal().parent_path().native());
  const std::filesystem::path relative_name = names_own_directory ? name.filename() : name;
  for (const auto& path :
       {directory / name, directory / relative_name, parent_path.parent_path() / relative_name}) {
    if (std::filesystem::exists(path, error) || error) return path;
  }
  return std::nullopt;
}

}  // namespace lockstep::ptycho
