// Scan positions in a CSV file (docs/input-formats.md).
#pragma once

#include <filesystem>

#include "ptycho/formats/scan_metadata.h"

namespace lockstep::ptycho {

/// Returns one finite translation per row of `text`. `metres_per_unit` overrides the units in the text;
/// without either, values are in metres. An error names the line and the value.
Result<std::vector<Translation>> parse_position_table(std::string_view text,
                                                      std::optional<double> metres_per_unit = {});

/// Applies parse_position_table to the file at `path`.
Result<std::vector<Translation>> read_position_file(const std::filesystem::path& path,
                                                    std::optional<double> metres_per_unit = {});

/// read_position_file returns the same `translations`, bit for bit.
Status write_position_file(const std::filesystem::path& path, std::span<const Translation> translations);

}  // namespace lockstep::ptycho
