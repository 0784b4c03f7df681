#include "ptycho/control/scan_selection.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace lockstep::ptycho {
namespace {

TEST(ScanSelectionTest, UniqueIdIdentifiesTheLateCopyOfAPausedSubscriber) {
  for (const std::string unique_id : {"", "unique"}) {
    Part part{.series = {3, unique_id},
              .has_start = true,
              .start_time = 100,
              .end_time = 102,
              .data = {0, 10, 100, 102},
              .index_digest = 7,
              .end = PartEnd::kEndMessage,
              .is_start_stored = true,
              .is_stored = true};
    ScanStatus scan;
    scan.merge_part(1, 0, part);
    part.start_time = part.end_time = 120;
    const ReportedPart copy{.gateway_id = 2, .is_subscriber = true, .part = &part};
    const std::vector<const ScanStatus*> candidates{&scan};
    EXPECT_EQ(select_scan(candidates, copy, 60) == &scan, !unique_id.empty());
    EXPECT_EQ(is_stored_by_peer(scan, copy), !unique_id.empty());
  }
}

TEST(ScanSelectionTest, TwoDistinctFramesIdentifyALateCopyWithoutAUniqueId) {
  for (const FrameHashes stored_hashes : {FrameHashes{5, 6}, FrameHashes{5, 5}}) {
    Part part{
        .series = {3}, .has_start = true, .start_time = 100, .end_time = 102, .frame_hashes = stored_hashes};
    ScanStatus scan;
    scan.merge_part(1, 0, part);
    part.start_time = part.end_time = 120;
    const ReportedPart copy{.gateway_id = 2, .is_subscriber = true, .part = &part};
    const std::vector<const ScanStatus*> candidates{&scan};
    const bool are_distinct = stored_hashes[0] != stored_hashes[1];
    EXPECT_EQ(select_scan(candidates, copy, 60) == &scan, are_distinct);
    part.frame_hashes = {5, 7};
    EXPECT_EQ(select_scan(candidates, copy, 60), nullptr);
    EXPECT_FALSE(needs_frame_hashes(candidates, copy, 60));
    part.frame_hashes = {};
    EXPECT_EQ(needs_frame_hashes(candidates, copy, 60), are_distinct);
  }
}

ScanStatus make_scan(GatewayId gateway_id, const Part& part) {
  ScanStatus scan;
  scan.merge_part(gateway_id, 0, part);
  return scan;
}

bool is_accepted(const ScanStatus& scan, const ReportedPart& reported) {
  return select_scan(std::array{&scan}, reported, 60) != nullptr;
}

TEST(ScanSelectionTest, RepeatedUniqueIdWithOtherFramesIsNoCopy) {
  Part part{.series = {1, "u"},
            .has_start = true,
            .start_time = 100,
            .end_time = 101,
            .data = {0, 10, 100, 101},
            .rising_count = 10,
            .frame_hashes = {5, 6},
            .end = PartEnd::kEndMessage};
  const ScanStatus scan = make_scan(1, part);
  for (const double time : {103, 120}) {
    for (const FrameHashes hashes : {FrameHashes{5, 6}, FrameHashes{5, 7}, FrameHashes{7, 8}}) {
      part.start_time = part.end_time = time;
      part.frame_hashes = hashes;
      EXPECT_EQ(is_accepted(scan, {.gateway_id = 2, .is_subscriber = true, .part = &part}), hashes[1] == 6);
    }
  }
}

TEST(ScanSelectionTest, StartMessageOfAPausedGatewayJoinsTheFramesOfTheStandby) {
  ScanStatus scan =
      make_scan(2, {.series = {1, "u"}, .start_time = 100, .end_time = 104, .data = {20, 200, 100, 104}});
  scan.follows_gateway_failure = true;
  for (const double time : {109, 400}) {
    const Part head{.series = {1, "u"}, .has_start = true, .start_time = time, .end_time = time};
    EXPECT_TRUE(is_accepted(scan, {.gateway_id = 1, .part = &head}));
    EXPECT_FALSE(is_accepted(scan, {.gateway_id = 1, .part = &head, .gateway_start_time = 105}));
  }
}

TEST(ScanSelectionTest, LaggingSocketJoinsTheScanThatBeganWithIt) {
  const ScanStatus first = make_scan(1, {.has_start = true, .start_time = 100, .end_time = 102});
  const ScanStatus second = make_scan(1, {.has_start = true, .start_time = 102, .end_time = 104});
  const Part part{.has_start = true, .start_time = 100.1, .end_time = 102.1};
  EXPECT_EQ(select_scan(std::array{&first, &second}, {.gateway_id = 2, .socket_index = 1, .part = &part}, 60),
            &first);
}

TEST(ScanSelectionTest, FramesAfterAPauseAndAGatewayFailureMayBeAnotherSeries) {
  const ScanStatus scan =
      make_scan(1, {.has_start = true, .start_time = 100, .end_time = 101, .data = {0, 60, 100, 101}});
  const Part tail{.start_time = 109, .end_time = 110, .data = {60, 200, 109, 110}};
  EXPECT_TRUE(is_accepted(scan, {.gateway_id = 2, .part = &tail}));
  EXPECT_FALSE(is_accepted(scan, {.gateway_id = 2, .part = &tail, .follows_failure = true}));
}

Part make_frames(uint64_t sequence_number, double time, uint64_t first_index, uint64_t end_index,
                 uint64_t frame_count, PartEnd end = PartEnd::kOpen) {
  return {.id = {1, sequence_number},
          .end_sequence_number = sequence_number + frame_count,
          .series = {1, "u"},
          .start_time = time,
          .end_time = time,
          .data = {first_index, end_index, time, time},
          .rising_count = frame_count,
          .end = end};
}

/// Returns a series with its start message and the first `frame_count` frames.
Part make_started_series(double time, uint64_t frame_count) {
  Part part = make_frames(0, time, 0, frame_count, frame_count);
  part.has_start = true;
  return part;
}

ScanStatus make_scan_without_start(uint64_t first_index) {
  ScanStatus scan =
      make_scan(1, make_frames(0, 100, first_index, 200, 200 - first_index, PartEnd::kEndMessage));
  scan.follows_gateway_failure = true;
  return scan;
}

TEST(ScanSelectionTest, RepeatedSeriesWithAStartMessageLeavesAScanWithoutOne) {
  for (const uint64_t first_index : {0, 20}) {
    const ScanStatus scan = make_scan_without_start(first_index);
    for (const double time : {102, 112}) {
      Part part = make_started_series(time, 200);
      ReportedPart reported{.gateway_id = 2, .part = &part, .indexed_until_time = time + 0.5};
      EXPECT_FALSE(is_accepted(scan, reported));
      // These are the frames that the scan lacks, without and with two duplicates.
      for (const uint64_t frame_count : {first_index, first_index + 2}) {
        part = make_started_series(time, frame_count);
        reported.indexed_until_time = time + 0.5;
        EXPECT_TRUE(needs_frame_indices(scan, reported, 60));
        reported.indexed_until_time = time + (frame_count == 0 ? 60.5 : 1.5);
        EXPECT_FALSE(needs_frame_indices(scan, reported, 60));
        EXPECT_TRUE(is_accepted(scan, reported));
      }
    }
  }
}

bool is_routed_to(const ScanStatus& scan, const ReportedPart& reported) {
  return is_accepted(scan, reported) && !needs_frame_indices(scan, reported, 60);
}

TEST(ScanSelectionTest, PartInAFullSpoolIsRoutedByTheFramesThatItHas) {
  const ScanStatus scan = make_scan_without_start(20);
  const Part part = make_started_series(112, 10);
  ReportedPart reported{.gateway_id = 2, .part = &part, .indexed_until_time = part.end_time};
  EXPECT_FALSE(is_routed_to(scan, reported));
  reported.awaits_upload = true;
  EXPECT_TRUE(is_routed_to(scan, reported));
}

TEST(ScanSelectionTest, RepeatedSeriesWithAPauseAfterItsStartMessageLeavesAScanWithoutOne) {
  const Part part = make_started_series(112, 0);
  for (const double time : {114, 171})
    EXPECT_FALSE(is_routed_to(make_scan_without_start(0),
                              {.gateway_id = 2, .part = &part, .indexed_until_time = time}));
}

TEST(ScanSelectionTest, RepeatedSeriesWithAPauseAfterAFrameLeavesAScanThatExpectsNoInput) {
  ScanStatus scan = make_scan_without_start(3);
  scan.end_time = 101;
  const Part part = make_started_series(112, 1);
  EXPECT_FALSE(is_routed_to(
      scan, {.gateway_id = 2, .part = &part, .gateway_start_time = 100.5, .indexed_until_time = 171}));
  scan.seal_time = 101;
  EXPECT_FALSE(is_routed_to(scan, {.gateway_id = 2, .part = &part, .indexed_until_time = 171}));
}

// Open bug: journal/bugs/pipeline/repeated-series-joins-scan-without-start.md.
TEST(ScanSelectionTest, RepeatedSeriesWithAPauseAfterAFrameLeavesAProvisionalScan) {
  ScanStatus scan = make_scan_without_start(3);
  scan.seal_time = 101;
  scan.is_provisional = true;
  const Part part = make_started_series(112, 1);
  const bool joins_scan = is_routed_to(scan, {.gateway_id = 2, .part = &part, .indexed_until_time = 114});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(joins_scan), "joins_scan");
}

TEST(ScanSelectionTest, RepeatedUniqueIdWithoutAStartMessageIsAnotherSeries) {
  const Part original = make_frames(0, 100, 0, 100, 100, PartEnd::kEndMessage);
  const ScanStatus scan = make_scan(1, original);
  EXPECT_TRUE(is_accepted(scan, {.gateway_id = 1, .part = &original}));
  for (const double time : {100.1, 200.0}) {
    for (const uint64_t index : {0, 1, 60}) {
      const Part part = make_frames(200, time, index, index + 1, 1);
      EXPECT_FALSE(is_accepted(scan, {.gateway_id = 1, .part = &part}));
      EXPECT_FALSE(is_accepted(scan, {.gateway_id = 2, .part = &part}));
      EXPECT_FALSE(is_accepted(scan, {.gateway_id = 1, .is_subscriber = true, .part = &part}));
      EXPECT_TRUE(is_accepted(scan, {.gateway_id = 2, .is_subscriber = true, .part = &part}));
    }
  }
}

TEST(ScanSelectionTest, FramesJoinAnEndedScanOnlyIfItsGapsCanHoldThem) {
  const ScanStatus scan = make_scan(1, make_frames(0, 100, 0, 100, 90, PartEnd::kEndMessage));
  Part part = make_frames(200, 110, 20, 30, 10);
  ReportedPart reported{.gateway_id = 2, .part = &part, .indexed_until_time = 110.5};
  EXPECT_TRUE(is_accepted(scan, reported));
  EXPECT_TRUE(needs_frame_indices(scan, reported, 60));
  reported.indexed_until_time = 111.5;
  EXPECT_FALSE(needs_frame_indices(scan, reported, 60));
  part = make_frames(200, 110, 20, 31, 11);
  EXPECT_FALSE(is_accepted(scan, reported));
}

TEST(ScanSelectionTest, DuplicateFramesDoNotSplitAnUnfinishedSeries) {
  ScanStatus scan = make_scan(1, make_frames(0, 100, 0, 100, 100, PartEnd::kInterrupted));
  const auto accepts_frames = [&](const Part& part, bool is_subscriber) {
    return is_accepted(scan, {.gateway_id = 1, .is_subscriber = is_subscriber, .part = &part});
  };
  for (const uint64_t index : {0, 1, 99}) {
    EXPECT_TRUE(accepts_frames(make_frames(100, 110, index, index + 1, 1), false));
    EXPECT_TRUE(accepts_frames(make_frames(100, 110, index, 200, 101), false));
  }
  EXPECT_FALSE(accepts_frames(make_frames(100, 100, 1, 40, 20), false));
  // Another subscriber has already delivered the whole series.
  scan.merge_part(2, 0, make_frames(0, 100, 0, 200, 200, PartEnd::kEndMessage));
  EXPECT_TRUE(accepts_frames(make_frames(100, 110, 99, 200, 101), true));
}

TEST(ScanSelectionTest, RepeatedSeriesDoesNotContinueAnOlderAbortedScan) {
  const ScanStatus aborted = make_scan(1, make_frames(0, 100, 0, 50, 50, PartEnd::kEndMessage));
  const ScanStatus complete = make_scan(1, make_frames(100, 110, 0, 100, 100, PartEnd::kEndMessage));
  const Part part = make_frames(300, 120, 60, 61, 1);
  EXPECT_EQ(select_scan(std::array{&aborted, &complete}, {.gateway_id = 1, .part = &part}, 60), nullptr);
}

}  // namespace
}  // namespace lockstep::ptycho
