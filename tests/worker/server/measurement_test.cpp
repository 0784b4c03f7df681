#include "support/status_matchers.h"
#include "worker/server/machine_calibration.h"
#include "worker/server/throughput_meter.h"

namespace lockstep {
namespace {

using namespace std::chrono_literals;

TEST(ThroughputMeterTest, ReportsTheDeliveryRate) {
  EventLoop loop;
  GangPort port(loop, "key", [](AttemptId) { return false; });
  proto::HealthReport report;
  ThroughputMeter meter(loop, port, [&](const proto::HealthReport& result) { report = result; });
  proto::WorkerAddress peer;
  peer.set_worker_id(2);
  peer.set_host("127.0.0.1");
  peer.set_gang_port(*port.start_listening({peer.host()}, nullptr));
  // On a loaded machine, the connection can take longer than a measurement may.
  Timer repetition_timer(loop);
  repetition_timer.start_periodic(2s, [&] { meter.measure_peers({peer}); });
  meter.measure_peers({peer});
  ASSERT_TRUE(loop.run_until([&] { return report.link_measurements_size() > 0; }, 60s));
  RecordProperty("bytes_per_second", std::to_string(report.link_measurements(0).delivery_bytes_per_second()));
  EXPECT_GT(report.link_measurements(0).delivery_bytes_per_second(), 0);
}

TEST(MachineCalibrationTest, OmitsTheCpuIfNoThreadCanStart) {
  pthread_attr_t defaults;
  pthread_attr_t oversized;
  ASSERT_EQ(pthread_getattr_default_np(&defaults), 0);
  ASSERT_EQ(pthread_attr_init(&oversized), 0);
  ASSERT_EQ(pthread_attr_setstacksize(&oversized, size_t{1} << 60), 0);
  ASSERT_EQ(pthread_setattr_default_np(&oversized), 0);
  EXPECT_NO_THROW(EXPECT_EQ(calibrate_machine(2, testing::TempDir(), {}).cpu_share(), 0));
  ASSERT_EQ(pthread_setattr_default_np(&defaults), 0);
}

TEST(MachineCalibrationTest, MeasuresTheCpuAndTheDisk) {
  const proto::MachineReport report = calibrate_machine(2, testing::TempDir(), {});
  RecordProperty("cpu_share", std::to_string(report.cpu_share()));
  EXPECT_THAT(report.cpu_share(), testing::AllOf(testing::Gt(0), testing::Le(1)));
  EXPECT_GT(report.cpu_operations_per_second(), 0);
  EXPECT_GT(report.disk_sync_seconds(), 0);
  EXPECT_GT(report.disk_bytes_per_second(), 0);
}

TEST(MachineCalibrationTest, ReportsNothingWithoutSlotsAndAWritableDirectory) {
  EXPECT_EQ(calibrate_machine(0, testing::TempDir() + "/missing/directory", {}).ByteSizeLong(), 0);
}

}  // namespace
}  // namespace lockstep
