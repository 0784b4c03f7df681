#include "ptycho/positions/position_source.h"

#include <zmq_addon.hpp>

#include "ptycho_formats/test_inputs.h"

namespace lockstep::ptycho {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::milliseconds kTimeout = 30s;

class PositionSourceTest : public testing::Test {
 protected:
  void start_server(zmq::socket_type type, const std::string& scheme) {
    server_ = zmq::socket_t(context_, type);
    server_.set(zmq::sockopt::rcvtimeo, static_cast<int>(kTimeout.count()));
    server_.set(zmq::sockopt::linger, 0);
    server_.bind("tcp://127.0.0.1:*");
    source_ = *PositionSource::connect(scheme + server_.get(zmq::sockopt::last_endpoint).substr(3), {});
  }

  template <typename Condition>
  void read_until(Condition condition) {
    for (const TimePoint deadline = Clock::now() + kTimeout; !condition();) {
      ASSERT_LT(Clock::now(), deadline) << describe_events(events_);
      // A socket completes the close of a connection only inside a call.
      if (server_) std::ignore = server_.get(zmq::sockopt::events);
      Result<std::vector<PositionEvent>> events = source_->read_events(100ms);
      if (events.ok()) std::ranges::move(*events, std::back_inserter(events_));
      last_status_ = events.status();
    }
  }

  void wait_for_connection() {
    read_until([&] { return source_->is_connected(); });
  }

  void expect_events(const std::string& expected) {
    read_until([&] { return describe_events(events_) == expected; });
    events_.clear();
  }

  void expect_error(const std::string& cause) {
    read_until([&] { return !last_status_.ok(); });
    EXPECT_THAT(last_status_, IsInputError(cause));
  }

  void send_parts(const std::vector<std::string>& parts) {
    zmq::multipart_t message;
    for (const std::string& part : parts) message.addstr(part);
    message.send(server_);
  }

  /// Returns the identifier of the connection.
  std::string accept_pandabox_client() {
    wait_for_connection();
    zmq::multipart_t message;
    while (message.recv(server_) && message.back().empty()) continue;
    EXPECT_EQ(message.at(1).to_string(), kPandaboxRequest);
    return message.popstr();
  }

  zmq::context_t context_;
  zmq::socket_t server_;
  std::unique_ptr<PositionSource> source_;
  std::vector<PositionEvent> events_;
  Status last_status_;
};

TEST_F(PositionSourceTest, ReconnectsToAPandaboxThatClosesTheConnection) {
  start_server(zmq::socket_type::stream, "pandabox");
  const std::string connection_id = accept_pandabox_client();
  send_parts({connection_id, "OK\n" + make_pandabox_capture({{1, 2}})});
  expect_events("start 0:(1,2)");
  send_parts({connection_id, ""});
  expect_events("abort");
  send_parts({accept_pandabox_client(), "OK\n" + make_pandabox_capture({{3, 4}}) + "END 1 Ok\n"});
  expect_events("start 0:(3,4) end");
}

TEST_F(PositionSourceTest, ReconnectsToAPandaboxAfterMalformedData) {
  start_server(zmq::socket_type::stream, "pandabox");
  send_parts({accept_pandabox_client(), "ERR busy\n"});
  expect_error("ERR busy");
  send_parts({accept_pandabox_client(), "OK\n" + make_pandabox_capture({{3, 4}})});
  expect_events("start 0:(3,4)");
}

TEST_F(PositionSourceTest, SubscribesToJsonWithATopic) {
  start_server(zmq::socket_type::xpub, "tcp");
  wait_for_connection();
  ASSERT_TRUE(zmq::multipart_t().recv(server_));
  send_parts({"positions", R"({"msg_type":"start"})"});
  expect_events("start");
  server_.close();
  read_until([&] { return !source_->is_connected(); });
}

TEST_F(PositionSourceTest, PullsJsonAfterAMalformedMessage) {
  start_server(zmq::socket_type::push, "pull+tcp");
  wait_for_connection();
  send_parts({"{"});
  send_parts({R"({"message_type":"data","frame_number":4,"x":[0.001],"y":[0.002]})"});
  expect_error("not a JSON object");
  expect_events("4:(1,2)");
}

TEST_F(PositionSourceTest, RejectsMalformedUrls) {
  EXPECT_THAT(PositionSource::connect("udp://127.0.0.1:1", {}), IsInputError("expected pandabox://HOST"));
  EXPECT_THAT(PositionSource::connect("tcp://127.0.0.1", {}), IsInputError("tcp://127.0.0.1"));
}

}  // namespace
}  // namespace lockstep::ptycho
