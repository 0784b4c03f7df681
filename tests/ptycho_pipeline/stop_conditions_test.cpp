#include "ptycho/control/stop_conditions.h"

#include <gtest/gtest.h>

namespace lockstep::ptycho {
namespace {

constexpr GatewayId kOwnId = 1;
constexpr GatewayId kPeerId = 2;

Part make_part(uint64_t series_number, uint64_t end_index, double time, PartEnd end = PartEnd::kOpen) {
  return {.id = {kOwnId, 0},
          .has_series = true,
          .series = {series_number},
          .start_time = time,
          .end_time = time,
          .data = {0, end_index, time, time},
          .end = end};
}

ScanStatus make_scan(GatewayId gateway_id) {
  ScanStatus scan{.name = "a/7"};
  scan.merge_part(gateway_id, 0, make_part(7, 100, 10));
  return scan;
}

TEST(StopConditionsTest, InheritedSeriesIsOpenUntilAGatewayHasItsEnd) {
  GatewayReport report{.frames = {kOwnId}};
  EXPECT_FALSE(is_inherited_series_open(make_scan(kOwnId), report, {}));
  ScanStatus scan = make_scan(kPeerId);
  EXPECT_TRUE(is_inherited_series_open(scan, report, {}));
  report.frames.parts = {make_part(7, 150, 20)};
  EXPECT_TRUE(is_inherited_series_open(scan, report, {}));
  report.frames.parts = {make_part(7, 200, 20, PartEnd::kEndMessage)};
  EXPECT_FALSE(is_inherited_series_open(scan, report, {}));
  report.frames.parts = {make_part(8, 1, 20)};
  EXPECT_FALSE(is_inherited_series_open(scan, report, {}));
  report.frames.parts = {make_part(6, 200, 5, PartEnd::kEndMessage)};
  EXPECT_TRUE(is_inherited_series_open(scan, report, {{{kOwnId, 0}, {.scan_name = "a/6"}}}));
  scan.sources.at(kPeerId).has_ended = true;
  EXPECT_FALSE(is_inherited_series_open(scan, {.frames = {kOwnId}}, {}));
}

TEST(StopConditionsTest, PositionsArePendingUntilTheirAcquisitionIsComplete) {
  GatewayReport report{.frames = {.parts = {make_part(7, 100, 10), make_part(7, 0, 30)}}};
  for (const Part& part : {make_part(6, 100, 11), make_part(7, 100, 9), make_part(7, 99, 11)}) {
    report.positions.parts = {part};
    EXPECT_TRUE(are_positions_pending({}, report, {}));
  }
  for (const Part& part : {make_part(7, 100, 11), make_part(7, 99, 11, PartEnd::kEndMessage)}) {
    report.positions.parts = {part, make_part(8, 1, 12)};
    EXPECT_FALSE(are_positions_pending({}, report, {}));
  }
}

TEST(StopConditionsTest, PositionsOfAReleasedSeriesArePendingUntilItIsPaired) {
  ScanStatus scan = make_scan(kPeerId);
  EXPECT_TRUE(are_positions_pending(scan, {}, {}));
  EXPECT_FALSE(are_positions_pending(scan, {}, std::array{Acquisition{.part = make_part(7, 100, 11)}}));
  scan.pairing_state = PairingState::kPaired;
  EXPECT_FALSE(are_positions_pending(scan, {}, {}));
  EXPECT_FALSE(are_positions_pending({}, {}, {}));
}

}  // namespace
}  // namespace lockstep::ptycho
