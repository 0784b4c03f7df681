#include <numeric>

#include "ptycho/records/input_records.h"
#include "ptycho/records/output_records.h"
#include "ptycho/records/parameters.h"
#include "ptycho/records/tile_grid.h"
#include "ptycho_solver/support/standalone_gang.h"
#include "support/status_matchers.h"

namespace lockstep::ptycho {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr FrameShape kShape{3, 23};

template <typename Pixel>
std::string encode_frame(std::vector<Pixel> pixels, Position position = {-1.5, 2}) {
  pixels.resize(kShape.pixel_count(), 1);
  std::string record;
  encode_frame_record(9, position, kShape, pixels, record);
  return record;
}

/// Returns the first `pixel_count` pixels.
template <typename Pixel>
Result<std::vector<Pixel>> decode_frame(std::string_view record, size_t pixel_count = 0) {
  LOCKSTEP_ASSIGN_OR_RETURN(const InputRecord frame, parse_input_record(to_bytes(record)));
  std::vector<uint32_t> order(frame.shape.pixel_count());
  std::iota(order.begin(), order.end(), 0);
  std::vector<Pixel> pixels(order.size());
  LOCKSTEP_RETURN_IF_ERROR(decode_frame_pixels(frame, order, pixels).status());
  pixels.resize(pixel_count);
  return pixels;
}

TEST(FrameRecordTest, PreservesCountsOfEveryWidth) {
  std::vector<uint16_t> counts{0, 1, 254, 255, 256, 0x8000, 0xFFFE, kInvalidCount};
  counts.resize(kShape.pixel_count(), 300);
  EXPECT_EQ(decode_frame<uint16_t>(encode_frame(counts), counts.size()).value(), counts);
}

TEST(FrameRecordTest, PreservesIntensitiesAndMarksInvalidOnes) {
  EXPECT_THAT(decode_frame<float>(encode_frame<float>({0, 0.25f, 1e6f, -3, NAN, INFINITY}), 6).value(),
              ElementsAre(0, 0.25f, 1e6f, kInvalidIntensity, kInvalidIntensity, kInvalidIntensity));
}

TEST(FrameRecordTest, StoresIntegralIntensitiesAsCounts) {
  EXPECT_EQ(encode_frame<float>({0, 700, -1}), encode_frame<uint16_t>({0, 700, kInvalidCount}));
}

TEST(FrameRecordTest, ReplacesThePosition) {
  std::string record = encode_frame<uint16_t>({5});
  set_frame_record_position({7, 8}, record);
  EXPECT_EQ(record, encode_frame<uint16_t>({5}, {7, 8}));
}

TEST(FrameRecordTest, RejectsTruncatedAndExtendedRecords) {
  const std::string record = encode_frame<uint16_t>({0, 1000});
  for (size_t size = 0; size < record.size(); ++size) {
    EXPECT_THAT(decode_frame<float>(record.substr(0, size)), HasErrorCode(ErrorCode::kInvalidArgument));
  }
  EXPECT_THAT(decode_frame<float>(record + 'x'),
              HasError(ErrorCode::kInvalidArgument, "frame 9 are corrupt"));
}

TEST(FrameRecordTest, RejectsAnotherVersionAndANonfinitePosition) {
  EXPECT_THAT(decode_frame<float>('\7' + encode_frame<float>({}).substr(1)),
              HasError(ErrorCode::kInvalidArgument, "version 7"));
  EXPECT_THAT(decode_frame<float>(encode_frame<float>({}, {NAN, 0})),
              HasError(ErrorCode::kInvalidArgument, "not finite"));
}

TEST(ProbeRecordTest, PreservesAProbeAndRejectsAWrongValueCount) {
  Probe probe{2, {1, 2}, {{1, 2}, {3, 4}, {5, 6}, {7, 8}}};
  EXPECT_EQ(decode_probe_record(to_bytes(encode_probe_record(probe))).value(), probe);
  probe.values.pop_back();
  EXPECT_THAT(decode_probe_record(to_bytes(encode_probe_record(probe))),
              HasError(ErrorCode::kInvalidArgument, "3 values"));
}

TEST(SolverParametersTest, PreservesEveryField) {
  const SolverParameters parameters{.round_count = 7,
                                    .checkpoint_interval = 3,
                                    .allreduce_mode = AllreduceMode::kDense,
                                    .probe_mode_count = 2,
                                    .position_mode = PositionMode::kSubpixel,
                                    .momentum = 0.5,
                                    .normalized_defocus = -40,
                                    .schedule = {UpdateMode::kSynchronous, 2, 3, 5}};
  EXPECT_EQ(decode_solver_parameters(encode_solver_parameters(parameters)).value(), parameters);
}

TEST(SolverParametersTest, NamesTheParameterThatIsOutOfRange) {
  const std::map<std::string, SolverParameters> cases{
      {"round_count", {.round_count = 0}},
      {"probe_mode_count", {.probe_mode_count = 17}},
      {"momentum", {.momentum = 1}},
      {"object_delay", {.schedule = {.object_delay = 3}}},
      {"probe_interval", {.schedule = {.probe_interval = 0}}},
      {"probe_delay", {.schedule = {.probe_interval = 2, .probe_delay = 4}}},
      {"normalized_defocus", {.normalized_defocus = NAN}}};
  for (const auto& [name, parameters] : cases) {
    EXPECT_THAT(validate_solver_parameters(parameters), HasError(ErrorCode::kInvalidArgument, name));
  }
}

TEST(TileGridTest, GivesConsecutivePartitionsToAdjacentTiles) {
  const TileGrid grid = make_tile_grid(std::vector<Position>{{-80, 0}, {79, 319}}, 200);
  std::map<uint32_t, Position> tiles;
  for (int row = 0; row < 16; ++row) {
    for (int column = 0; column < 16; ++column) {
      tiles[grid.get_partition_index({10.0 * row - 80, 20.0 * column})] = {1.0 * row, 1.0 * column};
    }
  }
  ASSERT_EQ(tiles.size(), grid.get_partition_count());
  for (uint32_t index = 1; index < tiles.size(); ++index) {
    const Position previous = tiles.at(index - 1);
    EXPECT_EQ(std::hypot(tiles.at(index).row - previous.row, tiles.at(index).column - previous.column), 1);
  }
  EXPECT_LT(grid.get_partition_index({-1e300, NAN}), grid.get_partition_count());
}

Result<SolverResult> assemble_result(const FrameList& frames, const Rectangle& patch = {1, 0, 1, 2}) {
  const std::string summary = encode_summary_record({.probe = {1, {1, 1}, {2}}, .error = 0.5});
  const std::string object = encode_object_patch_record({2, 2}, patch, std::vector<Complex>{3, 4});
  const std::string frame_list = encode_frame_list_record(frames);
  return read_solver_result(*make_memory_reader({to_bytes(object), to_bytes(frame_list), to_bytes(summary)}),
                            5);
}

TEST(SolverResultTest, AssemblesTheObjectAndAccountsForEveryFrame) {
  const SolverResult result =
      assemble_result({.used_frames = {{3, {1, 0}}, {0, {0, 1}}},
                       .rejected_frames = {{1, "blank"}, {1, "blank"}, {3, "saturated"}},
                       .duplicate_count = 4})
          .value();
  EXPECT_EQ(result.object, (ComplexImage{2, 2, {1, 1, 3, 4}}));
  EXPECT_THAT(result.frame_indices, ElementsAre(0, 3));
  EXPECT_THAT(result.positions, ElementsAre(Position{0, 1}, Position{1, 0}));
  EXPECT_THAT(result.frame_accounting.rejected_indices, ElementsAre(Pair("blank", ElementsAre(1))));
  EXPECT_THAT(result.frame_accounting.missing_indices, ElementsAre(2, 4));
  EXPECT_EQ(result.frame_accounting.duplicate_count, 6);
}

TEST(SolverResultTest, RejectsInconsistentRecords) {
  EXPECT_THAT(assemble_result({.used_frames = {{0, {}}}}, {1, 1, 1, 2}),
              HasError(ErrorCode::kInvalidArgument, "does not fit"));
  EXPECT_THAT(assemble_result({.used_frames = {{0, {}}, {0, {1, 1}}}}),
              HasError(ErrorCode::kInvalidArgument, "two different positions"));
}

}  // namespace
}  // namespace lockstep::ptycho
