// Authenticated UDP datagrams (docs/formats/transport.md).
#pragma once

#include <optional>

#include "net/endpoint.h"
#include "net/event_loop.h"
#include "proto/health.pb.h"

namespace lockstep {

class DatagramSocket {
 public:
  /// Gets each datagram with a valid MAC, and returns the answer to its source, if any.
  /// It must not destroy the socket.
  using Handler = std::function<std::optional<proto::Datagram>(const proto::Datagram&)>;

  /// Port 0 selects a free port.
  static Result<std::unique_ptr<DatagramSocket>> open(EventLoop& loop, const Endpoint& endpoint,
                                                      std::string key, Handler handler);
  virtual ~DatagramSocket() = default;

  /// Never blocks. Any error loses the datagram, as does the time in which a host name is first resolved.
  virtual void send_datagram(const Endpoint& endpoint, const proto::Datagram& datagram) = 0;
};

}  // namespace lockstep
