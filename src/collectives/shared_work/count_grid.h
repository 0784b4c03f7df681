#pragma once

#include <vector>

#include "lockstep/rectangle.h"

namespace lockstep::collectives {

/// An integer for each element of a rectangle, with the prefix sums that count or sum rectangles in constant
/// time each.
template <typename Value>
class CountGrid {
 public:
  /// Sets all values to zero.
  void reset(const Rectangle& bounds) {
    bounds_ = bounds;
    values_.assign((bounds.row_count + 2) * (bounds.column_count + 2), 0);
  }

  /// Also accepts the rows and columns next to the bounds.
  Value& at(int64_t row, int64_t column) { return values_[get_offset(row, column)]; }
  Value at(int64_t row, int64_t column) const { return values_[get_offset(row, column)]; }

  /// After accumulate_values, each value is the number of marked rectangles that contain it.
  void mark_rectangle(const Rectangle& area) {
    if (area.is_empty()) return;
    ++at(area.row, area.column);
    --at(area.row, area.end_column());
    --at(area.end_row(), area.column);
    ++at(area.end_row(), area.end_column());
  }

  /// Replaces each value by the sum of those whose row and column are not greater.
  void accumulate_values() {
    for (int64_t row = bounds_.row; row < bounds_.end_row(); ++row) {
      Value row_sum = 0;
      for (int64_t column = bounds_.column; column < bounds_.end_column(); ++column) {
        row_sum += at(row, column);
        at(row, column) = at(row - 1, column) + row_sum;
      }
    }
  }

  /// Returns the sum of the values that `area` had before accumulate_values.
  Value sum_rectangle(const Rectangle& area) const {
    if (area.is_empty()) return 0;
    return at(area.end_row() - 1, area.end_column() - 1) - at(area.row - 1, area.end_column() - 1) -
           at(area.end_row() - 1, area.column - 1) + at(area.row - 1, area.column - 1);
  }

 private:
  size_t get_offset(int64_t row, int64_t column) const {
    return (row - bounds_.row + 1) * (bounds_.column_count + 2) + column - bounds_.column + 1;
  }

  Rectangle bounds_;
  std::vector<Value> values_;
};

}  // namespace lockstep::collectives
