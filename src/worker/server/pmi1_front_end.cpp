#include "worker/server/pmi1_front_end.h"

#include <sys/socket.h>
#include <unistd.h>

#include <array>

namespace lockstep {

Pmi1FrontEnd::Pmi1FrontEnd(EventLoop& loop, FileDescriptor socket, RankSession& rank,
                           Pmi1Session::Options options, Callbacks callbacks)
    : socket_(std::move(socket)),
      watcher_(loop, socket_.get()),
      rank_(rank),
      session_(std::move(options)),
      callbacks_(std::move(callbacks)) {
  watcher_.watch_readable([this] { read_requests(); });
}

void Pmi1FrontEnd::read_requests() {
  std::array<char, Pmi1Session::kMaximumRequestSizeBytes> buffer;
  const ssize_t size_bytes = read(socket_.get(), buffer.data(), buffer.size());
  if (size_bytes < 0 && errno == EAGAIN) return;
  if (size_bytes <= 0) return watcher_.watch_readable(nullptr);
  unparsed_input_.append(buffer.data(), size_bytes);
  parse_requests();
}

void Pmi1FrontEnd::parse_requests() {
  for (size_t end = unparsed_input_.find('\n'); end != std::string::npos; end = unparsed_input_.find('\n')) {
    if (barrier_ == Barrier::kReleased && !unparsed_input_.starts_with("cmd=finalize")) break;
    if (const Status status = handle_request({unparsed_input_.data(), end}); !status.ok())
      return fail_rank(status);
    unparsed_input_.erase(0, end + 1);
  }
  if (unparsed_input_.size() > Pmi1Session::kMaximumRequestSizeBytes) {
    fail_rank(make_error(ErrorCode::kInvalidArgument, "sent a PMI-1 request of more than {} bytes",
                         Pmi1Session::kMaximumRequestSizeBytes));
  }
}

Status Pmi1FrontEnd::handle_request(std::string_view line) {
  const bool was_initialized = is_initialized();
  LOCKSTEP_ASSIGN_OR_RETURN(const Pmi1Session::Response response, session_.handle_request(line));
  if (is_initialized() && !was_initialized) callbacks_.on_initialized();
  if (response.fence_entries) {
    barrier_ = response.is_final_barrier ? Barrier::kFinal : Barrier::kOrdinary;
    rank_.enter_fence(*response.fence_entries, [this] { complete_barrier(); });
    if (response.is_final_barrier) callbacks_.on_final_barrier();
  } else {
    send_reply(response.reply);
  }
  return {};
}

void Pmi1FrontEnd::release_final_barrier() {
  barrier_ = Barrier::kReleased;
  send_reply(Pmi1Session::kBarrierReply);
}

void Pmi1FrontEnd::complete_barrier() {
  if (std::exchange(barrier_, Barrier::kNone) == Barrier::kReleased) return parse_requests();
  send_reply(Pmi1Session::kBarrierReply);
}

void Pmi1FrontEnd::send_reply(std::string_view reply) {
  // A client reads each reply before its next request, so the socket's buffer has space. Other errors mean
  // that the rank is exiting.
  if (send(socket_.get(), reply.data(), reply.size(), MSG_NOSIGNAL) < 0 && errno == EAGAIN) {
    fail_rank({ErrorCode::kInvalidArgument, "sent PMI-1 requests without reading the replies"});
  }
}

void Pmi1FrontEnd::fail_rank(const Status& status) {
  watcher_.watch_readable(nullptr);
  rank_.fail_rank(make_error(status.code(), "{} {}", rank_.process().name(), status.message()));
}

}  // namespace lockstep
