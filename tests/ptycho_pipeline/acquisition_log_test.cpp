#include "ptycho/pipeline/acquisition_log.h"

#include <cmath>

#include "support/status_matchers.h"

namespace lockstep::ptycho {
namespace {

class AcquisitionLogTest : public testing::Test {
 protected:
  /// Adds two translations whose x is `marker`.
  void add_batch(double time, uint64_t first_frame_index, char marker) {
    log_.add_event(
        {.first_frame_index = first_frame_index, .translations = std::vector(2, Translation{1.0 * marker})},
        time, {});
  }

  /// Returns the marker of each translation, or '-' for a lost one.
  std::string claim_markers(const SeriesExtent& series, double now = 1000) {
    const auto claim = log_.claim_translations(series, now);
    if (!claim.ok()) return "none";
    if (!*claim) return "pending";
    std::string markers;
    for (const Translation& translation : (*claim)->translations) {
      markers += std::isnan(translation.x) ? '-' : static_cast<char>(translation.x);
    }
    return markers;
  }

  AcquisitionLog log_;
};

TEST_F(AcquisitionLogTest, LowerIndexStartsTheNextAcquisition) {
  add_batch(10.1, 0, 'a');
  add_batch(10.3, 0, 'b');
  EXPECT_EQ(claim_markers({10.2, 10.4, 2}), "bb");
  EXPECT_EQ(claim_markers({10, 10.2, 2}), "aa");
  EXPECT_EQ(claim_markers({10.4, 11, 2}), "none");
}

TEST_F(AcquisitionLogTest, JoinsThePartsAroundAnInterruptionDuringTheSeries) {
  add_batch(11, 0, 'a');
  add_batch(15, 4, 'b');
  add_batch(16, 6, 'b');
  add_batch(19, 9, 'c');
  EXPECT_EQ(claim_markers({10, 20, 11}), "aa--bbbb-cc");
}

TEST_F(AcquisitionLogTest, SeparatesThePartsAroundAnInterruptionBetweenTwoSeries) {
  add_batch(11, 0, 'a');
  add_batch(14, 4, 'b');
  EXPECT_EQ(claim_markers({10, 12, 6}), "aa");
  EXPECT_EQ(claim_markers({13, 15, 6}), "----bb");
}

TEST_F(AcquisitionLogTest, WaitsForPositionsThatArriveAfterTheSeries) {
  EXPECT_EQ(claim_markers({10, 12, 4}, 12.5), "pending");
  add_batch(13, 0, 'a');
  EXPECT_EQ(claim_markers({10, 12, 4}, 13.5), "pending");
  add_batch(14, 2, 'a');
  EXPECT_EQ(claim_markers({10, 12, 4}, 14), "aaaa");
}

TEST_F(AcquisitionLogTest, SeriesWithoutPositionsDoesNotGetThoseOfTheNext) {
  log_.update_series({13, 0, 4, "next"});
  add_batch(13.1, 0, 'b');
  add_batch(14.9, 2, 'b');
  EXPECT_EQ(claim_markers({10, 12, 4}, 15), "pending");
  log_.update_series({13, 15, 4, "next"});
  EXPECT_EQ(claim_markers({10, 12, 4}), "none");
  EXPECT_EQ(claim_markers({13, 15, 4, "next"}), "bbbb");
}

TEST_F(AcquisitionLogTest, SeriesGetsItsDelayedPositionsAfterTheNextHasStarted) {
  log_.update_series({12.5, 0, 2, "next"});
  add_batch(13, 0, 'a');
  EXPECT_EQ(claim_markers({2, 12, 2}, 14.5), "aa");
}

TEST_F(AcquisitionLogTest, SeriesWithoutStartMessageNeedsAnOverlap) {
  add_batch(13, 0, 'b');
  EXPECT_EQ(claim_markers({.start_time = 10, .end_time = 12, .has_start_message = false}), "none");
}

TEST_F(AcquisitionLogTest, SeriesWithoutStartMessageGetsPositionsThatItsEndOvertook) {
  add_batch(12.1, 0, 'a');
  EXPECT_EQ(claim_markers({.start_time = 10, .end_time = 12, .has_start_message = false}), "aa");
}

TEST_F(AcquisitionLogTest, SeriesWithALostOrDelayedEndGetsItsFirstAcquisition) {
  for (const bool has_end_message : {false, true}) {
    const double start_time = has_end_message ? 100 : 10;
    add_batch(start_time + 0.1, 0, 'a');
    add_batch(start_time + (has_end_message ? 2 : 0.2), 2, 'a');
    add_batch(start_time + 3, 0, 'b');
    add_batch(start_time + 5, 2, 'b');
    EXPECT_EQ(claim_markers(
                  {.start_time = start_time, .end_time = start_time + 6, .has_end_message = has_end_message}),
              "aaaa");
  }
}

TEST_F(AcquisitionLogTest, SeriesWithALostEndIsNotContinuedByTheTailOfALaterAcquisition) {
  add_batch(11, 0, 'a');
  add_batch(14, 4, 'b');
  EXPECT_EQ(claim_markers({.start_time = 10, .end_time = 16, .has_end_message = false}), "aa");
}

TEST_F(AcquisitionLogTest, SeriesFromAReceiversBacklogArePairedInOrder) {
  for (uint32_t index = 0; index < 3; ++index) {
    log_.add_event({.translations = {Translation{1.0 * ('a' + index)}}}, 10.1 + 10 * index, {index + 1});
    add_batch(18 + 10 * index, 1, static_cast<char>('a' + index));
  }
  const SeriesExtent first{.start_time = 10, .end_time = 39, .scan_name = "1", .series_number = 1};
  const SeriesExtent second{.start_time = 39, .end_time = 39.1, .series_number = 2};
  log_.update_series(first);
  EXPECT_EQ(claim_markers(second), "pending");
  EXPECT_EQ(claim_markers(first), "aaa");
  EXPECT_EQ(claim_markers(second), "bbb");
  EXPECT_EQ(claim_markers({.start_time = 39.1, .end_time = 39.2, .series_number = 3}), "ccc");
}

}  // namespace
}  // namespace lockstep::ptycho
