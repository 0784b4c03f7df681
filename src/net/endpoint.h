#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "lockstep/status.h"

namespace lockstep {

struct Endpoint {
  std::string host;  ///< An IPv4 address, an IPv6 address or a host name.
  uint16_t port = 0;

  /// Returns "HOST:PORT", with an IPv6 address in brackets.
  std::string to_string() const;
  friend bool operator==(const Endpoint&, const Endpoint&) = default;
};

/// Parses the format of Endpoint::to_string.
Result<Endpoint> parse_endpoint(std::string_view text);

/// Returns the first IPv4 address of the network interface `interface_name`.
Result<std::string> get_interface_address(const std::string& interface_name);

/// Returns this machine's IP addresses, except those of loopback interfaces and link-local IPv6 addresses.
/// It can block for seconds while any process creates or deletes network interfaces.
std::vector<std::string> list_interface_addresses();

/// Returns the interface with the IPv4 address from which this machine reaches `host`, or an empty string. It
/// sends no packet to `host`, but blocks to resolve a name.
std::string find_source_interface(const std::string& host);

/// Returns the bytes that all interfaces except the loopback have received, modulo 2^32.
uint32_t count_received_bytes();

}  // namespace lockstep
