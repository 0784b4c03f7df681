#pragma once

#include "net/datagram_socket.h"
#include "proto/health.pb.h"

namespace lockstep {

/// Returns the answer to the datagram's source, if any.
using ProbeHandler = std::function<std::optional<proto::Datagram>(const proto::Datagram&, TimePoint now)>;

/// Opens a socket for proto::Datagrams.
Result<std::unique_ptr<DatagramSocket>> open_probe_socket(EventLoop& loop, const Endpoint& endpoint,
                                                          std::string key, ProbeHandler handler);

/// Returns where a worker accepts gang connections and datagrams.
inline Endpoint get_gang_endpoint(const proto::WorkerAddress& address) {
  return {address.host(), static_cast<uint16_t>(address.gang_port())};
}

}  // namespace lockstep
