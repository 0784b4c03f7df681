#pragma once

#include <algorithm>
#include <cstdint>

namespace lockstep {

/// A range of elements in a row-major two-dimensional array.
struct Rectangle {
  int64_t row = 0;
  int64_t column = 0;
  int64_t row_count = 0;
  int64_t column_count = 0;

  int64_t end_row() const { return row + row_count; }
  int64_t end_column() const { return column + column_count; }
  bool is_empty() const { return row_count <= 0 || column_count <= 0; }

  /// Returns the elements that are also in `other`.
  Rectangle intersect(const Rectangle& other) const {
    const int64_t first_row = std::max(row, other.row);
    const int64_t first_column = std::max(column, other.column);
    return {first_row, first_column, std::max<int64_t>(0, std::min(end_row(), other.end_row()) - first_row),
            std::max<int64_t>(0, std::min(end_column(), other.end_column()) - first_column)};
  }

  friend bool operator==(const Rectangle&, const Rectangle&) = default;
};

}  // namespace lockstep
