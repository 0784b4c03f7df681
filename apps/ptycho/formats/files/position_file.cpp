#include "ptycho/formats/files/position_file.h"

#include <fmt/format.h>

#include <array>
#include <charconv>
#include <cmath>

#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/position_table_order.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/formats/text.h"
#include "ptycho/formats/units.h"

namespace lockstep::ptycho {
namespace {

constexpr uint64_t kMaximumFileSizeBytes = uint64_t{1} << 30;
constexpr size_t kMaximumLineSizeBytes = 1 << 16;
constexpr size_t kMaximumTitleLineCount = 1000;
constexpr std::string_view kByteOrderMark = "\uFEFF";
constexpr std::string_view kMinusSign = "\u2212";

std::string_view remove_line(std::string_view& text) {
  const auto end =
      std::ranges::find_if(text, [](char character) { return character == '\n' || character == '\r'; });
  const std::string_view line(text.begin(), end);
  text.remove_prefix(line.size());
  if (!text.empty()) text.remove_prefix(text.starts_with("\r\n") ? 2 : 1);
  return line;
}

/// Parses numbers with a decimal point or a decimal comma, and tracks whether the comma is unambiguous.
class NumberParser {
 public:
  std::optional<double> parse_number(std::string_view field) {
    std::string digits(field);
    const bool is_negative = field.starts_with('-') || field.starts_with(kMinusSign);
    if (is_negative || field.starts_with('+'))
      digits.erase(0, field.starts_with(kMinusSign) ? kMinusSign.size() : 1);
    has_point_ |= digits.find('.') != std::string::npos;
    if (const size_t comma = digits.find(','); comma != std::string::npos) {
      if (first_comma_number_.empty()) first_comma_number_ = field;
      has_certain_decimal_comma_ |= digits[0] == '0' || comma > 3 || digits.size() != comma + 4 ||
                                    digits.find_first_of("eE") != std::string::npos;
      digits[comma] = '.';
    }
    double value = 0;
    const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
    if (error != std::errc() || end != digits.data() + digits.size() || !std::isfinite(value) ||
        std::signbit(value))
      return std::nullopt;
    return is_negative ? -value : value;
  }

  Status check_commas() const {
    if (first_comma_number_.empty() || (has_certain_decimal_comma_ && !has_point_)) return {};
    return make_input_error(
        "the comma in {} can separate decimals or thousands; write every number with a decimal point only",
        quote_input(first_comma_number_));
  }

 private:
  std::string first_comma_number_;
  bool has_certain_decimal_comma_ = false;
  bool has_point_ = false;
};

class PositionTableParser {
 public:
  Status parse_line(std::string_view line) {
    if (line.size() > kMaximumLineSizeBytes)
      return make_input_error("the line exceeds {} bytes", kMaximumLineSizeBytes);
    if (!translations_.empty()) return parse_row(line);
    // A title can mention x and y too, so the last such line before the first position is the header.
    LOCKSTEP_ASSIGN_OR_RETURN(const auto header, parse_position_table_header(line));
    if (!header) return header_ ? parse_row(line) : Status();
    // A comment replaces only a header that is a comment too, or a title whose words a space separates.
    if (header_ && is_comment(line) && !is_comment(header_line_) &&
        (header_->separator != ' ' || header_->field_count <= header->field_count))
      return {};
    set_header(*header);
    header_line_ = line;
    return {};
  }

  bool has_header() const { return header_.has_value(); }

  Result<std::vector<Translation>> finish_table(std::optional<double> metres_per_unit) {
    if (!header_) {
      return make_input_error(
          R"(no line names the columns x and y; add a header such as "x,y" or "x [um],y [um]")");
    }
    if (translations_.empty()) return make_input_error("the table has no positions");
    LOCKSTEP_RETURN_IF_ERROR(numbers_.check_commas());
    for (Translation& translation : translations_) {
      translation.x *= metres_per_unit.value_or(header_->columns[0].metres_per_unit);
      translation.y *= metres_per_unit.value_or(header_->columns[1].metres_per_unit);
    }
    return order_.sort_translations(std::move(translations_));
  }

 private:
  void set_header(const PositionTableHeader& header) {
    header_ = header;
    order_ = PositionTableOrder(header.extra_columns);
  }

  /// A tab after a comment sign, or one that only aligns the names, begins no column if the rows lack it.
  Status remove_header_padding(std::string_view first_row) {
    std::vector<std::string_view> names = split_table_row(header_line_, '\t');
    const size_t field_count = std::ranges::count(first_row, '\t') + 1;
    const auto is_padding = [](std::string_view name) { return name.empty() || name == "#" || name == "%"; };
    const bool may_have_index =
        is_padding(names.front()) &&
        split_table_row(first_row, '\t').front().find_first_not_of("0123456789") == std::string::npos &&
        std::max(header_->columns[0].index, header_->columns[1].index) < field_count;
    if (field_count >= names.size() || std::erase_if(names, is_padding) == 0) return {};
    LOCKSTEP_ASSIGN_OR_RETURN(const auto header,
                              parse_position_table_header(fmt::to_string(fmt::join(names, "\t"))));
    if (!header || names.size() != field_count || may_have_index) {
      return make_input_error(
          "{} has {} fields, but the header has {}; separate the names with single tabs, and remove any "
          "comment sign",
          quote_input(first_row), field_count, header_->field_count);
    }
    set_header(*header);
    return {};
  }

  Status parse_row(std::string_view line) {
    if (line == header_line_ || is_comment(line)) return {};
    const std::vector<std::string_view> fields = split_table_row(line, header_->separator);
    if (fields.empty()) return {};
    if (translations_.empty() && header_->separator == '\t' && fields.size() < header_->field_count)
      LOCKSTEP_RETURN_IF_ERROR(remove_header_padding(line));
    if (fields.size() > header_->field_count ||
        (header_->separator == ' ' && fields.size() < header_->field_count)) {
      return make_input_error("{} has {} fields, but the header has {}", quote_input(line), fields.size(),
                              header_->field_count);
    }
    std::array<double, 2> values{};
    size_t unit_count = 0;
    for (size_t axis = 0; axis < values.size(); ++axis) {
      PositionColumn& column = header_->columns[axis];
      const std::string_view field = column.index < fields.size() ? fields[column.index] : "";
      if (const std::optional<double> value = numbers_.parse_number(field); value && unit_count == 0) {
        values[axis] = *value;
        continue;
      }
      // The row below the header can hold the units.
      const Result<double> unit = parse_length_unit(trim_text(field, "()[]"));
      if (!unit.ok() || !translations_.empty() || unit_count++ != axis) {
        return make_input_error("{} is {}, expected a number", "xy"[axis], quote_input(field));
      }
      column.metres_per_unit = *unit;
    }
    if (translations_.size() == kMaximumScanFrameCount) {
      return make_input_error("the table has more than {} positions", kMaximumScanFrameCount);
    }
    if (unit_count > 0) return {};
    translations_.push_back({values[0], values[1]});
    order_.add_row(fields);
    return {};
  }

  /// A spreadsheet's error value, such as #N/A or #REF!, is not a comment.
  bool is_comment(std::string_view line) const {
    const std::string_view first_field = trim_text(line).substr(0, trim_text(line).find(header_->separator));
    return first_field.starts_with('#') && first_field != "#N/A" && !first_field.ends_with('!') &&
           !first_field.ends_with('?');
  }

  std::optional<PositionTableHeader> header_;
  std::string_view header_line_;
  NumberParser numbers_;
  PositionTableOrder order_;
  std::vector<Translation> translations_;
};

}  // namespace

Result<std::vector<Translation>> parse_position_table(std::string_view text,
                                                      std::optional<double> metres_per_unit) {
  if (text.find('\0') != std::string_view::npos)
    return make_input_error("the file is binary or UTF-16; save it as CSV in UTF-8");
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  PositionTableParser parser;
  for (size_t line_number = 1;
       !text.empty() && (parser.has_header() || line_number <= kMaximumTitleLineCount); ++line_number) {
    const Status status = parser.parse_line(remove_line(text));
    if (!status.ok()) return status.with_context(fmt::format("line {}", line_number));
  }
  return parser.finish_table(metres_per_unit);
}

Result<std::vector<Translation>> read_position_file(const std::filesystem::path& path,
                                                    std::optional<double> metres_per_unit) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string text, read_input_file(path, kMaximumFileSizeBytes));
  return add_path_to_error(path, parse_position_table(text, metres_per_unit));
}

Status write_position_file(const std::filesystem::path& path, std::span<const Translation> translations) {
  std::string text = "x,y\n";
  for (const auto [x, y] : translations) text += fmt::format("{},{}\n", x, y);
  return replace_file_content(path, text);
}

}  // namespace lockstep::ptycho
