#include <linux/filter.h>
#include <sys/socket.h>

#include "health/driver/connection_progress.h"
#include "net/datagram_socket.h"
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
};

TEST_F(HealthDriverTest, SendsADatagramToAHostNameAndReceivesTheAnswer) {
  const auto responder = *DatagramSocket::open(loop_, get_endpoint(), "key",
                                               [](const proto::Datagram& datagram) { return datagram; });
  uint64_t answered_probe_id = 0;
  const auto sender = *DatagramSocket::open(loop_, {"127.0.0.1"}, "key", [&](const proto::Datagram& answer) {
    answered_probe_id = answer.probe().probe_id();
    return std::nullopt;
  });
  proto::Datagram datagram;
  datagram.mutable_probe()->set_probe_id(7);
  Timer send_timer(loop_);
  send_timer.start_periodic(10ms, [&] {
    sender->send_datagram({"localhost", get_endpoint().port}, datagram);
  });
  EXPECT_TRUE(loop_.run_until([&] { return answered_probe_id == 7; }, kTestTimeout));
}

TEST_F(HealthDriverTest, IgnoresADatagramWithAnotherKey) {
  std::vector<uint64_t> probe_ids;
  const auto receiver =
      *DatagramSocket::open(loop_, get_endpoint(), "key", [&](const proto::Datagram& datagram) {
        probe_ids.push_back(datagram.probe().probe_id());
        return std::nullopt;
      });
  proto::Datagram datagram;
  for (const std::string key : {"other key", "key"}) {
    datagram.mutable_probe()->set_probe_id(datagram.probe().probe_id() + 1);
    (*DatagramSocket::open(loop_, {"127.0.0.1"}, key, nullptr))->send_datagram(get_endpoint(), datagram);
  }
  ASSERT_TRUE(loop_.run_until([&] { return !probe_ids.empty(); }, kTestTimeout));
  EXPECT_THAT(probe_ids, testing::ElementsAre(2));
}

Duration measure_stall(ConnectionProgress& progress, const FileDescriptor& socket, Duration active_time) {
  progress.add_sample(sample_connection(socket), active_time);
  return progress.get_stall_duration();
}

TEST_F(HealthDriverTest, AConnectionWhoseSegmentsAreDroppedStalls) {
  connect_sockets();
  ConnectionProgress progress;
  measure_stall(progress, sender_, 0s);
  EXPECT_EQ(measure_stall(progress, sender_, 60s), 0s);
  sock_filter drop_packet = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop_packet};
  ASSERT_EQ(::setsockopt(receiver_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)), 0);
  ASSERT_EQ(::send(sender_.get(), "x", 1, 0), 1);
  EXPECT_EQ(measure_stall(progress, sender_, 69s), 9s);
}

TEST_F(HealthDriverTest, AReceiverThatDoesNotReadCausesNoStall) {
  connect_sockets();
  ConnectionProgress progress;
  const std::string bytes(size_t{1} << 16, 'x');
  Duration active_time{};
  int healthy_sample_count = 0;
  // Segments are in flight until the window has closed.
  Timer sample_timer(loop_);
  sample_timer.start_periodic(10ms, [&] {
    while (::send(sender_.get(), bytes.data(), bytes.size(), 0) > 0) healthy_sample_count = 0;
    healthy_sample_count =
        measure_stall(progress, sender_, active_time += 10s) == 0s ? healthy_sample_count + 1 : 0;
  });
  EXPECT_TRUE(loop_.run_until([&] { return healthy_sample_count >= 30; }, kTestTimeout));
}

}  // namespace
}  // namespace lockstep
