#include <array>
#include <random>
#include <set>
#include <thread>

#include "ptycho/simulation/image_error.h"
#include "ptycho/solver/rounds/node_state.h"
#include "ptycho_solver/support/solver_fixture.h"

namespace lockstep::ptycho {
namespace {

using namespace std::chrono_literals;
class SolverTest : public SolverFixture {
 protected:
  double get_image_error(const SolverResult& result) const {
    return compute_image_error(simulator_->get_object(), result).value();
  }

  void add_uniform_frame(Position position, FrameShape shape, float intensity) {
    std::vector<std::string>& partition = stage_.inputs[0].partitions[0];
    const uint64_t frame_index = partition.size();
    encode_frame_record(frame_index, position, shape, std::vector(shape.pixel_count(), intensity),
                        partition.emplace_back());
  }

  void mirror_columns() {
    for (std::vector<std::string>& partition : stage_.inputs[0].partitions) {
      for (std::string& record : partition) {
        const InputRecord frame = parse_input_record(to_bytes(record)).value();
        if (frame.kind != InputRecordKind::kRejection)
          set_frame_record_position({frame.position.row, -frame.position.column}, record);
      }
    }
  }
};

TEST_F(SolverTest, RecoversTheObjectWithAGivenAndWithAnEstimatedProbe) {
  simulate_scan(100, 128, 290);
  EXPECT_LT(get_image_error(run_gang({2}, {}).value()), 0.06);
  stage_.inputs.pop_back();
  EXPECT_LT(get_image_error(run_gang({2}, {}).value()), 0.06);
}

TEST_F(SolverTest, ConvergesFasterWithMomentum) {
  simulate_scan(100, 128, 290);
  for (const UpdateSchedule& schedule : {kSynchronousSchedule, UpdateSchedule{}}) {
    SolverParameters parameters{.round_count = 80, .momentum = 0, .schedule = schedule};
    const double error_without_momentum = get_image_error(run_gang({2}, parameters).value());
    parameters.momentum = 0.9;
    EXPECT_LT(get_image_error(run_gang({2}, parameters).value()), 0.8 * error_without_momentum);
  }
}

TEST_F(SolverTest, StaysStableWithMoreProbeModesThanTheBeamHas) {
  simulate_scan(120, 32, 110);
  const double single_mode_error = run_gang({1}, {}).value().error;
  EXPECT_LT(run_gang({1}, {.probe_mode_count = 3}).value().error, 1.05 * single_mode_error);
}

TEST_F(SolverTest, ReportsTheScheduleThatRan) {
  simulate_scan(20, 32, 60);
  EXPECT_EQ(run_gang({1}, {}).value().schedule, (ScheduleSummary{1, 4, 3}));
  EXPECT_EQ(run_gang({1}, {.round_count = 199, .probe_mode_count = 2}).value().schedule,
            (ScheduleSummary{0, 1, 1}));
  EXPECT_EQ(run_gang({1}, {.probe_mode_count = 2}).value().schedule, (ScheduleSummary{1, 3, 2}));
  EXPECT_EQ(run_gang({1}, {.round_count = 200, .position_mode = PositionMode::kRefined}).value().schedule,
            (ScheduleSummary{1, 2, 1}));
  EXPECT_EQ(
      run_gang({1}, {.probe_mode_count = 2, .schedule = {.mode = UpdateMode::kSynchronous}}).value().schedule,
      (ScheduleSummary{0, 1, 1}));
}

TEST_F(SolverTest, CorrectsAWrongPosition) {
  simulate_scan(64, 128, 230);
  constexpr uint64_t kFrameIndex = 27;
  const Position expected = simulator_->get_positions()[kFrameIndex];
  for (std::vector<std::string>& partition : stage_.inputs[0].partitions) {
    for (std::string& record : partition) {
      if (parse_input_record(to_bytes(record))->frame_index != kFrameIndex) continue;
      set_frame_record_position({expected.row + 1.6, expected.column - 2.3}, record);
    }
  }
  const SolverResult result =
      run_gang({2}, {.round_count = 100, .position_mode = PositionMode::kRefined}).value();
  const Position actual = result.positions.at(std::ranges::find(result.frame_indices, kFrameIndex) -
                                              result.frame_indices.begin());
  EXPECT_NEAR(actual.row + result.origin.row, expected.row, 0.3);
  EXPECT_NEAR(actual.column + result.origin.column, expected.column, 0.3);
}

TEST_F(SolverTest, CorrectsAMirroredAxisThatAnotherProbeNearlyFits) {
  simulate_scan(200, 128, 330);
  mirror_columns();
  EXPECT_LT(get_image_error(run_gang({1}, {}).value()), 0.06);
}

TEST_F(SolverTest, CorrectsAMirroredAxisThatANarrowerProbeNearlyFits) {
  simulate_scan(100, 128, 270);
  mirror_columns();
  EXPECT_LT(get_image_error(run_gang({1}, {}).value()), 0.06);
}

TEST_F(SolverTest, AcceptsNodesAndRanksWithoutFrames) {
  add_uniform_frame({0, 0}, {5, 40}, 2.5f);
  add_uniform_frame({70, -3}, {5, 40}, 3);
  for (const AllreduceMode mode : {AllreduceMode::kRegion, AllreduceMode::kDense}) {
    for (SolverParameters parameters :
         {SolverParameters{.round_count = 30, .schedule = kSynchronousSchedule}, {.round_count = 60}}) {
      parameters.allreduce_mode = mode;
      parameters.normalized_defocus = 0;
      const SolverResult expected = run_gang({1}, parameters).value();
      EXPECT_LT(expected.error, 1e-6);
      EXPECT_TRUE(are_identical(run_gang({2, 1, 3, 1, 2}, parameters).value(), expected));
    }
  }
}

TEST_F(SolverTest, GivesTheSameBitsWithManyFramesOnEachRank) {
  simulate_scan(1200, 32, 320);
  const SolverParameters parameters{.round_count = 25, .checkpoint_interval = 4};
  const SolverResult expected = run_gang({1}, parameters).value();
  for (const Placement& placement : {Placement{3, 3}, {1, 2, 1}}) {
    EXPECT_TRUE(are_identical(run_gang(placement, parameters).value(), expected))
        << placement.size() << " nodes";
  }
}

TEST_F(SolverTest, GivesTheSameBitsWhenSynchronousRoundsProcessInteriorFramesLast) {
  simulate_scan(1200, 30, 320);
  const SolverParameters parameters{.round_count = 25, .schedule = kSynchronousSchedule};
  const SolverResult expected = run_gang({1}, parameters).value();
  for (const Placement& placement : {Placement{3, 3}, {1, 2, 1}})
    EXPECT_TRUE(are_identical(run_gang(placement, parameters).value(), expected))
        << placement.size() << " nodes";
}

TEST_F(SolverTest, RestoresAnObjectThatNeedsLargerTiles) {
  add_uniform_frame({0, 0}, {1, 8}, 2);
  add_uniform_frame({0, 2'200'000}, {1, 8}, 3);
  const SolverParameters parameters{.round_count = 3, .checkpoint_interval = 2, .normalized_defocus = 0};
  const SolverResult expected = run_gang({1, 1}, parameters).value();
  stage_.restored_round = 2;
  EXPECT_TRUE(are_identical(run_gang({1, 1}, parameters).value(), expected));
}

TEST_F(SolverTest, ConvergesWith150000CoincidentFrames) {
  for (int index = 0; index < 150'000; ++index) add_uniform_frame({}, {1, 2}, 60'000);
  // This probe's far field is far from uniform, so all frames add large, equal terms.
  stage_.inputs.push_back({{{encode_probe_record({1, {1, 2}, {1, 0.9f}})}}});
  for (const SolverParameters& parameters :
       {SolverParameters{.round_count = 8, .schedule = kSynchronousSchedule}, {.round_count = 60}}) {
    const SolverResult result = run_gang({2, 1}, parameters).value();
    EXPECT_GT(result.error_history[0], 0.4);
    EXPECT_LT(result.error, 1e-4);
  }
}

TEST(QuantizationTest, KeepsTheLargestSumWithin32Bits) {
  for (const uint64_t count :
       {uint64_t{1}, uint64_t{32'768}, uint64_t{150'000}, kMaximumUsedFrameCount * kMaximumProbeModeCount}) {
    const int32_t term = quantize_term(INFINITY, make_quantization(1, count));
    EXPECT_GT(term, 30);
    EXPECT_LE(term * count, INT32_MAX);
  }
}

TEST_F(SolverTest, NamesTheCauseOfUnusableInput) {
  const auto expect_error = [&](const char* cause) {
    EXPECT_THAT(run_gang({1}, {}), HasError(ErrorCode::kInvalidArgument, cause));
  };
  stage_.inputs[0].partitions[0].push_back(encode_rejection_record(0, "blank"));
  expect_error("no usable frame; 1 rejected as blank");
  add_uniform_frame({}, {4, 4}, 0);
  expect_error("mean total count");
  add_uniform_frame({}, {4, 4}, 1);
  stage_.inputs.push_back({{{encode_probe_record({1, {1, 1}, {1}})}}});
  expect_error("the probe is 1 x 1");
  stage_.inputs[1].partitions[0][0] = encode_probe_record({1, {4, 4}, std::vector<Complex>(16)});
  expect_error("total intensity is 0");
  add_uniform_frame({1e6, 1e6}, {4, 4}, 1);
  expect_error("check their units");
  add_uniform_frame({}, {4, 5}, 1);
  expect_error("shapes vary");
}

class ReproducibilityTest : public SolverTest, public testing::WithParamInterface<Variant> {
 protected:
  ReproducibilityTest() {
    simulate_scan(120, GetParam().frame_size, 110);
    if (!GetParam().has_probe) stage_.inputs.pop_back();
    parameters_.round_count = 27;
    parameters_.checkpoint_interval = 0;
  }

  SolverParameters parameters_ = GetParam().parameters;
};

INSTANTIATE_TEST_SUITE_P(
    Options, ReproducibilityTest,
    testing::Values(
        Variant{"Default"}, Variant{"OddFrameSizeAndRareProbeSteps", 21, {.schedule = {.probe_interval = 4}}},
        Variant{"Synchronous", 32, {.schedule = kSynchronousSchedule}},
        Variant{"LongDelays", 32, {.schedule = {.object_delay = 2, .probe_interval = 2, .probe_delay = 3}}},
        Variant{.name = "EstimatedProbe", .has_probe = false},
        Variant{"Subpixel", 32, {.position_mode = PositionMode::kSubpixel}},
        Variant{"SynchronousRefinement",
                21,
                {.position_mode = PositionMode::kRefined, .schedule = kSynchronousSchedule}},
        Variant{"ModesMomentumAndRefinement",
                32,
                {.probe_mode_count = 2, .momentum = 0.9, .schedule = {.probe_interval = 2}}}),
    testing::PrintToStringParamName());

TEST_P(ReproducibilityTest, GivesTheSameBitsForEveryPlacementModeAndRecordOrder) {
  const SolverResult expected = run_gang({1}, parameters_).value();
  EXPECT_LT(expected.error, expected.error_history[0] / 2);
  for (std::vector<std::string>& partition : stage_.inputs[0].partitions) std::ranges::reverse(partition);
  for (const AllreduceMode mode : {AllreduceMode::kRegion, AllreduceMode::kDense}) {
    parameters_.allreduce_mode = mode;
    for (const Placement& placement : {Placement{5}, {4, 4}, {1, 3, 2}, {1, 1, 1, 1, 1, 1, 1}}) {
      EXPECT_TRUE(are_identical(run_gang(placement, parameters_).value(), expected))
          << placement.size() << " nodes";
    }
  }
}

// NEW
TEST_P(ReproducibilityTest, GivesTheSameBitsAfterARestoreAtEveryRoundOnOtherNodes) {
  parameters_.checkpoint_interval = 1;
  const SolverResult expected = run_gang({1, 2, 1}, parameters_).value();
  parameters_.checkpoint_interval = 0;
  for (; stage_.restored_round < parameters_.round_count; ++stage_.restored_round) {
    ASSERT_TRUE(are_identical(run_gang({3, 1}, parameters_).value(), expected))
        << "round " << stage_.restored_round;
  }
}

TEST_P(ReproducibilityTest, GivesTheSameBitsWhenFramesMoveDuringTheRounds) {
  parameters_.round_count = 64;
  const SolverResult expected = run_gang({1}, parameters_).value();
  for (const auto& [interval, mode] :
       {std::pair(7u, AllreduceMode::kDense), {kRoundingInterval, AllreduceMode::kRegion}}) {
    parameters_.checkpoint_interval = interval;
    parameters_.allreduce_mode = mode;
    std::set<double> frame_counts;
    // The first node is slow until it has given frames away. Its share is so small that others hold all of
    // it.
    stage_.on_work_reported = [&](uint32_t node, double count, Duration busy_duration) {
      if (node != 0) return;
      frame_counts.insert(count);
      if (frame_counts.size() == 1) std::this_thread::sleep_for(10ms + 5 * busy_duration);
    };
    const SolverResult result = run_gang({1, 8, 1}, parameters_).value();
    EXPECT_GT(frame_counts.size(), 1) << "no frame has moved";
    EXPECT_TRUE(are_identical(result, expected)) << "interval " << interval;
  }
}

TEST_P(ReproducibilityTest, GivesTheSameBitsAfterARestoreOfSumsThatWereCopiedInLaterRounds) {
  const SolverResult expected = run_gang({1}, parameters_).value();
  for (const uint32_t interval : {7u, kRoundingInterval}) {
    parameters_.checkpoint_interval = interval;
    stage_.restored_round = 0;
    ASSERT_TRUE(are_identical(run_gang({1, 2, 1}, parameters_).value(), expected));
    parameters_.checkpoint_interval = 0;
    while ((stage_.restored_round += interval) < parameters_.round_count) {
      ASSERT_TRUE(are_identical(run_gang({3, 1}, parameters_).value(), expected))
          << "round " << stage_.restored_round;
    }
  }
}

class ShareHistoryTest : public SolverTest, public testing::WithParamInterface<Variant> {
 protected:
  /// Makes one node ten times as slow for a while, then another, and pauses the others at random.
  void delay_nodes(uint32_t seed, size_t node_count) {
    randoms_.clear();
    for (uint32_t node = 0; node < node_count; ++node) randoms_.emplace_back(100 * seed + node);
    rounds_.assign(node_count, 0);
    stage_.on_work_reported = [this, seed](uint32_t node, double frame_count, Duration busy_duration) {
      if ((seed + rounds_[node]++ / 20) % rounds_.size() == node) {
        std::this_thread::sleep_for(std::clamp<Duration>(10 * busy_duration, 20ms, 40ms));
      } else if (frame_count > 0 && randoms_[node]() % 16 == 0) {
        std::this_thread::sleep_for(8ms);
      }
    };
  }

  std::vector<std::mt19937> randoms_;
  std::vector<uint32_t> rounds_;
};

INSTANTIATE_TEST_SUITE_P(
    Options, ShareHistoryTest,
    testing::Values(
        Variant{"Default", 64, {.schedule = {.probe_interval = 4}}},
        Variant{"Synchronous", 64, {.schedule = kSynchronousSchedule}},
        Variant{"LongDelays", 64, {.schedule = {.object_delay = 2, .probe_interval = 2, .probe_delay = 3}}},
        Variant{"Dense", 64, {.allreduce_mode = AllreduceMode::kDense}},
        Variant{"ModesAndRefinement", 48, {.probe_mode_count = 2, .schedule = {.probe_interval = 3}}}),
    testing::PrintToStringParamName());

TEST_P(ShareHistoryTest, GivesTheSameBitsWithFollowersAndHandoffsAndAfterTheirCheckpoints) {
  simulate_scan(900, GetParam().frame_size, 170);
  SolverParameters parameters = GetParam().parameters;
  parameters.round_count = 48;
  parameters.checkpoint_interval = 7;
  const SolverResult expected = run_gang({1}, parameters).value();
  std::map<std::string, double> metrics;
  stage_.on_progress_reported = [&](const Progress& progress) { metrics = progress.metrics; };
  bool needs_follower = true;
  bool needs_handoff = parameters.allreduce_mode == AllreduceMode::kRegion;
  // The history depends on the host's load. Every run must give the same bits, and some run has each event.
  for (uint32_t seed = 0; needs_follower || needs_handoff; ++seed) {
    ASSERT_LT(seed, 30) << "needs_follower " << needs_follower << ", needs_handoff " << needs_handoff;
    const Placement placement{1, 2, 1, 1, 2, 1};
    delay_nodes(seed, placement.size());
    ASSERT_TRUE(are_identical(run_gang(placement, parameters).value(), expected)) << "seed " << seed;
    needs_follower &= metrics.at("follower_round_count") == 0;
    needs_handoff &= metrics.at("handed_off_frame_count") == 0;
  }
  stage_.on_work_reported = nullptr;
  parameters.checkpoint_interval = 0;
  for (const uint64_t round : {21, 35, 42}) {
    stage_.restored_round = round;
    EXPECT_TRUE(are_identical(run_gang({1, 1, 2}, parameters).value(), expected)) << "round " << round;
  }
}

TEST_P(ShareHistoryTest, GivesTheSameBitsAndCompleteCheckpointsWithoutANodeThatCannotFollow) {
  simulate_scan(400, 32, 60);
  SolverParameters parameters = GetParam().parameters;
  parameters.round_count = 72;
  parameters.checkpoint_interval = 5;
  const SolverResult expected = run_gang({1}, parameters).value();
  double detached_node_count = 0;
  stage_.on_progress_reported = [&](const Progress& progress) {
    detached_node_count = progress.metrics.at("detached_node_count");
  };
  // Node 0 writes the summary, so it needs the final state from another node.
  const uint32_t slow_node = GetParam().name == "Dense" || GetParam().name == "LongDelays" ? 3 : 0;
  for (Duration delay = 25ms; detached_node_count == 0; delay *= 2) {
    ASSERT_LT(delay, 500ms);
    stage_.on_work_reported = [&](uint32_t node, double, Duration) {
      if (node == slow_node) std::this_thread::sleep_for(delay);
    };
    ASSERT_TRUE(are_identical(run_gang({2, 1, 1, 2, 1, 1}, parameters).value(), expected));
  }
  stage_.on_work_reported = nullptr;
  parameters.checkpoint_interval = 0;
  for (stage_.restored_round = 10; stage_.restored_round < parameters.round_count;
       stage_.restored_round += 15)
    EXPECT_TRUE(are_identical(run_gang({1, 1}, parameters).value(), expected)) << stage_.restored_round;
}

}  // namespace
}  // namespace lockstep::ptycho
