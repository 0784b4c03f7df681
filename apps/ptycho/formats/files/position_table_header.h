// Finds the separator, the columns and the units of a position table (docs/input-formats.md).
#pragma once

#include <array>
#include <vector>

#include "lockstep/status.h"

namespace lockstep::ptycho {

struct PositionColumn {
  size_t index = 0;
  double metres_per_unit = 1;
};

struct PositionTableHeader {
  char separator = ',';  ///< A space stands for any run of spaces and tabs.
  size_t field_count = 0;
  std::array<PositionColumn, 2> columns;  ///< x and y.
  std::optional<size_t> frame_column_index;
};

/// Returns the fields of `line` without surrounding spaces and quotes. Empty fields at the end are omitted.
std::vector<std::string_view> split_table_row(std::string_view line, char separator);

/// Returns nothing unless `line` names an x and a y column, and an error if it names one of them twice.
Result<std::optional<PositionTableHeader>> parse_position_table_header(std::string_view line);

}  // namespace lockstep::ptycho
