// Bounded parsing of a JSON object.
#pragma once

#include <nlohmann/json.hpp>

#include "lockstep/types.h"
#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {

using Json = nlohmann::json;

inline Result<Json> parse_json_object(ByteSpan bytes) {
  constexpr size_t kMaximumSizeBytes = 16 << 20;
  if (bytes.size() > kMaximumSizeBytes) {
    return make_input_error("the JSON has {} bytes; the maximum is {}", bytes.size(), kMaximumSizeBytes);
  }
  Json object = Json::parse(to_string_view(bytes), nullptr, /*allow_exceptions=*/false);
  if (!object.is_object())
    return make_input_error("{} is not a JSON object", quote_input(to_string_view(bytes)));
  return object;
}

/// Returns null if `object` is not an object or lacks `key`.
inline const Json& get_json_field(const Json& object, std::string_view key) {
  static const Json kNull;
  const auto field = object.find(key);
  return field == object.end() ? kNull : *field;
}

/// Returns "" unless the field is a string.
inline std::string_view get_json_text(const Json& object, std::string_view key) {
  const auto* text = get_json_field(object, key).get_ptr<const std::string*>();
  return text == nullptr ? std::string_view() : *text;
}

inline Result<uint64_t> get_json_unsigned(const Json& object, std::string_view key) {
  const Json& field = get_json_field(object, key);
  if (!field.is_number_unsigned()) return make_input_error("{} is absent or not an unsigned integer", key);
  return field.get<uint64_t>();
}

}  // namespace lockstep::ptycho
