// What the TCP and UDP sockets of src/net share. Other directories do not include it.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <optional>

#include "common/file_descriptor.h"
#include "net/endpoint.h"
#include "net/event_loop.h"

namespace lockstep {

using SocketAddress = asio::ip::tcp::endpoint;

/// An option that the kernel does not know has no effect.
void set_socket_option(const FileDescriptor& socket, int level, int option, int value = 1);

std::optional<SocketAddress> parse_numeric_address(const Endpoint& endpoint);
/// Blocks while it resolves a host name.
Result<SocketAddress> resolve_listen_address(EventLoop& loop, const Endpoint& endpoint);

}  // namespace lockstep
