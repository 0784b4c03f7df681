#include "health/driver/connection_progress.h"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>
#include <functional>
#include <system_error>

namespace lockstep {
namespace {

// The TCP states of <netinet/tcp.h>, which conflicts with <linux/tcp.h>.
constexpr uint8_t kEstablishedState = 1;
constexpr uint8_t kSynSentState = 2;
constexpr uint8_t kListenState = 10;
/// Window probes can be up to 120 s apart, so the loss of one or two is no evidence of a cut.
constexpr uint32_t kMinimumUnansweredProbeCount = 3;
/// netlink(7): the kernel sends a dump in datagrams of at most this size.
constexpr size_t kDumpBufferSizeBytes = size_t{32} << 10;

/// tcpi_snd_wnd exists from Linux 5.4 on. Earlier headers lack it, and earlier kernels leave it zero.
union TcpStatistics {
  static constexpr size_t kSendWindowIndex = 57;

  std::array<uint32_t, kSendWindowIndex + 1> words;
  tcp_info info;
};

TcpSample make_sample(const TcpStatistics& statistics, uint32_t queued_size_bytes) {
  const tcp_info& info = statistics.info;
  const bool is_connecting = info.tcpi_state == kSynSentState;
  const bool has_open_window = statistics.words[TcpStatistics::kSendWindowIndex] > 0;
  return {.acknowledged_size_bytes = info.tcpi_bytes_acked,
          .queued_size_bytes = queued_size_bytes,
          .unanswered_probe_count = info.tcpi_probes,
          .has_segments_in_flight = is_connecting || (info.tcpi_unacked > 0 && has_open_window),
          .is_closed = !is_connecting && info.tcpi_state != kEstablishedState};
}

std::string format_peer_address(const inet_diag_msg& description) {
  in6_addr address{};
  std::memcpy(&address, description.id.idiag_dst, sizeof(address));
  char text[INET6_ADDRSTRLEN] = {};
  if (description.idiag_family == AF_INET6 && IN6_IS_ADDR_V4MAPPED(&address)) {
    ::inet_ntop(AF_INET, &description.id.idiag_dst[3], text, sizeof(text));
  } else {
    ::inet_ntop(description.idiag_family, &address, text, sizeof(text));
  }
  return text;
}

using SocketVisitor = std::function<void(const inet_diag_msg&, const TcpStatistics&)>;

void parse_socket(nlmsghdr& header, const SocketVisitor& visitor) {
  auto* description = static_cast<inet_diag_msg*>(NLMSG_DATA(&header));
  TcpStatistics statistics{};
  auto size_bytes = static_cast<int>(NLMSG_PAYLOAD(&header, sizeof(*description)));
  for (auto* attribute = reinterpret_cast<rtattr*>(description + 1); RTA_OK(attribute, size_bytes);
       attribute = RTA_NEXT(attribute, size_bytes)) {
    if (attribute->rta_type != INET_DIAG_INFO) continue;
    std::memcpy(&statistics, RTA_DATA(attribute),
                std::min<size_t>(RTA_PAYLOAD(attribute), sizeof(statistics)));
  }
  visitor(*description, statistics);
}

/// Both NLMSG_DONE and NLMSG_ERROR begin with a negated error number. A missing module gives the former.
Status check_dump_result(nlmsghdr& header) {
  int result = 0;
  std::memcpy(&result, NLMSG_DATA(&header), std::min<size_t>(sizeof(result), NLMSG_PAYLOAD(&header, 0)));
  if (result >= 0) return {};
  return make_error(ErrorCode::kUnavailable, "the kernel lists no TCP sockets ({}); it needs tcp_diag",
                    std::generic_category().message(-result));
}

/// See sock_diag(7).
Status dump_sockets(uint8_t family, uint8_t protocol, uint32_t state_mask, const SocketVisitor& visitor) {
  const FileDescriptor netlink(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  struct Request {
    nlmsghdr header;
    inet_diag_req_v2 selection;
  };
  const Request request{{.nlmsg_len = sizeof(Request),
                         .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                         .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
                        {.sdiag_family = family,
                         .sdiag_protocol = protocol,
                         .idiag_ext = 1U << (INET_DIAG_INFO - 1),
                         .idiag_states = state_mask}};
  if (!netlink.is_valid() || ::send(netlink.get(), &request, sizeof(request), 0) < 0)
    return make_errno_error("request the list of TCP sockets");
  alignas(nlmsghdr) std::array<char, kDumpBufferSizeBytes> buffer;
  while (true) {
    ssize_t size_bytes = ::recv(netlink.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size_bytes <= 0) return make_errno_error("read the list of TCP sockets");
    for (auto* header = reinterpret_cast<nlmsghdr*>(buffer.data()); NLMSG_OK(header, size_bytes);
         header = NLMSG_NEXT(header, size_bytes)) {
      if (header->nlmsg_type == NLMSG_DONE || header->nlmsg_type == NLMSG_ERROR)
        return check_dump_result(*header);
      parse_socket(*header, visitor);
    }
  }
}

Status visit_sockets(uint32_t state_mask, const SocketVisitor& visitor, uint8_t protocol = IPPROTO_TCP) {
  LOCKSTEP_RETURN_IF_ERROR(dump_sockets(AF_INET, protocol, state_mask, visitor));
  return dump_sockets(AF_INET6, protocol, state_mask, visitor);
}

}  // namespace

TcpSample sample_connection(const FileDescriptor& socket) {
  TcpStatistics statistics{};
  socklen_t size_bytes = sizeof(statistics);
  int queued_size_bytes = 0;
  if (::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &statistics, &size_bytes) != 0 ||
      ::ioctl(socket.get(), SIOCOUTQ, &queued_size_bytes) != 0)
    return {};
  return make_sample(statistics, queued_size_bytes);
}

Result<std::map<uint64_t, SendingSocket>> list_sending_sockets(uint8_t protocol) {
  std::map<uint64_t, SendingSocket> sockets;
  const auto add_socket = [&](const inet_diag_msg& description, const TcpStatistics& statistics) {
    // A SYN counts as one queued byte.
    if (description.idiag_wqueue == 0) return;
    sockets[description.idiag_inode] = {format_peer_address(description),
                                        make_sample(statistics, description.idiag_wqueue)};
  };
  LOCKSTEP_RETURN_IF_ERROR(
      visit_sockets(1U << kEstablishedState | 1U << kSynSentState, add_socket, protocol));
  return sockets;
}

Result<std::map<uint64_t, OpenSocket>> list_open_sockets() {
  std::map<uint64_t, OpenSocket> sockets;
  const auto add_socket = [&](const inet_diag_msg& description, const TcpStatistics& statistics) {
    sockets[description.idiag_inode] = {
        .local_port = ntohs(description.id.idiag_sport),
        .peer_port = ntohs(description.id.idiag_dport),
        .unread_size_bytes = description.idiag_state == kListenState ? 0 : description.idiag_rqueue,
        .acknowledged_size_bytes = statistics.info.tcpi_bytes_acked,
        .received_size_bytes = statistics.info.tcpi_bytes_received};
  };
  LOCKSTEP_RETURN_IF_ERROR(visit_sockets(1U << kEstablishedState | 1U << kListenState, add_socket));
  return sockets;
}

Result<std::set<std::string>> list_recent_senders(Duration duration) {
  std::set<std::string> addresses;
  const auto add_socket = [&](const inet_diag_msg& description, const TcpStatistics& statistics) {
    // Until the first data, the time counts from the handshake, which the kernel of a stopped process
    // answers.
    if (statistics.info.tcpi_data_segs_in > 0 &&
        std::chrono::milliseconds(statistics.info.tcpi_last_data_recv) <= duration)
      addresses.insert(format_peer_address(description));
  };
  LOCKSTEP_RETURN_IF_ERROR(visit_sockets(1U << kEstablishedState, add_socket));
  return addresses;
}

void ConnectionProgress::add_sample(const TcpSample& sample, Duration active_time) {
  const bool has_delivered = std::exchange(acknowledged_size_bytes_, sample.acknowledged_size_bytes) !=
                             sample.acknowledged_size_bytes;
  // Without queued bytes, a probe is a keepalive.
  const bool has_sent = sample.has_segments_in_flight || sample.is_closed;
  const bool is_waiting = sample.queued_size_bytes > 0 && (has_sent || sample.unanswered_probe_count > 0);
  is_transferring_ = has_delivered || is_waiting;
  if (has_delivered || !is_waiting) progress_time_ = active_time;
  const bool has_evidence = has_sent || sample.unanswered_probe_count >= kMinimumUnansweredProbeCount;
  stall_duration_ = has_evidence ? active_time - progress_time_ : Duration{};
}

}  // namespace lockstep
