#include <linux/filter.h>
#include <sys/socket.h>

#include "health/driver/client_link_monitor.h"
#include "health/driver/connection_progress.h"
#include "health/driver/probe_socket.h"
#include "net/tcp.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTestTimeout = 30s;

class HealthDriverTest : public testing::Test {
 protected:
  void connect_sockets() {
    const PendingOperation operation =
        connect_tcp(loop_, get_endpoint(), kTestTimeout,
                    [this](Result<FileDescriptor> socket) { sender_ = *std::move(socket); });
    ASSERT_TRUE(loop_.run_until([this] { return sender_.is_valid() && receiver_.is_valid(); }, kTestTimeout));
  }

  Endpoint get_endpoint() const { return {"127.0.0.1", listener_->get_port()}; }

  EventLoop loop_;
  FileDescriptor sender_;
  FileDescriptor receiver_;
  std::unique_ptr<TcpListener> listener_ = *TcpListener::listen(
      loop_, {"127.0.0.1"}, [this](FileDescriptor socket) { receiver_ = std::move(socket); });
  LinkMonitor monitor_{{1}, /*seed=*/2, nullptr, Clock::now()};
};

TEST_F(HealthDriverTest, AClientProbesAWorkerByHostName) {
  const auto socket = *open_probe_socket(loop_, get_endpoint(), "key",
                                         std::bind_front(&LinkMonitor::handle_datagram, &monitor_));
  ClientLinkMonitor client(loop_, "key");
  proto::WorkerAddress address;
  address.set_worker_id(1);
  address.set_host("localhost");
  address.set_gang_port(get_endpoint().port);
  client.get_monitor().test_link(address, 1, kTestTimeout);
  EXPECT_TRUE(
      loop_.run_until([&] { return client.get_monitor().get_round_trip_time({1}) > 0s; }, kTestTimeout));
}

TEST_F(HealthDriverTest, IgnoresADatagramWithAnotherKey) {
  std::vector<std::string> bodies;
  const auto receiver = *DatagramSocket::open(loop_, get_endpoint(), "key", [&](const std::string& body) {
    bodies.push_back(body);
    return std::nullopt;
  });
  for (const std::string key : {"other key", "key"})
    (*DatagramSocket::open(loop_, {"127.0.0.1"}, key, nullptr))->send_datagram(get_endpoint(), key);
  ASSERT_TRUE(loop_.run_until([&] { return !bodies.empty(); }, kTestTimeout));
  EXPECT_THAT(bodies, testing::ElementsAre("key"));
}

TEST_F(HealthDriverTest, AConnectionWhoseSegmentsAreDroppedStalls) {
  connect_sockets();
  ConnectionProgress progress(*sender_.duplicate(), {2});
  progress.measure_stall(0s, monitor_);
  EXPECT_EQ(progress.measure_stall(60s, monitor_), 0s);
  sock_filter drop_packet = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop_packet};
  ASSERT_EQ(::setsockopt(receiver_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)), 0);
  ASSERT_EQ(::send(sender_.get(), "x", 1, 0), 1);
  EXPECT_EQ(progress.measure_stall(69s, monitor_), 9s);
}

TEST_F(HealthDriverTest, AReceiverThatDoesNotReadCausesNoStall) {
  connect_sockets();
  ConnectionProgress progress(*sender_.duplicate(), {2});
  const std::string bytes(size_t{1} << 16, 'x');
  Duration active_time{};
  int healthy_sample_count = 0;
  // Segments are in flight until the window has closed.
  Timer sample_timer(loop_);
  sample_timer.start_periodic(10ms, [&] {
    while (::send(sender_.get(), bytes.data(), bytes.size(), 0) > 0) healthy_sample_count = 0;
    healthy_sample_count =
        progress.measure_stall(active_time += 10s, monitor_) == 0s ? healthy_sample_count + 1 : 0;
  });
  EXPECT_TRUE(loop_.run_until([&] { return healthy_sample_count >= 30; }, kTestTimeout));
}

}  // namespace
}  // namespace lockstep
