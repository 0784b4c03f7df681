#include "scan/scan_sequence.h"

#include <gmock/gmock.h>

namespace lockstep::ptycho {
namespace {

/// A scan of size 1 is sent in 2 s and solved in 10 s, and waits `trend_seconds` longer than the previous
/// one.
std::vector<ScanMeasurement> make_scans(double period_seconds, double trend_seconds) {
  std::vector<ScanMeasurement> scans;
  double start_time = 0;
  for (const double size : {1.0, 0.7, 1.3, 0.8, 1.6}) {
    const double queue_seconds = trend_seconds * static_cast<double>(scans.size());
    scans.push_back({.scheduled_start_time = start_time,
                     .scheduled_end_time = start_time + 2 * size,
                     .result = ScanResult{
                         .scan_to_result_seconds = queue_seconds + 10 * size + 1,
                         .phase_seconds = {{"queue", queue_seconds}, {"commit", 10 * size}, {"read", 1}}}});
    start_time += period_seconds * size;
  }
  return scans;
}

TEST(ScanSequenceTest, TrendIsIndependentOfTheScanSizes) {
  EXPECT_NEAR(compute_latency_trend(make_scans(11, 0)), 0, 1e-9);
  EXPECT_NEAR(compute_latency_trend(make_scans(11, 0.25)), 0.25, 1e-9);
}

TEST(ScanSequenceTest, RequiresThatThePreviousGangRuns) {
  EXPECT_TRUE(check_overlap(make_scans(11, 0)).ok());
  EXPECT_THAT(check_overlap(make_scans(12.5, 0)).message(), testing::HasSubstr("lower --period"));
  EXPECT_THAT(check_overlap(make_scans(2, 8)).message(), testing::HasSubstr("raise --period"));
}

}  // namespace
}  // namespace lockstep::ptycho
