#include "health/driver/probe_socket.h"

namespace lockstep {

Result<std::unique_ptr<DatagramSocket>> open_probe_socket(EventLoop& loop, const Endpoint& endpoint,
                                                          std::string key, ProbeHandler handler) {
  return DatagramSocket::open(
      loop, endpoint, std::move(key),
      [handler = std::move(handler)](const std::string& body) -> std::optional<std::string> {
        proto::Datagram datagram;
        if (!datagram.ParseFromString(body)) return std::nullopt;
        const std::optional<proto::Datagram> answer = handler(datagram, Clock::now());
        if (!answer) return std::nullopt;
        return answer->SerializeAsString();
      });
}

}  // namespace lockstep
