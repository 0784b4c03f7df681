#include "runtime/tile_grid.h"

#include "runtime/checkpoint_format.h"
#include "support/status_matchers.h"

namespace lockstep {
namespace {

RegionArray make_array(std::vector<ArrayPatch> patches = {}) {
  return {.row_count = 5,
          .column_count = 7,
          .tile_size = 3,
          .fill_value = to_bytes("."),
          .patches = std::move(patches)};
}

TEST(TileGridTest, ClipsTilesAtTheEdges) {
  const TileGrid grid = *TileGrid::create(make_array());
  EXPECT_EQ(grid.get_tile_count(), 6);
  EXPECT_EQ(grid.get_tile_rectangle(5), (Rectangle{3, 6, 2, 1}));
  EXPECT_THAT(grid.find_intersecting_tiles({2, 5, 10, 10}), testing::ElementsAre(1, 2, 4, 5));
  EXPECT_THAT(grid.find_intersecting_tiles({-4, 0, 4, 4}), testing::IsEmpty());
}

TEST(TileGridTest, RejectsPatchThatHoldsPartOfATile) {
  EXPECT_OK(TileGrid::create(make_array({{{3, 3, 2, 4}}, {{-3, 6, 9, 3}}})));
  EXPECT_THAT(TileGrid::create(make_array({{{0, 0, 3, 4}}})),
              HasError(ErrorCode::kInvalidArgument, "not aligned"));
}

TEST(TileGridTest, RestoresStoredTileOverFillValue) {
  const TileGrid grid = *TileGrid::create(make_array());
  std::string elements(8, '?');
  const ArrayPatch patch{{2, 4, 2, 4}, elements.data(), 4};
  grid.fill_elements(patch);
  grid.copy_elements(grid.view_tile(1, to_bytes("abcdefghi").data()), patch);
  EXPECT_EQ(elements, "hi.?...?");
}

TEST(CheckpointFormatTest, HeaderRoundTripsAndChecksItsVersion) {
  const std::vector<TileGrid> grids(2, *TileGrid::create(make_array()));
  std::string content = encode_checkpoint_header(/*rank_count=*/4, grids) + "state";
  const CheckpointHeader header = *decode_checkpoint_header(to_bytes(content));
  EXPECT_EQ(to_string_view(header.shared_state), "state");
  EXPECT_EQ(header.rank_count, 4);
  EXPECT_EQ(header.grids, grids);
  EXPECT_EQ(get_first_tile_key(/*rank_count=*/4, grids, /*array_index=*/1), 11);
  content[4] = 9;
  EXPECT_THAT(decode_checkpoint_header(to_bytes(content)),
              HasError(ErrorCode::kFailedPrecondition, "version 9"));
}

}  // namespace
}  // namespace lockstep
