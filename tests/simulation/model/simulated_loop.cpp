#include "simulation/model/simulated_loop.h"

#include <asio/io_context.hpp>

#include "net/authentication.h"
#include "net/connection.h"

namespace lockstep {
namespace {

using simulation::SimulatedLoop;
using simulation::Socket;

SimulatedLoop& to_simulated_loop(EventLoop& loop) { return static_cast<SimulatedLoop&>(loop); }

class SimulatedConnection final : public Connection {
 public:
  SimulatedConnection(std::unique_ptr<Socket> socket, const ConnectionCallbacks& callbacks)
      : socket_(std::move(socket)) {
    socket_->on_frame = [on_frame = callbacks.on_frame](const std::string& bytes) { on_frame({bytes}); };
    socket_->on_closed =
        std::bind_front(callbacks.on_closed, Status(ErrorCode::kUnavailable, "connection closed"));
  }

  void send(std::string bytes, std::vector<FileDescriptor>) override {
    socket_->send_frame(std::move(bytes));
  }
  void send_shared(ByteSpan bytes, std::shared_ptr<const void>) override {
    socket_->send_frame(std::string(to_string_view(bytes)));
  }
  size_t get_queued_size_bytes() const override { return 0; }
  void receive_next_into(MutableByteSpan) override { std::abort(); }
  void set_receiving_paused(bool) override { std::abort(); }
  const PeerIdentity& get_peer_identity() const override { std::abort(); }

 private:
  std::unique_ptr<Socket> socket_;
};

struct Handshake final : Operation {
  std::unique_ptr<Socket> socket;
};

}  // namespace

EventLoop::EventLoop() = default;
EventLoop::~EventLoop() = default;

void EventLoop::post(Callback callback) {
  SimulatedLoop& loop = to_simulated_loop(*this);
  loop.world.kernel.schedule_action(loop.lifetime, {}, std::move(callback));
}

struct Timer::State {
  SimulatedLoop& loop;
  std::optional<simulation::Lifetime> pending_call;
};

Timer::Timer(EventLoop& loop) : state_(std::make_shared<State>(State{to_simulated_loop(loop)})) {}

void Timer::start(Duration delay, Callback callback) {
  state_->pending_call = state_->loop.lifetime.create_sibling();
  state_->loop.world.kernel.schedule_action(*state_->pending_call, delay,
                                            [&state = *state_, callback = std::move(callback)] {
                                              state.pending_call.reset();
                                              callback();
                                            });
}

void Timer::start_periodic(Duration interval, Callback callback) {
  start(interval, [this, interval, callback = std::move(callback)] {
    start_periodic(interval, callback);
    callback();
  });
}

void Timer::cancel() { state_->pending_call.reset(); }

bool Timer::is_pending() const { return state_->pending_call.has_value(); }

std::unique_ptr<Connection> Connection::create(EventLoop& loop, FileDescriptor, ConnectionCallbacks callbacks,
                                               const ConnectionOptions&) {
  return std::make_unique<SimulatedConnection>(std::move(to_simulated_loop(loop).next_socket), callbacks);
}

/// The handshake is one empty frame in each direction.
PendingOperation connect_authenticated(EventLoop& event_loop, const Endpoint& endpoint, std::string,
                                       std::string, Duration, SocketCallback on_connected) {
  SimulatedLoop& loop = to_simulated_loop(event_loop);
  auto handshake = std::make_unique<Handshake>();
  std::unique_ptr<Socket>& socket = handshake->socket;
  socket = loop.world.network.open_connection(loop.machine, loop.lifetime, {endpoint.port},
                                              std::string(simulation::kStorageHello));
  socket->on_frame = [&loop, &socket, on_connected](const std::string&) {
    loop.next_socket = std::move(socket);
    on_connected(FileDescriptor());
  };
  socket->on_closed = [on_connected] { on_connected(Status(ErrorCode::kUnavailable, "connection refused")); };
  socket->disable_duplicates();
  socket->send_frame({});
  return handshake;
}

}  // namespace lockstep
