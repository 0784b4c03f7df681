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

}  // namespace
}  // namespace lockstep::ptycho
