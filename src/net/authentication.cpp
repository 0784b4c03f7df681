#include "net/authentication.h"

#include <map>

#include "common/log.h"
#include "common/random.h"
#include "net/frame_reader.h"
#include "net/send_queue.h"
#include "net/signature.h"

namespace lockstep {
namespace {

constexpr std::string_view kMagic = "LSA1";
constexpr size_t kNonceSizeBytes = 16;
constexpr size_t kMaximumFrameSizeBytes = kMacSizeBytes + kNonceSizeBytes + kMaximumHelloSizeBytes;
constexpr size_t kMaximumPendingChallengeCount = 4096;

std::string make_response_context(const std::string& challenge) { return "I" + challenge; }

std::string make_verdict_context(const std::string& challenge, const std::string& initiator_nonce) {
  return "A" + challenge + initiator_nonce;
}

/// Exchanges the handshake's frames without reading past them.
class HandshakeSocket {
 public:
  using FrameCallback = std::function<void(Result<std::string>)>;

  HandshakeSocket(EventLoop& loop, FileDescriptor socket)
      : socket_(std::move(socket)),
        stream_(create_socket_stream(socket_.get())),
        watcher_(std::in_place, loop, socket_.get()) {}

  /// The whole handshake fits in the send buffer of a new socket.
  Status send_frame(std::string bytes) {
    SendQueue queue;
    queue.push({.owned_bytes = std::move(bytes)});
    LOCKSTEP_RETURN_IF_ERROR(queue.write_to(*stream_));
    return queue.get_size_bytes() == 0 ? Status() : make_disconnection_error(ENOBUFS);
  }

  void receive_frame(FrameCallback on_frame) {
    watcher_->watch_readable([this, on_frame = std::move(on_frame)] {
      Result<std::optional<Frame>> frame = reader_.read_frame(*stream_);
      if (!frame.ok()) return on_frame(Status(ErrorCode::kUnavailable, frame.status().message()));
      if (frame->has_value()) on_frame(std::move((*frame)->bytes));
    });
  }

  FileDescriptor release() {
    watcher_.reset();
    return std::move(socket_);
  }

 private:
  FileDescriptor socket_;
  std::unique_ptr<ByteStream> stream_;
  std::optional<DescriptorWatcher> watcher_;
  FrameReader reader_{kMaximumFrameSizeBytes, /*reads_ahead=*/false};
};

class Initiator final : public Operation {
 public:
  Initiator(EventLoop& loop, const Endpoint& endpoint, std::string key, std::string hello, Duration timeout,
            SocketCallback on_connected)
      : endpoint_(endpoint),
        key_(std::move(key)),
        hello_(std::move(hello)),
        on_connected_(std::move(on_connected)),
        timer_(loop) {
    connect_operation_ = connect_tcp(loop, endpoint, timeout, [this, &loop](Result<FileDescriptor> socket) {
      if (!socket.ok()) return finish(socket.status());
      socket_.emplace(loop, *std::move(socket));
      socket_->receive_frame([this](const Result<std::string>& challenge) {
        const Status status = challenge.ok() ? answer_challenge(*challenge) : challenge.status();
        if (!status.ok()) fail(status);
      });
    });
    timer_.start(timeout, [this, timeout] {
      fail(make_error(ErrorCode::kUnavailable, "no answer in {:g} s", to_seconds(timeout)));
    });
  }

 private:
  Status answer_challenge(const std::string& challenge) {
    if (!challenge.starts_with(kMagic) || challenge.size() != kMagic.size() + kNonceSizeBytes) {
      return make_error(ErrorCode::kUnavailable, "the peer does not use the handshake {}", kMagic);
    }
    const std::string nonce = generate_random_bytes(kNonceSizeBytes);
    socket_->receive_frame(
        [this, context = make_verdict_context(challenge, nonce)](const Result<std::string>& frame) {
          handle_verdict(frame.ok() ? verify_body(key_, context, *frame, 1) : frame);
        });
    return socket_->send_frame(sign_body(key_, make_response_context(challenge), nonce + hello_));
  }

  void handle_verdict(const Result<std::string>& verdict) {
    if (!verdict.ok()) return fail(verdict.status());
    const Status status(static_cast<ErrorCode>(verdict->front()), verdict->substr(1));
    if (!status.ok()) return finish(status);
    finish(socket_->release());
  }

  void fail(const Status& status) {
    finish(status.with_context("cannot connect to " + endpoint_.to_string()));
  }

  void finish(Result<FileDescriptor> result) {
    timer_.cancel();
    connect_operation_.reset();
    socket_.reset();
    std::exchange(on_connected_, nullptr)(std::move(result));
  }

  Endpoint endpoint_;
  std::string key_;
  std::string hello_;
  SocketCallback on_connected_;
  Timer timer_;
  PendingOperation connect_operation_;
  std::optional<HandshakeSocket> socket_;
};

class Acceptor final : public TcpListener {
 public:
  Acceptor(EventLoop& loop, AcceptorOptions options)
      : loop_(loop), options_(std::make_shared<AcceptorOptions>(std::move(options))) {}

  Status start_listening(const Endpoint& endpoint) {
    LOCKSTEP_ASSIGN_OR_RETURN(listener_, TcpListener::listen(loop_, endpoint, [this](FileDescriptor socket) {
                                start_challenge(std::move(socket));
                              }));
    return {};
  }

  uint16_t get_port() const override { return listener_->get_port(); }

 private:
  struct Challenge {
    Challenge(EventLoop& loop, FileDescriptor descriptor)
        : socket(loop, std::move(descriptor)), timer(loop) {}

    HandshakeSocket socket;
    Timer timer;
    std::string text = std::string(kMagic) + generate_random_bytes(kNonceSizeBytes);
  };

  void start_challenge(FileDescriptor socket) {
    if (challenges_.size() >= kMaximumPendingChallengeCount) challenges_.erase(challenges_.begin());
    const uint64_t number = next_challenge_number_++;
    Challenge& challenge = challenges_.try_emplace(number, loop_, std::move(socket)).first->second;
    challenge.timer.start(options_->timeout, [this, number] { challenges_.erase(number); });
    challenge.socket.receive_frame([this, number](const Result<std::string>& response) {
      // Both are local, because a callback in the options may destroy this acceptor.
      const auto options = options_;
      const auto entry = challenges_.extract(number);
      if (response.ok()) handle_response(*options, entry.mapped(), *response);
    });
    if (!challenge.socket.send_frame(challenge.text).ok()) challenges_.erase(number);
  }

  static void handle_response(const AcceptorOptions& options, Challenge& challenge,
                              const std::string& response) {
    const std::string response_context = make_response_context(challenge.text);
    auto body = verify_body(options.key, response_context, response, kNonceSizeBytes);
    const bool is_restricted = !body.ok() && !options.restricted_key.empty();
    const std::string& key = is_restricted ? options.restricted_key : options.key;
    if (is_restricted) body = verify_body(key, response_context, response, kNonceSizeBytes);
    if (!body.ok()) {
      log_warning("data connection rejected: reason={:?}", body.status().message());
      (void)challenge.socket.send_frame({});
      return;
    }
    std::string hello = body->substr(kNonceSizeBytes);
    const Status status = options.check_hello ? options.check_hello(hello) : Status();
    const std::string verdict =
        static_cast<char>(status.code()) + status.message().substr(0, kMaximumHelloSizeBytes);
    const std::string context = make_verdict_context(challenge.text, body->substr(0, kNonceSizeBytes));
    if (challenge.socket.send_frame(sign_body(key, context, verdict)).ok() && status.ok()) {
      const auto& on_accepted = is_restricted ? options.on_restricted_accepted : options.on_accepted;
      on_accepted(challenge.socket.release(), std::move(hello));
    }
  }

  EventLoop& loop_;
  std::shared_ptr<const AcceptorOptions> options_;
  std::unique_ptr<TcpListener> listener_;
  std::map<uint64_t, Challenge> challenges_;
  uint64_t next_challenge_number_ = 0;
};

}  // namespace

PendingOperation connect_authenticated(EventLoop& loop, const Endpoint& endpoint, std::string key,
                                       std::string hello, Duration timeout, SocketCallback on_connected) {
  LOCKSTEP_CHECK(hello.size() <= kMaximumHelloSizeBytes);
  return std::make_unique<Initiator>(loop, endpoint, std::move(key), std::move(hello), timeout,
                                     std::move(on_connected));
}

Result<std::unique_ptr<TcpListener>> listen_authenticated(EventLoop& loop, const Endpoint& endpoint,
                                                          AcceptorOptions options) {
  auto acceptor = std::make_unique<Acceptor>(loop, std::move(options));
  LOCKSTEP_RETURN_IF_ERROR(acceptor->start_listening(endpoint));
  return acceptor;
}

}  // namespace lockstep
