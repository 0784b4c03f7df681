#include "ptycho/control/scan_selection.h"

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

}  // namespace
}  // namespace lockstep::ptycho
