#include <unistd.h>

#include <thread>

#include "net/endpoint.h"
#include "net/net_fixture.h"

namespace lockstep {
namespace {

TEST_F(NetTest, RunsCallbacksPostedByAnotherThreadInOrder) {
  std::vector<int> values;
  const std::jthread poster([&] {
    for (int value = 0; value < 3; ++value) loop_.post([&values, value] { values.push_back(value); });
    loop_.post([&] { loop_.stop(); });
  });
  loop_.run();
  EXPECT_THAT(values, testing::ElementsAre(0, 1, 2));
}

TEST_F(NetTest, ExpiredTimerIsSilentAfterCancellationOrDestruction) {
  Timer first(loop_);
  Timer cancelled(loop_);
  std::optional<Timer> destroyed(loop_);
  Timer last(loop_);
  first.start({}, [&] {
    cancelled.cancel();
    destroyed.reset();
  });
  cancelled.start({}, [] { FAIL(); });
  destroyed->start({}, [] { FAIL(); });
  last.start({}, [] {});
  EXPECT_TRUE(run_until([&] { return !last.is_pending(); }));
}

TEST_F(NetTest, PeriodicTimerCanDestroyItself) {
  std::optional<Timer> timer(loop_);
  int call_count = 0;
  timer->start_periodic(std::chrono::milliseconds(1), [&] {
    if (++call_count == 3) timer.reset();
  });
  ASSERT_TRUE(run_until([&] { return !timer; }));
  EXPECT_FALSE(loop_.run_until([&] { return call_count > 3; }, std::chrono::milliseconds(10)));
}

TEST_F(NetTest, WatcherIsLevelTriggered) {
  const auto sockets = create_connected_sockets();
  ASSERT_OK(write_all(sockets.first.get(), to_bytes("abc")));
  DescriptorWatcher watcher(loop_, sockets.second.get());
  std::string text;
  watcher.watch_readable([&] {
    char character = 0;
    if (::read(sockets.second.get(), &character, 1) == 1) text += character;
  });
  EXPECT_TRUE(run_until([&] { return text == "abc"; }));
}

TEST(EndpointTest, ParsesWhatItFormats) {
  for (const Endpoint& endpoint : {Endpoint{"host", 1}, Endpoint{"::1", 65535}}) {
    EXPECT_EQ(*parse_endpoint(endpoint.to_string()), endpoint);
  }
}

TEST(EndpointTest, RejectsMalformedText) {
  for (const char* text : {"host", ":1", "host:", "host:65536", "host:1x", "::1:5", "tcp://host:1"}) {
    EXPECT_THAT(parse_endpoint(text), HasError(ErrorCode::kInvalidArgument, text));
  }
}

}  // namespace
}  // namespace lockstep
