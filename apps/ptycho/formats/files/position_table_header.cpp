#include "ptycho/formats/files/position_table_header.h"

#include "ptycho/formats/input_error.h"
#include "ptycho/formats/text.h"
#include "ptycho/formats/units.h"

namespace lockstep::ptycho {
namespace {

/// Returns the lower-case words of a column name, without those that carry no information.
std::vector<std::string> split_column_name(std::string_view name) {
  constexpr std::string_view kDelimiters = " _-./,()[]";
  constexpr std::string_view kIgnoredWords[] = {"pos", "position", "sample", "translation"};
  std::vector<std::string> words;
  while (!(name = trim_text(name, kDelimiters)).empty()) {
    const std::string word = to_lower_case(name.substr(0, name.find_first_of(kDelimiters)));
    if (std::ranges::count(kIgnoredWords, word) == 0) words.push_back(word);
    name.remove_prefix(word.size());
  }
  if (words.size() == 3 && words[1] == "in") words.erase(words.begin() + 1);
  return words;
}

std::vector<PositionColumn> find_columns(const std::vector<std::string_view>& names,
                                         std::string_view axis_name) {
  std::vector<PositionColumn> columns;
  for (size_t index = 0; index < names.size(); ++index) {
    const std::vector<std::string> words = split_column_name(names[index]);
    if (words.empty() || words.size() > 2 || words.front() != axis_name) continue;
    const Result<double> unit = parse_length_unit(words.size() == 2 ? words.back() : "m");
    if (unit.ok()) columns.push_back({index, *unit});
  }
  return columns;
}

ColumnRole find_column_role(std::string_view name) {
  constexpr std::string_view kSuffixes[] = {"", "index", "idx", "number", "num", "no", "nr", "id", "#"};
  constexpr std::pair<std::string_view, ColumnRole> kStems[] = {
      {"frame", ColumnRole::kFrame},       {"index", ColumnRole::kIndex},     {"idx", ColumnRole::kIndex},
      {"image", ColumnRole::kCounter},     {"img", ColumnRole::kCounter},     {"point", ColumnRole::kCounter},
      {"scanpoint", ColumnRole::kCounter}, {"trigger", ColumnRole::kCounter}, {"step", ColumnRole::kCounter},
      {"i", ColumnRole::kCounter},         {"n", ColumnRole::kCounter},       {"", ColumnRole::kCounter}};
  if (name.empty()) return ColumnRole::kUnnamed;
  std::string letters;
  for (const std::string& word : split_column_name(name)) letters += word;
  for (const auto& [stem, role] : kStems) {
    if (letters.starts_with(stem) && std::ranges::count(kSuffixes, letters.substr(stem.size())) > 0)
      return role;
  }
  return ColumnRole::kUnknown;
}

/// Makes one name of "x" and "(um)", which a space has separated.
std::vector<std::string_view> attach_units(const std::vector<std::string_view>& fields) {
  std::vector<std::string_view> names;
  for (const std::string_view field : fields) {
    if (!names.empty() && (field.starts_with('(') || field.starts_with('['))) {
      names.back() = {names.back().begin(), field.end()};
    } else {
      names.push_back(field);
    }
  }
  return names;
}

}  // namespace

std::vector<std::string_view> split_table_row(std::string_view line, char separator) {
  std::vector<std::string_view> fields;
  bool is_quoted = false;
  size_t begin = 0;
  for (size_t end = 0; end <= line.size(); ++end) {
    if (end < line.size()) {
      is_quoted ^= line[end] == '"';
      if (is_quoted || (line[end] != separator && !(separator == ' ' && line[end] == '\t'))) continue;
    }
    if (separator != ' ' || end > begin)
      fields.push_back(trim_text(line.substr(begin, end - begin), " \t\"'"));
    begin = end + 1;
  }
  while (!fields.empty() && fields.back().empty()) fields.pop_back();
  return fields;
}

Result<std::optional<PositionTableHeader>> parse_position_table_header(std::string_view line) {
  // numpy.savetxt writes the header as a comment.
  line = trim_text(line, "# ");
  for (const char separator : {'\t', ';', '|', ',', ' '}) {
    std::vector<std::string_view> names = split_table_row(line, separator);
    if (separator == ' ') names = attach_units(names);
    const std::vector<PositionColumn> x_columns = find_columns(names, "x");
    const std::vector<PositionColumn> y_columns = find_columns(names, "y");
    if (x_columns.empty() || y_columns.empty()) continue;
    if (x_columns.size() + y_columns.size() > 2) {
      return make_input_error("the header {} has more than one {} column", quote_input(line),
                              x_columns.size() > 1 ? 'x' : 'y');
    }
    PositionTableHeader header{separator, names.size(), {x_columns.front(), y_columns.front()}};
    for (size_t index = 0; index < names.size(); ++index) {
      if (std::ranges::count(header.columns, index, &PositionColumn::index) == 0)
        header.extra_columns.push_back({index, std::string(names[index]), find_column_role(names[index])});
    }
    return header;
  }
  return std::nullopt;
}

}  // namespace lockstep::ptycho
