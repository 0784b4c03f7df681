#include "client/coordinator_channel.h"

#include "cluster/credentials.h"
#include "net/net_fixture.h"
#include "net/tcp.h"
#include "support/temporary_directory.h"

namespace lockstep {
namespace {

class CoordinatorChannelTest : public NetTest {
 protected:
  /// Returns `request` as the second leader receives it, after the first has failed without an answer.
  proto::ClientRequest repeat_request(const proto::ClientRequest& request) {
    const TemporaryDirectory directory;
    EXPECT_OK(create_authority(directory.path() / "authority", "test"));
    EXPECT_OK(issue_credentials(directory.path() / "authority", {"leader", PeerRole::kCoordinator}, {},
                                directory.path() / "leader"));
    const TlsContext context = *TlsContext::load(get_credential_paths(directory.path() / "leader"));
    const auto listener = TcpListener::listen(loop_, {"127.0.0.1", 0}, [&](FileDescriptor socket) {
      server_.connection =
          Connection::create_tls_server(loop_, std::move(socket), context, server_.make_callbacks());
    });
    CoordinatorChannel channel(loop_, {{"127.0.0.1", (*listener)->get_port()}}, context, {});
    channel.send_request(request, kTestTimeout, [](const Result<proto::ClientResponse>&) {});
    receive_request();
    server_.connection.reset();
    return receive_request();
  }

 private:
  /// Accepts a session, and returns its first request.
  proto::ClientRequest receive_request() {
    server_.frames.clear();
    LOCKSTEP_CHECK(run_until([&] { return !server_.frames.empty(); }));
    server_.connection->send(proto::ClientResponse().SerializeAsString());
    LOCKSTEP_CHECK(run_until([&] { return server_.frames.size() > 1; }));
    proto::ClientRequest request;
    EXPECT_TRUE(request.ParseFromString(server_.frames[1].bytes));
    return request;
  }
};

TEST_F(CoordinatorChannelTest, NewLeaderDoesNotRestartTheWaitForAJob) {
  proto::ClientRequest request;
  request.mutable_get_job()->set_wait_seconds(10);
  const proto::ClientRequest repetition = repeat_request(request);
  EXPECT_TRUE(repetition.has_get_job());
  EXPECT_EQ(repetition.get_job().wait_seconds(), 0);
}

TEST_F(CoordinatorChannelTest, NewLeaderDoesNotRestartTheWaitForLogs) {
  proto::ClientRequest request;
  request.mutable_get_logs()->set_wait_seconds(10);
  const proto::ClientRequest repetition = repeat_request(request);
  EXPECT_TRUE(repetition.has_get_logs());
  EXPECT_EQ(repetition.get_logs().wait_seconds(), 0);
}

}  // namespace
}  // namespace lockstep
