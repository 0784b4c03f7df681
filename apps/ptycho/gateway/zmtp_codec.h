// The part of ZeroMQ's wire protocol that a PULL or SUB socket needs (docs/formats/detector-connection.md).
// It performs no I/O.
#pragma once

#include <vector>

#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep::ptycho {

/// The signature and the major version, which all protocol versions share.
inline constexpr size_t kZmtpGreetingPrefixSizeBytes = 11;

struct ZmtpGreeting {
  bool has_commands = false;         ///< ZMTP 3.0 or later.
  bool supports_heartbeats = false;  ///< ZMTP 3.1 or later.
};

std::string encode_greeting_prefix();
/// These take the first kZmtpGreetingPrefixSizeBytes of the peer's greeting.
Result<size_t> get_greeting_size_bytes(std::string_view peer_prefix);
std::string encode_greeting_remainder(std::string_view peer_prefix, bool subscribes);
Result<ZmtpGreeting> parse_greeting(std::string_view greeting, bool subscribes);

std::string encode_ready_command(bool subscribes);
/// Checks that `command` is the READY of a PUSH socket, or of a PUB socket if `subscribes`.
Status check_ready_command(ByteSpan command, bool subscribes);
/// Returns the subscription to all messages.
std::string encode_subscription();
/// The peer closes the connection if it receives nothing more within `time_to_live`. Zero cancels that.
std::string encode_ping_command(Duration time_to_live);
/// Returns the PONG for a PING, and an empty string for any other command.
std::string encode_command_reply(ByteSpan command);

/// A message with the commands between its parts, or a single command.
struct ZmtpMessage {
  std::vector<ByteSpan> parts;
  std::vector<ByteSpan> commands;
};

/// Returns the size of the message at the start of `bytes`. If the result exceeds `bytes.size()`, it is a
/// lower bound and `message` is incomplete. Returns kInvalidArgument above kMaximumDetectorMessageSizeBytes.
Result<size_t> parse_zmtp_message(ByteSpan bytes, ZmtpMessage& message);

}  // namespace lockstep::ptycho
