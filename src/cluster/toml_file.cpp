#include "cluster/toml_file.h"

#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "common/file.h"

namespace lockstep {
namespace {

constexpr size_t kMaximumFileSizeBytes = size_t{4} << 20;

std::string format_value(const auto& value) {
  std::ostringstream stream;
  stream << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

}  // namespace

Result<TomlReader> TomlReader::open(const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaximumFileSizeBytes));
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: invalid TOML: {}", path.string(),
                      error.source().begin.line, error.description());
  }
  TomlReader reader;
  reader.path_ = std::filesystem::weakly_canonical(path);
  for (const auto& [key, node] : table) {
    Entry& entry = reader.entries_[std::string(key.str())];
    entry.line_number = node.source().begin.line;
    if (const auto* string = node.as_string()) entry.value = string->get();
    if (const auto* integer = node.as_integer()) entry.value = integer->get();
    if (const auto* array = node.as_array();
        array && (array->empty() || array->is_homogeneous<std::string>())) {
      auto& strings = entry.value.emplace<std::vector<std::string>>();
      for (const toml::node& element : *array) strings.push_back(element.as_string()->get());
    }
  }
  return reader;
}

template <typename Value>
Value TomlReader::get_value(const std::string& key, std::string_view type_name,
                            const std::optional<Value>& default_value) {
  known_keys_.push_back(key);
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) {
    if (!default_value) add_error(key, fmt::format("is missing; set it to {}", type_name));
    return default_value.value_or(Value());
  }
  if (const Value* value = std::get_if<Value>(&entry->second.value)) return *value;
  add_error(key, fmt::format("must be {}", type_name));
  return {};
}

std::string TomlReader::get_string(const std::string& key, const std::optional<std::string>& default_value) {
  std::string value = get_value(key, "a string in quotes", default_value);
  if (value.empty() && has_key(key)) add_error(key, "must not be empty");
  return value;
}

int64_t TomlReader::get_integer(const std::string& key, int64_t minimum, int64_t maximum,
                                std::optional<int64_t> default_value) {
  const int64_t value = get_value(key, "an integer without quotes", default_value);
  if (value < minimum || value > maximum) {
    add_error(key, fmt::format("is {}, but must be from {} to {}", value, minimum, maximum));
  }
  return value;
}

std::vector<std::string> TomlReader::get_strings(const std::string& key) {
  return get_value(key, "an array of strings", std::optional(std::vector<std::string>()));
}

std::filesystem::path TomlReader::get_path(const std::string& key,
                                           const std::optional<std::string>& default_value) {
  const std::string text = get_string(key, default_value);
  if (text.starts_with('~') || text.starts_with('$')) {
    add_error(key, fmt::format("starts with '{}', which is not expanded; write the full path", text.front()));
  }
  return (path_.parent_path() / text).lexically_normal();
}

Endpoint TomlReader::convert_endpoint(const std::string& key, const std::string& text) {
  const Result<Endpoint> endpoint = parse_endpoint(text);
  if (endpoint.ok()) return *endpoint;
  add_error(key, "is invalid: " + endpoint.status().message());
  return {};
}

Endpoint TomlReader::get_endpoint(const std::string& key, const std::optional<Endpoint>& default_value) {
  const std::string text = default_value ? get_string(key, "") : get_string(key);
  return text.empty() ? default_value.value_or(Endpoint()) : convert_endpoint(key, text);
}

std::vector<Endpoint> TomlReader::get_endpoints(const std::string& key) {
  std::vector<Endpoint> endpoints;
  for (const std::string& text : get_strings(key)) endpoints.push_back(convert_endpoint(key, text));
  if (endpoints.empty()) add_error(key, "needs at least one \"HOST:PORT\"");
  return endpoints;
}

void TomlReader::add_error(const std::string& key, std::string_view description) {
  if (!error_.ok()) return;
  const std::string line = has_key(key) ? fmt::format(":{}", entries_.at(key).line_number) : "";
  error_ = make_error(ErrorCode::kInvalidArgument, "{}{}: \"{}\" {}", path_.string(), line, key, description);
}

Status TomlReader::finish() {
  for (const auto& [key, entry] : entries_) {
    if (std::ranges::find(known_keys_, key) != known_keys_.end()) continue;
    std::string description = "is an unknown key; the keys are";
    for (const std::string& known_key : known_keys_) description += " " + known_key;
    // A misspelled key is the likely cause of a missing one, so it takes precedence.
    error_ = {};
    add_error(key, description);
    break;
  }
  return error_;
}

TomlWriter& TomlWriter::add(std::string_view key, std::string_view value) {
  text_ += fmt::format("{} = {}\n", key, format_value(toml::value<std::string>(value)));
  return *this;
}

TomlWriter& TomlWriter::add(std::string_view key, uint64_t value) {
  text_ += fmt::format("{} = {}\n", key, value);
  return *this;
}

TomlWriter& TomlWriter::add(std::string_view key, const std::vector<std::string>& values) {
  toml::array array;
  for (const std::string& value : values) array.push_back(value);
  text_ += fmt::format("{} = {}\n", key, format_value(array));
  return *this;
}

TomlWriter& TomlWriter::add(std::string_view key, const std::vector<Endpoint>& endpoints) {
  std::vector<std::string> values;
  for (const Endpoint& endpoint : endpoints) values.push_back(endpoint.to_string());
  return add(key, values);
}

Status TomlWriter::write_to(const std::filesystem::path& path) const {
  return write_file_atomically(path, text_);
}

}  // namespace lockstep
