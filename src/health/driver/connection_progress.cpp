#include "health/driver/connection_progress.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <array>

namespace lockstep {
namespace {

/// tcpi_snd_wnd exists from Linux 5.4 on. Earlier headers lack it, and earlier kernels leave it zero.
union TcpStatistics {
  static constexpr size_t kSendWindowIndex = 57;

  std::array<uint32_t, kSendWindowIndex + 1> words;
  tcp_info info;
};

}  // namespace

Duration ConnectionProgress::measure_stall(Duration active_time) {
  TcpStatistics statistics{};
  const tcp_info& info = statistics.info;
  socklen_t size_bytes = sizeof(statistics);
  if (::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &statistics, &size_bytes) != 0) return {};
  const bool has_delivered =
      std::exchange(acknowledged_size_bytes, info.tcpi_bytes_acked) != info.tcpi_bytes_acked;
  const bool is_waiting = (info.tcpi_unacked > 0 && statistics.words[TcpStatistics::kSendWindowIndex] > 0) ||
                          info.tcpi_probes > 0;
  if (has_delivered || !is_waiting) progress_time = active_time;
  return active_time - progress_time;
}

}  // namespace lockstep
