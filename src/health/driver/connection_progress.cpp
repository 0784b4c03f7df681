#include "health/driver/connection_progress.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace lockstep {
namespace {

constexpr uint32_t kSampleSegmentCount = 200;
/// TCP loses segments on healthy links whenever it fills their queues.
constexpr double kCongestionLossFraction = 0.025;

}  // namespace

Duration ConnectionProgress::measure_stall(Duration active_time, LinkMonitor& monitor) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  if (::getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0) return {};
  const bool has_delivered =
      std::exchange(acknowledged_size_bytes_, info.tcpi_bytes_acked) != info.tcpi_bytes_acked;
  // The receiver reports each needless retransmission as a duplicate.
  const uint32_t lost_segment_count = std::max<int64_t>(
      lost_segment_count_, int64_t{info.tcpi_total_retrans} - int64_t{info.tcpi_dsack_dups});
  if (const uint32_t sent_count = info.tcpi_data_segs_out - segment_count_;
      sent_count >= kSampleSegmentCount) {
    const uint32_t lost_count = lost_segment_count - std::exchange(lost_segment_count_, lost_segment_count);
    segment_count_ += sent_count;
    if (lost_count > kCongestionLossFraction * sent_count)
      monitor.record_packets(peer_id_, sent_count, lost_count);
  }

  const bool is_waiting = (info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0) && info.tcpi_snd_wnd > 0;
  if (has_delivered || !is_waiting || !progress_time_) progress_time_ = active_time;
  return active_time - *progress_time_;
}

}  // namespace lockstep
