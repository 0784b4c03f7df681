// Sorts the rows of a position table by its index column (docs/input-formats.md).
#pragma once

#include "ptycho/formats/files/position_table_header.h"
#include "ptycho/formats/scan_metadata.h"

namespace lockstep::ptycho {

/// A table that was sorted or filtered would otherwise give frames the positions of others.
class PositionTableOrder {
 public:
  explicit PositionTableOrder(std::vector<ExtraColumn> columns = {});

  void add_row(std::span<const std::string_view> fields);

  /// Returns the `translations` of the added rows in the order of their frames. Returns kInvalidArgument if
  /// the index column repeats or omits a frame, or if it is unclear which column that is.
  Result<std::vector<Translation>> sort_translations(std::vector<Translation> translations) const;

 private:
  struct Column {
    ExtraColumn header;
    std::vector<int64_t> values;
    std::optional<std::string> first_non_integer;

    /// Subtracts the smallest value. Fails unless the values are consecutive integers in some order.
    Result<std::vector<size_t>> convert_to_frame_indices() const;
  };

  std::vector<Column> columns_;  ///< By descending role.
};

}  // namespace lockstep::ptycho
