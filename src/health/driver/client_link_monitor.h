#pragma once

#include "health/link_monitor.h"
#include "net/datagram_socket.h"

namespace lockstep {

/// Runs a LinkMonitor on `loop` for a process that is not a worker.
class ClientLinkMonitor {
 public:
  ClientLinkMonitor(EventLoop& loop, std::string data_key);

  LinkMonitor& get_monitor() { return monitor_; }

 private:
  void send_datagram(const proto::WorkerAddress& address, const proto::Datagram& datagram);

  EventLoop& loop_;
  std::string data_key_;
  LinkMonitor monitor_;
  std::map<std::string, std::unique_ptr<DatagramSocket>> sockets_;  ///< By wildcard address.
  Timer tick_timer_;
};

}  // namespace lockstep
