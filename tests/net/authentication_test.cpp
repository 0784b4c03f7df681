#include "net/authentication.h"

#include "net/net_fixture.h"

namespace lockstep {
namespace {

class AuthenticationTest : public NetTest {
 protected:
  Result<FileDescriptor> connect(std::string key, std::string hello, Duration timeout = kTestTimeout) {
    std::optional<Result<FileDescriptor>> result;
    PendingOperation operation;
    operation = connect_authenticated(loop_, {"127.0.0.1", port_}, std::move(key), std::move(hello), timeout,
                                      [&](Result<FileDescriptor> socket) {
                                        operation.reset();
                                        result.emplace(std::move(socket));
                                      });
    LOCKSTEP_CHECK(run_until([&] { return result.has_value(); }));
    return std::move(*result);
  }

  static Status check_hello(const std::string& hello) {
    return hello == "stale" ? Status(ErrorCode::kAborted, "the attempt is fenced") : Status();
  }

  void echo_hello(FileDescriptor socket, std::string hello) {
    server_.connection = Connection::create(loop_, std::move(socket), server_.make_callbacks());
    server_.connection->send(std::move(hello));
  }

  std::unique_ptr<TcpListener> listener_ =
      *listen_authenticated(loop_, {"127.0.0.1", 0},
                            {.key = "key",
                             .check_hello = check_hello,
                             .on_accepted = std::bind_front(&AuthenticationTest::echo_hello, this)});
  uint16_t port_ = listener_->get_port();
};

TEST_F(AuthenticationTest, DeliversTheHelloAndLeavesLaterBytesUnread) {
  const std::string hello(kMaximumHelloSizeBytes, 'h');
  Result<FileDescriptor> socket = connect("key", hello);
  ASSERT_OK(socket);
  client_.connection = Connection::create(loop_, *std::move(socket), client_.make_callbacks());
  ASSERT_TRUE(run_until([&] { return !client_.frames.empty(); }));
  EXPECT_EQ(client_.frames[0].bytes, hello);
}

TEST_F(AuthenticationTest, RejectsAnotherKey) {
  EXPECT_THAT(connect("other key", "hello"), HasErrorCode(ErrorCode::kPermissionDenied));
  EXPECT_EQ(server_.connection, nullptr);
}

TEST_F(AuthenticationTest, ReturnsTheAcceptorsRejection) {
  EXPECT_THAT(connect("key", "stale"), HasError(ErrorCode::kAborted, "fenced"));
  EXPECT_EQ(server_.connection, nullptr);
}

TEST_F(AuthenticationTest, ReportsARefusedConnection) {
  listener_.reset();
  EXPECT_THAT(connect("key", "hello"), HasError(ErrorCode::kUnavailable, "refused"));
}

TEST_F(AuthenticationTest, TimesOutOnASilentAcceptor) {
  FileDescriptor accepted_socket;
  listener_ = *TcpListener::listen(loop_, {"127.0.0.1", 0},
                                   [&](FileDescriptor socket) { accepted_socket = std::move(socket); });
  port_ = listener_->get_port();
  EXPECT_THAT(connect("key", "hello", std::chrono::milliseconds(20)),
              HasError(ErrorCode::kUnavailable, "no answer"));
}

}  // namespace
}  // namespace lockstep
