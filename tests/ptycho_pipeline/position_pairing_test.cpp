#include "ptycho/control/position_pairing.h"

#include <gmock/gmock.h>

namespace lockstep::ptycho {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr GatewayId kGateway = 1;

ScanStatus make_scan(uint64_t number, Extent frames) {
  ScanStatus scan{.name = std::to_string(number)};
  scan.merge_part(kGateway, 0,
                  {.series = {number},
                   .has_start = true,
                   .announced_frame_count = frames.end_index,
                   .data = frames,
                   .end = PartEnd::kEndMessage});
  return scan;
}

class PositionPairingTest : public testing::Test {
 protected:
  Part& add_acquisition(const std::string& name, Extent samples, PartEnd end = PartEnd::kEndMessage,
                        GatewayId gateway_id = kGateway) {
    return acquisitions_
        .emplace_back(Acquisition{
            name,
            gateway_id,
            {.data = samples, .rising_count = samples.end_index - samples.first_index, .end = end}})
        .part;
  }

  void add_named_acquisition(const std::string& name, Extent samples, uint64_t series_number) {
    Part& part = add_acquisition(name, samples);
    part.has_series = true;
    part.series.number = series_number;
  }

  std::optional<Pairing> pair_scan(const ScanStatus& scan) {
    PairingEvidence evidence = evidence_;
    evidence.acquisitions = acquisitions_;
    if (std::ranges::count(evidence.waiting_scans, &scan) == 0) evidence.waiting_scans.push_back(&scan);
    const PairingInput input(evidence);
    return pair_positions(input, *input.find_series(scan.name), has_timed_out_);
  }

  std::vector<std::string> get_paired_names(const ScanStatus& scan) {
    const Pairing pairing = pair_scan(scan).value();
    EXPECT_EQ(pairing.error, "");
    return pairing.stream_names;
  }

  std::vector<Acquisition> acquisitions_;
  bool has_timed_out_ = false;
  PairingEvidence evidence_{.observed_until_time = 1e6, .idle_timeout_seconds = 60};
};

TEST_F(PositionPairingTest, PairsSamplesThatPrecedeTheirFramesByALongExposure) {
  add_acquisition("a", {0, 10, 100, 145});
  EXPECT_THAT(get_paired_names(make_scan(1, {0, 10, 105, 150})), ElementsAre("a"));
}

TEST_F(PositionPairingTest, PairsBackToBackScansWithoutWaiting) {
  add_acquisition("a", {0, 100, 100, 102});
  add_acquisition("b", {0, 10, 102.05, 102.25}, PartEnd::kOpen);
  evidence_.observed_until_time = 102.3;
  EXPECT_THAT(get_paired_names(make_scan(1, {0, 100, 100, 102})), ElementsAre("a"));
}

TEST_F(PositionPairingTest, PairsFramesThatASlowLinkDelays) {
  add_acquisition("a", {0, 100, 100, 105});
  EXPECT_THAT(get_paired_names(make_scan(1, {0, 100, 100, 115})), ElementsAre("a"));
}

TEST_F(PositionPairingTest, ShortSeriesNeedsAPandaboxAndWaitsForPossibleCompetitors) {
  const ScanStatus scan = make_scan(1, {0, 100, 109.9, 110});
  add_acquisition("a", {0, 100, 110.3, 110.3});
  evidence_.observed_until_time = 110.5;
  EXPECT_FALSE(pair_scan(scan));
  evidence_.observed_until_time = 113;
  EXPECT_THAT(pair_scan(scan).value().error, HasSubstr("must arrive during a scan"));
  evidence_.has_pandabox = true;
  EXPECT_THAT(get_paired_names(scan), ElementsAre("a"));
  add_acquisition("b", {0, 100, 110.6, 110.6});
  EXPECT_THAT(pair_scan(scan).value().error, HasSubstr("several series or acquisitions"));
}

TEST_F(PositionPairingTest, RefusesAnAcquisitionThatFitsTwoSeries) {
  evidence_.has_pandabox = true;
  const ScanStatus next = make_scan(2, {0, 100, 100.4, 100.5});
  evidence_.waiting_scans = {&next};
  add_acquisition("a", {0, 100, 100.2, 100.2});
  EXPECT_THAT(pair_scan(make_scan(1, {0, 100, 100, 100.1})).value().error, HasSubstr("several series"));
}

TEST_F(PositionPairingTest, RefusesASourceThatMayBeOneScanLate) {
  evidence_.history.acquisition_deficit = 1;
  add_acquisition("a", {0, 100, 100, 110});
  EXPECT_THAT(pair_scan(make_scan(2, {0, 100, 100, 110})).value().error, HasSubstr("a scan late"));
}

TEST_F(PositionPairingTest, EarlierAcquisitionWithoutASeriesIsAnErrorUntilARestart) {
  add_acquisition("a", {0, 100, 89, 99});
  add_acquisition("b", {0, 100, 100, 110});
  EXPECT_THAT(pair_scan(make_scan(1, {0, 100, 100, 110})).value().error, HasSubstr("a scan late"));
  evidence_.history.restart_time = 99;
  EXPECT_THAT(get_paired_names(make_scan(1, {0, 100, 100, 110})), ElementsAre("b"));
}

TEST_F(PositionPairingTest, IgnoresALateCopyOfAPairedAcquisition) {
  evidence_.history.retired_time = 99;
  add_acquisition("a", {0, 100, 89, 99});
  add_acquisition("b", {0, 100, 100, 110});
  EXPECT_THAT(get_paired_names(make_scan(2, {0, 100, 100, 110})), ElementsAre("b"));
}

TEST_F(PositionPairingTest, RefusesTheJoinedHalvesOfTwoAcquisitions) {
  add_acquisition("a", {0, 100, 100, 121});
  for (const double first_time : {100, 111})
    EXPECT_THAT(pair_scan(make_scan(1, {0, 100, first_time, first_time + 10})).value().error,
                HasSubstr("no acquisition"));
}

TEST_F(PositionPairingTest, RefusesAnotherSampleCount) {
  add_acquisition("a", {0, 100, 100, 110});
  for (const uint64_t frame_count : {99u, 101u})
    EXPECT_THAT(pair_scan(make_scan(1, {0, frame_count, 100, 110})).value().error,
                HasSubstr("has 100 positions"));
}

TEST_F(PositionPairingTest, JoinsThePartsOfARestartAndATakeover) {
  add_acquisition("a", {0, 5, 100, 100.5}, PartEnd::kInterrupted);
  add_acquisition("b", {7, 50, 100.7, 105}, PartEnd::kOpen);
  add_acquisition("c", {56, 100, 105.6, 110}, PartEnd::kEndMessage, kGateway + 1);
  ScanStatus scan = make_scan(1, {0, 50, 100, 105});
  scan.merge_part(kGateway + 1, 0, {.series = {1}, .data = {56, 100, 105.6, 110}});
  EXPECT_THAT(get_paired_names(scan), ElementsAre("a", "b", "c"));
}

TEST_F(PositionPairingTest, UsesTheShortHeadFromBeforeAHandover) {
  ScanStatus scan = make_scan(1, {0, 100, 100, 100.5});
  scan.merge_part(kGateway + 1, 0, {.series = {1}, .data = {100, 400, 102, 104.5}});
  add_acquisition("head", {0, 100, 100, 100.5}, PartEnd::kInterrupted);
  add_acquisition("tail", {100, 400, 102, 104.5}, PartEnd::kEndMessage, kGateway + 1);
  EXPECT_THAT(get_paired_names(scan), ElementsAre("head", "tail"));
}

TEST_F(PositionPairingTest, UsesBothSharesOfAPushSourceDuringAHandover) {
  add_acquisition("head", {0, 110, 100, 101}, PartEnd::kInterrupted).rising_count = 60;
  add_acquisition("tail", {10, 200, 100.1, 102}, PartEnd::kEndMessage, kGateway + 1).rising_count = 140;
  ScanStatus scan = make_scan(1, {0, 200, 100, 102});
  scan.merge_part(kGateway + 1, 0, {.series = {1}, .data = {11, 199, 100.1, 102}});
  EXPECT_THAT(get_paired_names(scan), ElementsAre("head", "tail"));
}

TEST_F(PositionPairingTest, IgnoresTheNextAcquisitionInTheBacklogOfAPausedGateway) {
  ScanStatus scan = make_scan(1, {0, 74, 100, 107});
  scan.merge_part(kGateway + 1, 0, {.series = {1}, .data = {72, 100, 102, 103.5}});
  add_acquisition("next", {0, 100, 107, 107});
  add_acquisition("tail", {70, 100, 102, 103.5}, PartEnd::kEndMessage, kGateway + 1);
  EXPECT_THAT(get_paired_names(scan), ElementsAre("tail"));
}

TEST_F(PositionPairingTest, LostLastMessageCostsOnlyItsFramesWithASeriesId) {
  add_named_acquisition("a", {0, 90, 100, 109}, 1);
  EXPECT_THAT(get_paired_names(make_scan(1, {0, 100, 100, 110})), ElementsAre("a"));
}

TEST_F(PositionPairingTest, LaterVersionOfAPairedSeriesIsNotUnpaired) {
  ScanStatus earlier = make_scan(1, {0, 100, 100, 103});
  earlier.position_stream_names = {"a"};
  evidence_.waiting_scans = {&earlier};
  add_acquisition("b", {0, 100, 104, 107});
  EXPECT_THAT(get_paired_names(make_scan(2, {0, 100, 104, 107})), ElementsAre("b"));
}

TEST_F(PositionPairingTest, SeriesNumberOverridesArrivalTimes) {
  const ScanStatus scan = make_scan(1, {0, 100, 100, 110});
  add_named_acquisition("a", {0, 100, 100, 110}, 2);
  EXPECT_FALSE(pair_scan(scan));
  add_named_acquisition("b", {0, 100, 130, 130}, 1);
  EXPECT_THAT(get_paired_names(scan), ElementsAre("b"));
}

TEST_F(PositionPairingTest, RepeatedSeriesNumberBelongsToTheNearerSeries) {
  ScanStatus repeated = make_scan(1, {0, 100, 130, 140});
  repeated.name = "1_2";
  evidence_.waiting_scans = {&repeated};
  has_timed_out_ = true;
  add_named_acquisition("a", {0, 100, 130, 140}, 1);
  EXPECT_THAT(pair_scan(make_scan(1, {0, 100, 100, 110})).value().error, HasSubstr("no positions arrived"));
  EXPECT_THAT(get_paired_names(repeated), ElementsAre("a"));
}

}  // namespace
}  // namespace lockstep::ptycho
