// A serialized message after its CRC-32C.
#pragma once

#include <optional>
#include <string>

#include "common/checksum.h"

namespace lockstep::storage {

inline std::string encode_checksum(std::string_view body) {
  const uint32_t crc32c = compute_crc32c(to_bytes(body));
  return {reinterpret_cast<const char*>(&crc32c), sizeof(crc32c)};
}

template <typename Message>
std::string encode_checksummed(const Message& message) {
  const std::string body = message.SerializeAsString();
  return encode_checksum(body) + body;
}

/// Returns nothing if `content` is corrupt.
template <typename Message>
std::optional<Message> decode_checksummed(std::string_view content) {
  const std::string body(content.substr(std::min(content.size(), sizeof(uint32_t))));
  Message message;
  if (content.starts_with(encode_checksum(body)) && message.ParseFromString(body)) return message;
  return std::nullopt;
}

}  // namespace lockstep::storage
