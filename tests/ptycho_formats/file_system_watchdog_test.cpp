#include "ptycho/formats/files/file_system_watchdog.h"

#include <gtest/gtest.h>

#include "support/status_matchers.h"

namespace lockstep::ptycho {
namespace {

using namespace std::chrono_literals;

TEST(FileSystemWatchdogTest, HungCallFailsOnlyItsDirectoryUntilItReturns) {
  FileSystemWatchdog watchdog(500ms);
  std::promise<void> release;
  const auto hang = [released = release.get_future().share()]() -> Result<int> {
    released.wait();
    return 1;
  };
  const auto call_count = std::make_shared<std::atomic<int>>();
  const auto count_call = [call_count]() -> Result<int> { return ++*call_count; };
  EXPECT_THAT(watchdog.run_function("/hung", 0, hang), HasError(ErrorCode::kDeadlineExceeded, "/hung"));
  EXPECT_THAT(watchdog.run_function("/hung", 0, count_call), HasError(ErrorCode::kDeadlineExceeded, "/hung"));
  EXPECT_EQ(watchdog.run_function("/other", 1'000'000'000, count_call).value(), 1);
  release.set_value();
  while (!watchdog.run_function("/hung", 1'000'000'000, count_call).ok()) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(*call_count, 2);
}

TEST(FileSystemWatchdogTest, SlowCallCompletesInALaterAttempt) {
  FileSystemWatchdog watchdog(20ms);
  const auto wait_briefly = []() -> Result<int> {
    std::this_thread::sleep_for(100ms);
    return 1;
  };
  const TimePoint deadline = Clock::now() + 60s;
  while (!watchdog.run_function("/slow", 1, wait_briefly).ok()) {
    ASSERT_LT(Clock::now(), deadline);
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace
}  // namespace lockstep::ptycho
