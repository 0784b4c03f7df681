#include "collectives/transport/poller.h"

#include <future>

#include "support/status_matchers.h"

namespace lockstep::collectives {
namespace {

using enum Poller::SleepState;

TEST(PollerTest, WakesARankAfterManyWakeupsThatNeededNoSleep) {
  const NodeFiles files = create_node_files(2).value();
  const std::shared_ptr<NodeMemory> memory = NodeMemory::map_file(files.memory.get(), 2).value();
  const Topology topologies[] = {{0, {2}, 0}, {1, {2}, 0}};
  Poller waker(*memory, topologies[0]);
  Poller sleeper(*memory, topologies[1]);
  ASSERT_OK(waker.open_descriptors());
  ASSERT_OK(sleeper.open_descriptors());
  for (int repeat = 0; repeat < 20'000; ++repeat) {
    waker.announce_sleep(kEpoll);
    waker.wake_rank(0);
  }
  sleeper.announce_sleep(kEpoll);
  waker.wake_rank(1);
  const auto sleep =
      std::async(std::launch::async, [&] { sleeper.collect_events(std::chrono::seconds(40)); });
  EXPECT_EQ(sleep.wait_for(std::chrono::seconds(20)), std::future_status::ready);
}

}  // namespace
}  // namespace lockstep::collectives
