#include "net/endpoint.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <linux/if_link.h>
#include <net/if.h>
#include <netdb.h>

#include <charconv>
#include <fstream>
#include <memory>

#include "common/file_descriptor.h"

namespace lockstep {

std::string Endpoint::to_string() const {
  if (host.find(':') != std::string::npos) return fmt::format("[{}]:{}", host, port);
  return fmt::format("{}:{}", host, port);
}

Result<Endpoint> parse_endpoint(std::string_view text) {
  const Status error =
      make_error(ErrorCode::kInvalidArgument, "\"{}\" is not HOST:PORT with a port from 0 to 65535", text);
  const size_t separator_index = text.rfind(':');
  if (separator_index == std::string_view::npos) return error;
  std::string_view host = text.substr(0, separator_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find_first_of(":/ ") != std::string_view::npos) {
    return error;
  }
  uint16_t port = 0;
  const char* end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data() + separator_index + 1, end, port);
  if (host.empty() || parsed.ec != std::errc() || parsed.ptr != end) return error;
  return Endpoint{std::string(host), port};
}

Result<std::string> get_interface_address(const std::string& interface_name) {
  ifaddrs* first_entry = nullptr;
  if (::getifaddrs(&first_entry) != 0) return make_errno_error("getifaddrs");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first_entry, ::freeifaddrs);
  std::string other_names;
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    if (entry->ifa_name == interface_name) {
      char text[INET_ADDRSTRLEN];
      ::inet_ntop(AF_INET, &reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr, text,
                  sizeof(text));
      return std::string(text);
    }
    other_names += fmt::format(" {}", entry->ifa_name);
  }
  return make_error(ErrorCode::kNotFound, "interface \"{}\" has no IPv4 address; these have one:{}",
                    interface_name, other_names);
}

std::vector<std::string> list_interface_addresses() {
  ifaddrs* first_entry = nullptr;
  if (::getifaddrs(&first_entry) != 0) return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first_entry, ::freeifaddrs);
  std::vector<std::string> addresses;
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || (entry->ifa_flags & IFF_LOOPBACK) != 0) continue;
    const socklen_t size_bytes =
        entry->ifa_addr->sa_family == AF_INET6 ? sizeof(sockaddr_in6) : sizeof(sockaddr_in);
    char text[NI_MAXHOST];
    if (::getnameinfo(entry->ifa_addr, size_bytes, text, sizeof(text), nullptr, 0, NI_NUMERICHOST) == 0 &&
        std::string_view(text).find('%') == std::string_view::npos)
      addresses.emplace_back(text);
  }
  return addresses;
}

std::string find_source_interface(const std::string& host) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* target = nullptr;
  if (::getaddrinfo(host.c_str(), nullptr, &hints, &target) != 0) return {};
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> target_owner(target, ::freeaddrinfo);
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_in source{};
  socklen_t size_bytes = sizeof(source);
  ifaddrs* first_entry = nullptr;
  if (::connect(socket.get(), target->ai_addr, target->ai_addrlen) != 0 ||
      ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&source), &size_bytes) != 0 ||
      ::getifaddrs(&first_entry) != 0)
    return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first_entry, ::freeifaddrs);
  for (const ifaddrs* entry = first_entry; entry != nullptr; entry = entry->ifa_next) {
    const auto* address = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr);
    if (address != nullptr && address->sin_family == AF_INET &&
        address->sin_addr.s_addr == source.sin_addr.s_addr)
      return entry->ifa_name;
  }
  return {};
}

uint32_t count_received_bytes() {
  // proc_net(5) has the format. Unlike getifaddrs, this does not wait for the kernel's routing lock.
  std::ifstream table("/proc/net/dev");
  uint32_t total_bytes = 0;
  for (std::string line; std::getline(table, line);) {
    const size_t colon_index = line.find(':');
    if (colon_index != std::string::npos && !line.substr(0, colon_index).ends_with(" lo"))
      total_bytes += static_cast<uint32_t>(std::strtoull(line.c_str() + colon_index + 1, nullptr, 10));
  }
  return total_bytes;
}

}  // namespace lockstep
