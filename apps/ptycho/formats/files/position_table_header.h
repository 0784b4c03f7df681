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

/// How certain a column's name makes it that the column numbers the frames, in ascending order.
enum class ColumnRole {
  kUnknown,
  kUnnamed,  ///< pandas and R write their row numbers without a name.
  kCounter,  ///< Such as "point" or "i", which may also count within a raster line.
  kIndex,
  kFrame,
};

/// A column other than x and y.
struct ExtraColumn {
  size_t index = 0;
  std::string name;
  ColumnRole role = ColumnRole::kUnknown;
};

struct PositionTableHeader {
  char separator = ',';  ///< A space stands for any run of spaces and tabs.
  size_t field_count = 0;
  std::array<PositionColumn, 2> columns;  ///< x and y.
  std::vector<ExtraColumn> extra_columns;
};

/// Returns the fields of `line` without surrounding spaces and quotes. Empty fields at the end are omitted.
std::vector<std::string_view> split_table_row(std::string_view line, char separator);

/// Returns nothing unless `line` names an x and a y column, and an error if it names one of them twice.
Result<std::optional<PositionTableHeader>> parse_position_table_header(std::string_view line);

}  // namespace lockstep::ptycho
