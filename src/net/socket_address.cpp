#include "net/socket_address.h"

#include <sys/socket.h>

namespace lockstep {

void set_socket_option(const FileDescriptor& socket, int level, int option, int value) {
  ::setsockopt(socket.get(), level, option, &value, sizeof(value));
}

std::optional<SocketAddress> parse_numeric_address(const Endpoint& endpoint) {
  asio::error_code error;
  const asio::ip::address address = asio::ip::make_address(endpoint.host, error);
  if (error) return std::nullopt;
  return SocketAddress(address, endpoint.port);
}

Result<SocketAddress> resolve_listen_address(EventLoop& loop, const Endpoint& endpoint) {
  if (const auto address = parse_numeric_address(endpoint)) return *address;
  asio::error_code error;
  const auto entries = asio::ip::tcp::resolver(loop.get_context())
                           .resolve(endpoint.host, std::to_string(endpoint.port), error);
  if (error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve \"{}\": {}", endpoint.host,
                      error.message());
  }
  return entries.begin()->endpoint();
}

}  // namespace lockstep
