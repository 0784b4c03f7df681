#include "health/driver/connection_progress.h"

#include <linux/tcp.h>
#include <netinet/in.h>

namespace lockstep {

Duration ConnectionProgress::measure_stall(Duration active_time) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  if (::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0) return {};
  const bool has_delivered =
      std::exchange(acknowledged_size_bytes, info.tcpi_bytes_acked) != info.tcpi_bytes_acked;
  const bool is_waiting = (info.tcpi_unacked > 0 && info.tcpi_snd_wnd > 0) || info.tcpi_probes > 0;
  if (has_delivered || !is_waiting) progress_time = active_time;
  return active_time - progress_time;
}

}  // namespace lockstep
