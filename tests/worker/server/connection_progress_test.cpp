#include "health/driver/connection_progress.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

using namespace std::chrono_literals;

Duration measure_stall(const TcpSample& sample) {
  ConnectionProgress progress;
  progress.add_sample(sample, 1s);
  progress.add_sample(sample, 21s);
  return progress.get_stall_duration();
}

TEST(ConnectionProgressTest, IdleConnectionIsHealthyAfterLostKeepalivesAndAfterAReset) {
  EXPECT_EQ(measure_stall({.unanswered_probe_count = 4}), 0s);
  EXPECT_EQ(measure_stall({.unanswered_probe_count = 1, .is_closed = true}), 0s);
}

TEST(ConnectionProgressTest, UnacknowledgedBytesStallAlsoAfterAReset) {
  EXPECT_EQ(measure_stall({.queued_size_bytes = 1, .has_segments_in_flight = true}), 20s);
  EXPECT_EQ(measure_stall({.queued_size_bytes = 1, .is_closed = true}), 20s);
}

TEST(ConnectionProgressTest, ClosedWindowStallsOnlyAfterSeveralUnansweredProbes) {
  EXPECT_EQ(measure_stall({.queued_size_bytes = 1}), 0s);
  EXPECT_EQ(measure_stall({.queued_size_bytes = 1, .unanswered_probe_count = 1}), 0s);
  EXPECT_EQ(measure_stall({.queued_size_bytes = 1, .unanswered_probe_count = 3}), 20s);
}

TEST(ConnectionProgressTest, MissingDiagnosticsModuleIsAnErrorAndNotAnEmptyList) {
  constexpr uint8_t kUnassignedProtocol = 200;
  const auto sockets = list_sending_sockets(kUnassignedProtocol);
  ASSERT_FALSE(sockets.ok());
  EXPECT_TRUE(sockets.status().message().ends_with("it needs tcp_diag")) << sockets.status().message();
}

}  // namespace
}  // namespace lockstep
