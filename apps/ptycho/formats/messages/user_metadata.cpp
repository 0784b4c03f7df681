#include "ptycho/formats/messages/user_metadata.h"

#include <fmt/format.h>

#include "ptycho/formats/messages/json_message.h"
#include "ptycho/formats/messages/stream_formats.h"

namespace lockstep::ptycho {
namespace {

using Kind = CborItem::Kind;

/// Returns `text` itself unless it is JSON of a bounded depth.
Json parse_user_text(std::string_view text) {
  if (text.empty()) return {};
  int maximum_depth = 0;
  const auto record_depth = [&](int depth, Json::parse_event_t, Json&) {
    maximum_depth = std::max(maximum_depth, depth);
    return true;
  };
  if (text.size() > kMaximumUserMetadataSizeBytes) return text;
  Json value = Json::parse(text, record_depth, /*allow_exceptions=*/false);
  if (value.is_discarded() || maximum_depth > kMaximumUserMetadataDepth) return text;
  return value;
}

/// Binary data, such as a mask, becomes null and is omitted from a map.
Json convert_to_json(const CborItem& item) {
  Json value;
  switch (item.kind) {
    case Kind::kUnsigned:
      return item.integer;
    case Kind::kNumber:
      return item.integer == 0 ? Json(item.number) : Json(static_cast<int64_t>(-item.integer));
    case Kind::kBoolean:
      return item.integer != 0;
    case Kind::kText:
      return item.get_text();
    case Kind::kTag:
      return item.integer == kMultidimensionalArrayTag ? value : convert_to_json(item.children.front());
    case Kind::kArray:
      value = Json::array();
      for (const CborItem& element : item.children) value.push_back(convert_to_json(element));
      return value;
    case Kind::kMap:
      if (item.children.empty()) value = Json::object();
      for (size_t index = 0; index < item.children.size(); index += 2) {
        const CborItem& key = item.children[index];
        Json element = convert_to_json(item.children[index + 1]);
        if (element.is_null() && item.children[index + 1].kind != Kind::kNull) continue;
        value[key.get_number() ? fmt::to_string(*key.get_number()) : std::string(key.get_text())] =
            std::move(element);
      }
      return value;
    default:
      return value;
  }
}

std::string combine_metadata(Json user_data, Json detector) {
  Json metadata = Json::object();
  if (user_data.is_object()) {
    metadata = std::move(user_data);
  } else if (!user_data.is_null()) {
    metadata["user_data"] = std::move(user_data);
  }
  if (detector.is_object()) metadata.emplace("detector_settings", std::move(detector));
  if (metadata.empty()) return {};
  std::string text = metadata.dump(-1, ' ', false, Json::error_handler_t::replace);
  if (text.size() <= kMaximumUserMetadataSizeBytes) return text;
  // Refusing the start message would cost the scan its geometry.
  return Json{{"error", fmt::format("the metadata had {} bytes; the maximum is {}", text.size(),
                                    kMaximumUserMetadataSizeBytes)}}
      .dump();
}

}  // namespace

std::string make_stream_v1_user_metadata(std::string_view configuration, std::string_view appendix) {
  return combine_metadata(parse_user_text(appendix), parse_user_text(configuration));
}

std::string make_stream_v2_user_metadata(const CborItem& fields) {
  Json detector = convert_to_json(fields);
  Json user_data = std::move(detector["user_data"]);
  for (const char* key : {"type", "user_data"}) detector.erase(key);
  if (user_data.is_string()) user_data = parse_user_text(user_data.get<std::string>());
  return combine_metadata(std::move(user_data), std::move(detector));
}

}  // namespace lockstep::ptycho
