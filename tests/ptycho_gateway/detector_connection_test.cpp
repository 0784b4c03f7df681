// Scripted peers stand in for the ZeroMQ versions that are not installed, and for faulty senders.
#include "ptycho/gateway/detector_connection.h"

#include <arpa/inet.h>
#include <gtest/gtest-spi.h>

#include <future>
#include <thread>

#include "support/status_matchers.h"

namespace lockstep::ptycho {
namespace {

using namespace std::literals;
using testing::ElementsAre;

std::string make_push_handshake(char minor_version, const std::string& socket_type = "PUSH") {
  std::string greeting = "\xFF\0\0\0\0\0\0\0\1\x7F\3"s + minor_version + "NULL";
  greeting.resize(64);
  return greeting + "\4\32\5READY\13Socket-Type\0\0\0\4"s + socket_type;
}

struct Exchange {
  std::vector<std::string> messages;  ///< The parts of each, each followed by a semicolon.
  Status end_status;
  std::string gateway_bytes;
};

/// Returns a listening socket on a free loopback port, and its address.
std::pair<FileDescriptor, TcpAddress> open_listener() {
  FileDescriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof(address);
  LOCKSTEP_CHECK(::bind(listener.get(), generic_address, address_size) == 0 &&
                 ::listen(listener.get(), 1) == 0 &&
                 ::getsockname(listener.get(), generic_address, &address_size) == 0);
  return {std::move(listener), TcpAddress{"127.0.0.1", std::to_string(ntohs(address.sin_port))}};
}

/// Connects to a peer that sends `peer_bytes` one at a time, and then ends its stream.
Exchange run_exchange(const std::string& peer_bytes) {
  const auto listener = open_listener();
  auto gateway_bytes = std::async(std::launch::async, [&] {
    const FileDescriptor peer(::accept(listener.first.get(), nullptr, nullptr));
    for (const char byte : peer_bytes) ::send(peer.get(), &byte, 1, MSG_NOSIGNAL);
    ::shutdown(peer.get(), SHUT_WR);
    std::string bytes;
    for (char byte = 0; ::recv(peer.get(), &byte, 1, 0) == 1;) bytes += byte;
    return bytes;
  });
  Exchange exchange;
  exchange.end_status = [&]() -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(
        DetectorConnection connection,
        DetectorConnection::open(listener.second, false, kDetectorTimeToLive, [] { return false; }));
    while (true) {
      LOCKSTEP_ASSIGN_OR_RETURN(const MessageBatch batch, connection.receive_messages());
      for (const std::vector<ByteSpan>& parts : batch.messages) {
        std::string& message = exchange.messages.emplace_back();
        for (const ByteSpan part : parts) message.append(to_string_view(part)) += ';';
      }
    }
  }();
  exchange.gateway_bytes = gateway_bytes.get();
  return exchange;
}

TEST(DetectorConnectionTest, SendsHeartbeatsToVersion31ButNotToVersion30) {
  for (const char minor_version : {'\0', '\1'}) {
    const Exchange exchange = run_exchange(make_push_handshake(minor_version) + "\0\1a"s);
    EXPECT_THAT(exchange.messages, ElementsAre("a;"));
    EXPECT_EQ(exchange.gateway_bytes.find("PING") != std::string::npos, minor_version == 1);
  }
}

// Known issue: ZMTP before 3.1 has no command that makes a sender close the connection of a destroyed
// gateway.
TEST(DetectorConnectionTest, GivesVersion30ATimeToLive) {
  const bool has_time_to_live =
      run_exchange(make_push_handshake(0) + "\0\1a"s).gateway_bytes.find("PING") != std::string::npos;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_time_to_live), "has_time_to_live");
}

// Known issue: the PING that cancels the time to live makes a closed sender's kernel discard its backlog.
TEST(DetectorConnectionTest, ReceivesTheBacklogOfAClosedSender) {
  const auto [listener, address] = open_listener();
  auto opening = std::async(std::launch::async, DetectorConnection::open, address, false, kDetectorTimeToLive,
                            [] { return false; });
  FileDescriptor peer(::accept(listener.get(), nullptr, nullptr));
  const std::string handshake = make_push_handshake(1);
  ASSERT_GT(::send(peer.get(), handshake.data(), handshake.size(), 0), 0);
  DetectorConnection connection = opening.get().value();
  ASSERT_OK(connection.receive_messages());
  for (char byte = 0; ::recv(peer.get(), &byte, 1, MSG_DONTWAIT) == 1;) continue;
  const std::string message = "\0\x7F"s + std::string(0x7F, 'a');
  size_t unreceived_count = 0;
  while (::send(peer.get(), message.data(), message.size(), MSG_DONTWAIT) == std::ssize(message))
    ++unreceived_count;
  peer = FileDescriptor();
  std::this_thread::sleep_for(650ms);
  connection.keep_alive();
  for (auto batch = connection.receive_messages(); batch.ok(); batch = connection.receive_messages())
    unreceived_count -= batch->messages.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unreceived_count, 0), "unreceived_count");
}

TEST(DetectorConnectionTest, ReceivesFromVersion20) {
  const Exchange exchange = run_exchange("\xFF\0\0\0\0\0\0\0\1\x7F\1\10\0\0\1\1a\0\1b"s);
  EXPECT_THAT(exchange.messages, ElementsAre("a;b;"));
  EXPECT_EQ(exchange.gateway_bytes.substr(kZmtpGreetingPrefixSizeBytes), "\7\0\0"s);
}

TEST(DetectorConnectionTest, AnswersAPingBetweenTheTwoPartsOfAMessage) {
  const Exchange exchange =
      run_exchange(make_push_handshake(1) + "\1\1a\4\11\4PING\0\0xy\2\0\0\0\0\0\0\0\1b\0\0"s);
  EXPECT_THAT(exchange.messages, ElementsAre("a;b;", ";"));
  EXPECT_THAT(exchange.gateway_bytes, testing::HasSubstr("\4\7\4PONGxy"));
}

TEST(DetectorConnectionTest, DeliversTheMessagesBeforeAnOversizedOne) {
  const Exchange exchange = run_exchange(make_push_handshake(0) + "\0\1a\2"s + std::string(8, '\xFF'));
  EXPECT_THAT(exchange.messages, ElementsAre("a;"));
  EXPECT_THAT(exchange.end_status, HasError(ErrorCode::kInvalidArgument, "exceeds the limit"));
}

TEST(DetectorConnectionTest, NamesTheCauseOfAFailedHandshake) {
  EXPECT_THAT(run_exchange("HTTP/1.1 400 Bad Request").end_status,
              HasError(ErrorCode::kInvalidArgument, "not a ZeroMQ socket"));
  EXPECT_THAT(run_exchange(make_push_handshake(1, "PAIR")).end_status,
              HasError(ErrorCode::kInvalidArgument, "PAIR"));
}

TEST(DetectorConnectionTest, ParsesOnlyTcpAddressesWithAPort) {
  EXPECT_EQ(parse_tcp_address("tcp://[::1]:9999")->host, "::1");
  for (const char* url :
       {"", "tcp://", "tcp://host", "tcp://:1", "tcp://host:", "tcp://host:65536", "tcp://host:1x", "host:1"})
    EXPECT_THAT(parse_tcp_address(url), HasError(ErrorCode::kInvalidArgument, "tcp://HOST:PORT")) << url;
}

}  // namespace
}  // namespace lockstep::ptycho
