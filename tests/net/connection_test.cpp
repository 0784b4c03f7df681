#include "cluster/credentials.h"
#include "common/random.h"
#include "net/net_fixture.h"
#include "net/tcp.h"
#include "support/temporary_directory.h"

namespace lockstep {
namespace {

enum class Transport { kUnix, kTcp, kTls };

class TlsTest : public NetTest {
 protected:
  TlsContext create_context(const PeerIdentity& identity, const std::string& issuer = "trusted") {
    for (const std::string& name : {std::string("trusted"), issuer}) {
      if (!exists(directory_.path() / name))
        LOCKSTEP_CHECK(create_authority(directory_.path() / name, name).ok());
    }
    EXPECT_OK(issue_credentials(directory_.path() / issuer, identity, {}, directory_.path() / identity.name));
    TlsCredentials credentials = get_credential_paths(directory_.path() / identity.name);
    credentials.ca_file = get_credential_paths(directory_.path() / "trusted").ca_file;
    return *TlsContext::load(credentials);
  }

  void connect_tls(const TlsContext& client_context, const TlsContext& server_context,
                   ConnectionCallbacks server_callbacks, const ConnectionOptions& options = {}) {
    auto [first, second] = create_connected_sockets();
    client_.connection = Connection::create_tls_client(loop_, std::move(first), client_context,
                                                       client_.make_callbacks(), options);
    server_.connection = Connection::create_tls_server(loop_, std::move(second), server_context,
                                                       std::move(server_callbacks), options);
  }

  const PeerIdentity user_{"ada", PeerRole::kAdministrator};
  const PeerIdentity coordinator_{"coordinator", PeerRole::kCoordinator};
  TemporaryDirectory directory_;
};

class ConnectionTest : public TlsTest, public testing::WithParamInterface<Transport> {
 protected:
  void connect(ConnectionCallbacks server_callbacks, const ConnectionOptions& options = {}) {
    if (GetParam() == Transport::kTls) {
      return connect_tls(create_context(user_), create_context(coordinator_), std::move(server_callbacks),
                         options);
    }
    auto [first, second] = GetParam() == Transport::kUnix ? create_connected_sockets() : create_tcp_sockets();
    client_.connection = Connection::create(loop_, std::move(first), client_.make_callbacks(), options);
    server_.connection = Connection::create(loop_, std::move(second), std::move(server_callbacks), options);
  }

  std::pair<FileDescriptor, FileDescriptor> create_tcp_sockets() {
    std::pair<FileDescriptor, FileDescriptor> sockets;
    const auto listener = *TcpListener::listen(
        loop_, {"127.0.0.1", 0}, [&](FileDescriptor socket) { sockets.second = std::move(socket); });
    const auto operation =
        connect_tcp(loop_, {"localhost", listener->get_port()}, kTestTimeout,
                    [&](Result<FileDescriptor> socket) { sockets.first = *std::move(socket); });
    EXPECT_TRUE(run_until([&] { return sockets.first.is_valid() && sockets.second.is_valid(); }));
    return sockets;
  }
};

TEST_P(ConnectionTest, DeliversFramesOfEverySizeInOrder) {
  connect(server_.make_callbacks());
  std::vector<std::string> payloads;
  for (const size_t size_bytes : {0, 1, 16380, 0, 16384, 9000000, 3})
    payloads.push_back(generate_random_bytes(size_bytes));
  for (int index = 0; index < 3000; ++index) payloads.push_back(std::to_string(index));
  for (const std::string& payload : payloads) client_.connection->send(payload);
  ASSERT_TRUE(run_until([&] { return server_.frames.size() == payloads.size(); }));
  for (size_t index = 0; index < payloads.size(); ++index)
    ASSERT_TRUE(server_.frames[index].bytes == payloads[index]);
  EXPECT_EQ(client_.drain_count, 1);
  EXPECT_EQ(client_.connection->get_queued_size_bytes(), 0);
}

TEST_P(ConnectionTest, TransfersSharedBytesIntoTheCallersBuffer) {
  const auto payload = std::make_shared<std::string>(generate_random_bytes(5000000));
  std::vector<std::byte> destination(payload->size());
  int frame_count = 0;
  connect({.on_frame = [&](Frame) {
    if (++frame_count == 1) server_.connection->receive_next_into(destination);
  }});
  client_.connection->send("header");
  client_.connection->send_shared(to_bytes(*payload), payload);
  ASSERT_TRUE(run_until([&] { return frame_count == 2; }));
  EXPECT_TRUE(to_string_view(destination) == *payload);
  EXPECT_EQ(payload.use_count(), 1);
}

TEST_P(ConnectionTest, ClosesOnOversizedFrame) {
  connect(server_.make_callbacks(), {.maximum_frame_size_bytes = 10});
  client_.connection->send(std::string(11, 'x'));
  EXPECT_THAT(wait_for_close(server_), HasError(ErrorCode::kResourceExhausted, "11 bytes"));
  EXPECT_THAT(wait_for_close(client_), HasErrorCode(ErrorCode::kUnavailable));
}

TEST_P(ConnectionTest, ClosesWhenTheSendQueueOverflows) {
  connect(server_.make_callbacks(), {.maximum_queued_size_bytes = 100});
  for (int index = 0; index < 3; ++index) client_.connection->send(std::string(60, 'x'));
  EXPECT_THAT(wait_for_close(client_), HasError(ErrorCode::kResourceExhausted, "send queue"));
}

TEST_P(ConnectionTest, CanBeDestroyedInsideItsCallback) {
  int frame_count = 0;
  connect({.on_frame = [&](Frame) {
    server_.connection.reset();
    ++frame_count;
  }});
  client_.connection->send("first");
  client_.connection->send("second");
  EXPECT_THAT(wait_for_close(client_), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_EQ(frame_count, 1);
}

TEST_P(ConnectionTest, DeliversFramesOfAClosedPeerAfterAPauseAndAFailedWrite) {
  ConnectionCallbacks callbacks = server_.make_callbacks();
  callbacks.on_frame = [&](Frame frame) {
    server_.connection->set_receiving_paused(frame.bytes == "pause");
    server_.frames.push_back(std::move(frame));
  };
  connect(callbacks);
  client_.connection->send("pause");
  client_.connection->send("buffered");
  ASSERT_TRUE(run_until([&] { return !server_.frames.empty(); }));
  EXPECT_EQ(server_.frames.size(), 1);
  client_.connection->send("written by the destructor");
  client_.connection.reset();
  server_.connection->send("undeliverable");
  server_.connection->set_receiving_paused(false);
  EXPECT_THAT(wait_for_close(server_), HasErrorCode(ErrorCode::kUnavailable));
  EXPECT_EQ(server_.frames.size(), 3);
}

INSTANTIATE_TEST_SUITE_P(Transports, ConnectionTest,
                         testing::Values(Transport::kUnix, Transport::kTcp, Transport::kTls));

TEST_F(NetTest, KeepsDescriptorsWithTheirFrame) {
  auto [first, second] = create_connected_sockets();
  client_.connection = Connection::create(loop_, std::move(first), client_.make_callbacks());
  server_.connection = Connection::create(loop_, std::move(second), server_.make_callbacks());
  const std::vector<size_t> descriptor_counts = {0, 2, 0, kMaximumDescriptorsPerFrame, 1};
  for (const size_t descriptor_count : descriptor_counts) {
    std::vector<FileDescriptor> descriptors;
    while (descriptors.size() < descriptor_count) descriptors.push_back(create_connected_sockets().first);
    client_.connection->send(std::string(descriptor_count * 4000, 'x'), std::move(descriptors));
  }
  ASSERT_TRUE(run_until([&] { return server_.frames.size() == descriptor_counts.size(); }));
  for (size_t index = 0; index < descriptor_counts.size(); ++index) {
    EXPECT_EQ(server_.frames[index].descriptors.size(), descriptor_counts[index]);
  }
}

TEST_F(TlsTest, ExposesThePeerIdentity) {
  connect_tls(create_context(user_), create_context(coordinator_), server_.make_callbacks());
  client_.connection->send("request");
  ASSERT_TRUE(run_until([&] { return !server_.frames.empty(); }));
  EXPECT_EQ(server_.connection->get_peer_identity().name, "ada");
  EXPECT_EQ(server_.connection->get_peer_identity().role, PeerRole::kAdministrator);
}

TEST_F(TlsTest, RejectsAClientOfAnotherAuthority) {
  connect_tls(create_context(user_, "other"), create_context(coordinator_), server_.make_callbacks());
  client_.connection->send("request");
  EXPECT_THAT(wait_for_close(server_), HasErrorCode(ErrorCode::kPermissionDenied));
  EXPECT_THAT(wait_for_close(client_), HasErrorCode(ErrorCode::kPermissionDenied));
  EXPECT_TRUE(server_.frames.empty());
}

TEST_F(TlsTest, RejectsAServerThatIsNotACoordinator) {
  connect_tls(create_context(user_), create_context({"bob", PeerRole::kUser}), server_.make_callbacks());
  client_.connection->send("request");
  EXPECT_THAT(wait_for_close(client_), HasError(ErrorCode::kPermissionDenied, "role user"));
  EXPECT_FALSE(wait_for_close(server_).ok());
  EXPECT_TRUE(server_.frames.empty());
}

TEST_F(TlsTest, TimesOutOnASilentPeer) {
  auto [first, second] = create_connected_sockets();
  server_.connection = Connection::create_tls_server(loop_, std::move(first), create_context(coordinator_),
                                                     server_.make_callbacks(), {.tls_handshake_timeout = {}});
  EXPECT_THAT(wait_for_close(server_), HasError(ErrorCode::kUnavailable, "handshake"));
}

}  // namespace
}  // namespace lockstep
