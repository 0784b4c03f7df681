#include "health/driver/client_link_monitor.h"

#include "common/random.h"
#include "health/driver/probe_socket.h"

namespace lockstep {

ClientLinkMonitor::ClientLinkMonitor(EventLoop& loop, std::string data_key)
    : loop_(loop),
      data_key_(std::move(data_key)),
      monitor_({}, generate_random_id(), std::bind_front(&ClientLinkMonitor::send_datagram, this),
               Clock::now()),
      tick_timer_(loop) {
  tick_timer_.start_periodic(kProbeInterval, [this] { monitor_.handle_tick(Clock::now()); });
}

void ClientLinkMonitor::send_datagram(const proto::WorkerAddress& address, const proto::Datagram& datagram) {
  const std::string wildcard_address = address.host().find(':') == std::string::npos ? "0.0.0.0" : "::";
  std::unique_ptr<DatagramSocket>& socket = sockets_[wildcard_address];
  if (!socket) {
    auto opened_socket = open_probe_socket(loop_, {wildcard_address}, data_key_,
                                           std::bind_front(&LinkMonitor::handle_datagram, &monitor_));
    if (!opened_socket.ok()) return;  // The next probe tries again.
    socket = *std::move(opened_socket);
  }
  socket->send_datagram(get_gang_endpoint(address), datagram.SerializeAsString());
}

}  // namespace lockstep
