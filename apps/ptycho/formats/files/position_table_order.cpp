#include "ptycho/formats/files/position_table_order.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {
namespace {

/// In a shorter table, a column of small counts can be consecutive by chance.
constexpr size_t kMinimumEvidentRowCount = 4;

/// Accepts "1000", "1,000", "1.000", "1 000", "1000.0" and "1.0e+03".
std::optional<int64_t> parse_index(std::string_view field) {
  std::string digits(field);
  std::erase_if(digits, [](unsigned char character) {
    return character == ' ' || character == '\'' || character > 0x7F;
  });
  std::ranges::replace(digits, ',', '.');
  if (digits.size() > 4 && digits[digits.size() - 4] == '.' &&
      digits.find_first_of("eE") == std::string::npos)
    std::erase(digits, '.');
  if (digits.starts_with('+')) digits.erase(0, 1);
  double value = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
  if (error != std::errc() || end != digits.data() + digits.size() || value != std::trunc(value) ||
      std::abs(value) > 0x1p53)
    return std::nullopt;
  return static_cast<int64_t>(value);
}

/// Returns whether `values` are distinct, and dense enough to be numbers with some omitted.
bool is_incomplete_sequence(std::vector<int64_t> values) {
  // An ascending column with larger steps counts something else, such as motor steps.
  const int64_t maximum_mean_step = std::ranges::is_sorted(values) ? 2 : 10;
  if (values.size() < 2) return false;
  std::ranges::sort(values);
  return std::ranges::adjacent_find(values) == values.end() &&
         values.back() - values.front() < maximum_mean_step * (std::ssize(values) - 1);
}

}  // namespace

PositionTableOrder::PositionTableOrder(std::vector<ExtraColumn> columns) {
  std::ranges::stable_sort(columns, std::greater(), &ExtraColumn::role);
  for (ExtraColumn& column : columns) columns_.push_back({std::move(column)});
}

void PositionTableOrder::add_row(std::span<const std::string_view> fields) {
  for (Column& column : columns_) {
    if (column.first_non_integer) continue;
    const std::string_view field = column.header.index < fields.size() ? fields[column.header.index] : "";
    if (const std::optional<int64_t> value = parse_index(field)) {
      column.values.push_back(*value);
    } else {
      column.first_non_integer = field;
    }
  }
}

Result<std::vector<size_t>> PositionTableOrder::Column::convert_to_frame_indices() const {
  const std::string name = quote_input(header.name);
  if (first_non_integer)
    return make_input_error("the column {} has the value {}, expected a frame number", name,
                            quote_input(*first_non_integer));
  // In a column of "0.000", "1.000" and "2.000", the points do not separate thousands.
  const int64_t divisor =
      std::ranges::all_of(values, [](int64_t value) { return value % 1000 == 0; }) ? 1000 : 1;
  const int64_t first_number = std::ranges::min(values) / divisor;
  std::vector<size_t> indices;
  std::vector<bool> is_present(values.size());
  for (const int64_t value : values) {
    const size_t index = indices.emplace_back(value / divisor - first_number);
    if (index >= values.size()) continue;
    if (is_present[index])
      return make_input_error("the column {} has the number {} twice", name, value / divisor);
    is_present[index] = true;
  }
  const auto absent = std::find(is_present.begin(), is_present.end(), false);
  if (absent == is_present.end()) return indices;
  return make_input_error("the column {} omits the number {}", name,
                          first_number + (absent - is_present.begin()));
}

Result<std::vector<Translation>> PositionTableOrder::sort_translations(
    std::vector<Translation> translations) const {
  const Column* index_column = nullptr;
  std::vector<size_t> frame_indices;
  for (const Column& column : columns_) {
    const ColumnRole role = column.header.role;
    if (index_column != nullptr && role < index_column->header.role) break;
    Result<std::vector<size_t>> indices = column.convert_to_frame_indices();
    if (!indices.ok()) {
      if (role == ColumnRole::kUnknown ||
          (role < ColumnRole::kIndex && !is_incomplete_sequence(column.values)))
        continue;
      return make_input_error(
          "{}; the table needs one row per frame. Rename the column if it does not number the frames",
          indices.status().message());
    }
    if (role == ColumnRole::kUnknown) {
      if (indices->size() < kMinimumEvidentRowCount || std::ranges::is_sorted(*indices)) continue;
      return make_input_error(
          R"(the column {} numbers the rows in another order; name it "frame" if it numbers the frames, or else remove it)",
          quote_input(column.header.name));
    }
    if (index_column != nullptr && *indices != frame_indices) {
      return make_input_error(
          "the columns {} and {} number the rows in different orders; remove the one that does not number "
          "the frames",
          quote_input(index_column->header.name), quote_input(column.header.name));
    }
    index_column = &column;
    frame_indices = std::move(*indices);
  }
  if (index_column == nullptr) return translations;
  std::vector<Translation> sorted(translations.size());
  for (size_t row = 0; row < translations.size(); ++row) sorted[frame_indices[row]] = translations[row];
  return sorted;
}

}  // namespace lockstep::ptycho
