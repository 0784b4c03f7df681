// TOML files with top-level keys only.
#pragma once

#include <filesystem>
#include <map>
#include <variant>
#include <vector>

#include "net/endpoint.h"

namespace lockstep {

/// A getter without a default requires its key. After an error, getters return placeholders, and finish()
/// returns the error with its file, line and key.
class TomlReader {
 public:
  static Result<TomlReader> open(const std::filesystem::path& path);

  bool has_key(const std::string& key) const { return entries_.contains(key); }
  std::string get_string(const std::string& key, const std::optional<std::string>& default_value = {});
  int64_t get_integer(const std::string& key, int64_t minimum, int64_t maximum,
                      std::optional<int64_t> default_value = {});
  /// The default is an empty array.
  std::vector<std::string> get_strings(const std::string& key);
  /// A relative path starts at the file's directory.
  std::filesystem::path get_path(const std::string& key,
                                 const std::optional<std::string>& default_value = {});
  Endpoint get_endpoint(const std::string& key, const std::optional<Endpoint>& default_value = {});
  /// Requires at least one.
  std::vector<Endpoint> get_endpoints(const std::string& key);

  void add_error(const std::string& key, std::string_view description);
  /// Also reports a key that no getter has asked for.
  Status finish();

 private:
  struct Entry {
    std::variant<std::monostate, std::string, int64_t, std::vector<std::string>> value;
    uint32_t line_number = 0;
  };

  template <typename Value>
  Value get_value(const std::string& key, std::string_view type_name,
                  const std::optional<Value>& default_value);
  Endpoint convert_endpoint(const std::string& key, const std::string& text);

  std::filesystem::path path_;
  std::map<std::string, Entry> entries_;
  std::vector<std::string> known_keys_;
  Status error_;
};

class TomlWriter {
 public:
  TomlWriter& add(std::string_view key, std::string_view value);
  TomlWriter& add(std::string_view key, uint64_t value);
  TomlWriter& add(std::string_view key, const std::vector<std::string>& values);
  TomlWriter& add(std::string_view key, const std::vector<Endpoint>& endpoints);

  Status write_to(const std::filesystem::path& path) const;

 private:
  std::string text_;
};

}  // namespace lockstep
