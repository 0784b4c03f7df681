#include "storage/node/disk_meter.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

using namespace std::chrono_literals;

TEST(DiskMeterTest, ReportsTheBestOfThreeSamplesOnce) {
  DiskMeter meter;
  for (const Duration duration : {3s, 1s, 2s}) {
    EXPECT_EQ(meter.take_speed().sync_latency, Duration());
    meter.record_write(4096, duration, /*is_synced=*/true);
    meter.record_write(3'000'000, 1s, /*is_synced=*/false);
    meter.record_write(1'000'000, duration, /*is_synced=*/true);
  }
  const DiskSpeed speed = meter.take_speed();
  EXPECT_EQ(speed.sync_latency, 1s);
  EXPECT_EQ(speed.write_bytes_per_second, 2e6);
  EXPECT_EQ(meter.take_speed().write_bytes_per_second, 0);
}

}  // namespace
}  // namespace lockstep
