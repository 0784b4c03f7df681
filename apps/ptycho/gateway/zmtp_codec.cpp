#include "ptycho/gateway/zmtp_codec.h"

#include <strings.h>

#include "ptycho/formats/input_error.h"
#include "ptycho/formats/messages/detector_message.h"

namespace lockstep::ptycho {
namespace {

using namespace std::literals;

constexpr uint8_t kMoreFlag = 1;
constexpr uint8_t kLongSizeFlag = 2;
constexpr uint8_t kCommandFlag = 4;
constexpr size_t kMaximumPartCount = 1024;
constexpr size_t kMaximumPingContextSizeBytes = 16;

constexpr size_t kVersionOffset = 10;
constexpr size_t kGreetingSizeBytes = 64;
/// ZMTP 2.0 has the revision 1, followed by the socket type and an empty identity.
constexpr char kVersion2Revision = 1;
constexpr size_t kVersion2GreetingSizeBytes = 14;
enum Version2SocketType : char { kPub = 1, kSub = 2, kPull = 7, kPush = 8 };

constexpr std::string_view kReadyName = "\5READY";
constexpr std::string_view kPingName = "\4PING";
constexpr std::string_view kSocketTypeProperty = "Socket-Type";

std::string encode_short_frame(uint8_t flags, const std::string& body) {
  return std::string{static_cast<char>(flags), static_cast<char>(body.size())} + body;
}

uint64_t parse_big_endian(std::string_view bytes) {
  uint64_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

/// Removes and returns the first `size_bytes` of `bytes`, or all if there are fewer.
std::string_view take_bytes(std::string_view& bytes, size_t size_bytes) {
  const std::string_view prefix = bytes.substr(0, size_bytes);
  bytes.remove_prefix(prefix.size());
  return prefix;
}

std::string_view get_peer_socket_type(bool subscribes) { return subscribes ? "PUB" : "PUSH"; }

}  // namespace

std::string encode_greeting_prefix() { return "\xFF\0\0\0\0\0\0\0\1\x7F\3"s; }

Result<size_t> get_greeting_size_bytes(std::string_view peer_prefix) {
  if (peer_prefix[0] != '\xFF' || (peer_prefix[kVersionOffset - 1] & 1) == 0 ||
      peer_prefix[kVersionOffset] == 0)
    return make_input_error("the peer is not a ZeroMQ socket with ZMTP 2.0 or later");
  return peer_prefix[kVersionOffset] == kVersion2Revision ? kVersion2GreetingSizeBytes : kGreetingSizeBytes;
}

std::string encode_greeting_remainder(std::string_view peer_prefix, bool subscribes) {
  if (peer_prefix[kVersionOffset] == kVersion2Revision) return {subscribes ? kSub : kPull, 0, 0};
  // A subscriber announces ZMTP 3.0, whose form of a subscription every publisher accepts.
  std::string remainder = subscribes ? "\0NULL"s : "\1NULL"s;
  remainder.resize(kGreetingSizeBytes - kZmtpGreetingPrefixSizeBytes);
  return remainder;
}

Result<ZmtpGreeting> parse_greeting(std::string_view greeting, bool subscribes) {
  if (greeting[kVersionOffset] == kVersion2Revision) {
    if (greeting.ends_with(std::string{subscribes ? kPub : kPush, 0, 0})) return ZmtpGreeting{};
    return make_input_error("the detector's socket is not an anonymous {} socket",
                            get_peer_socket_type(subscribes));
  }
  const std::string_view mechanism = greeting.substr(kVersionOffset + 2);
  if (!mechanism.starts_with("NULL\0"sv)) {
    return make_input_error("the detector's security mechanism is {}, expected NULL",
                            quote_input(mechanism.substr(0, mechanism.find('\0'))));
  }
  return ZmtpGreeting{.has_commands = true,
                      .supports_heartbeats = greeting.substr(kVersionOffset, 2) >= "\3\1"};
}

std::string encode_ready_command(bool subscribes) {
  return encode_short_frame(
      kCommandFlag, fmt::format("{}{:c}{}{}", kReadyName, kSocketTypeProperty.size(), kSocketTypeProperty,
                                subscribes ? "\0\0\0\3SUB"sv : "\0\0\0\4PULL"sv));
}

Status check_ready_command(ByteSpan command, bool subscribes) {
  std::string_view properties = to_string_view(command);
  if (take_bytes(properties, kReadyName.size()) != kReadyName)
    return make_input_error("the detector refused the connection with {}",
                            quote_input(to_string_view(command)));
  std::string_view socket_type;
  while (!properties.empty()) {
    const std::string name(take_bytes(properties, parse_big_endian(take_bytes(properties, 1))));
    const std::string_view value = take_bytes(properties, parse_big_endian(take_bytes(properties, 4)));
    if (::strcasecmp(name.c_str(), kSocketTypeProperty.data()) == 0) socket_type = value;
  }
  if (socket_type == get_peer_socket_type(subscribes) || (subscribes && socket_type == "XPUB")) return {};
  return make_input_error("the detector's socket type is {}, expected {}", quote_input(socket_type),
                          get_peer_socket_type(subscribes));
}

std::string encode_subscription() { return encode_short_frame(0, "\1"); }

std::string encode_ping_command(Duration time_to_live) {
  const auto deciseconds = time_to_live / 100ms;
  return encode_short_frame(kCommandFlag, std::string(kPingName) + static_cast<char>(deciseconds >> 8) +
                                              static_cast<char>(deciseconds));
}

std::string encode_command_reply(ByteSpan command) {
  std::string_view body = to_string_view(command);
  if (take_bytes(body, kPingName.size()) != kPingName) return {};
  take_bytes(body, sizeof(uint16_t));  // The time to live.
  return encode_short_frame(kCommandFlag, "\4PONG"s.append(body.substr(0, kMaximumPingContextSizeBytes)));
}

Result<size_t> parse_zmtp_message(ByteSpan bytes, ZmtpMessage& message) {
  message.parts.clear();
  message.commands.clear();
  for (size_t offset = 0; message.parts.size() + message.commands.size() < kMaximumPartCount;) {
    if (offset == bytes.size()) return offset + 1;
    const auto flags = static_cast<uint8_t>(bytes[offset++]);
    const size_t body_offset = offset + ((flags & kLongSizeFlag) != 0 ? sizeof(uint64_t) : 1);
    if (body_offset > bytes.size()) return body_offset;
    const uint64_t body_size_bytes =
        parse_big_endian(to_string_view(bytes.subspan(offset, body_offset - offset)));
    offset = body_offset + body_size_bytes;
    if (std::max(body_size_bytes, offset) > kMaximumDetectorMessageSizeBytes) {
      return make_input_error("a message with a part of {} bytes exceeds the limit of {} bytes",
                              body_size_bytes, kMaximumDetectorMessageSizeBytes);
    }
    if (offset > bytes.size()) return offset;
    const bool is_command = (flags & kCommandFlag) != 0;
    (is_command ? message.commands : message.parts).push_back(bytes.subspan(body_offset, body_size_bytes));
    if (is_command ? message.parts.empty() : (flags & kMoreFlag) == 0) return offset;
  }
  return make_input_error("a message exceeds the limit of {} parts", kMaximumPartCount);
}

}  // namespace lockstep::ptycho
