#include "ptycho/solver/rounds/cross_checks.h"

#include <cfenv>
#include <latch>

#include "ptycho/solver/node_memory.h"
#include "ptycho/solver/rounds/reconstruction.h"
#include "ptycho/solver/rounds/value_hash.h"
#include "ptycho_solver/support/solver_fixture.h"

namespace lockstep::ptycho {
namespace {

TEST(ValueHashTest, ChangesWithAnyBitAndWithTwoSignsOrSwappedValues) {
  const std::vector<uint32_t> values{1, 0, 0x8000'0000, 7, 7, 0xFFFF'FFFF, 3, 0, 9, 12345};
  const auto compute_hash = [](std::span<const uint32_t> words) {
    return extend_hash(0, std::as_bytes(words));
  };
  for (size_t index = 0; index < values.size(); ++index) {
    for (int bit = 0; bit < 32; ++bit) {
      std::vector<uint32_t> changed = values;
      changed[index] ^= 1u << bit;
      EXPECT_NE(compute_hash(changed), compute_hash(values));
      changed[(index + 2) % values.size()] ^= 1u << bit;
      EXPECT_NE(compute_hash(changed), compute_hash(values));
    }
  }
  std::vector<uint32_t> swapped = values;
  std::swap(swapped[0], swapped[8]);
  EXPECT_NE(compute_hash(swapped), compute_hash(values));
}

TEST(FindOutvotedNodeTest, NamesOnlyANodeThatSeveralOthersContradict) {
  using Pairs = std::vector<NodePair>;
  EXPECT_EQ(find_outvoted_node(Pairs{{1, 4}, {4, 7}}), 4);
  EXPECT_EQ(find_outvoted_node(Pairs{{0, 2}, {1, 2}, {2, 3}, {3, 9}, {8, 9}, {7, 9}}), 2);
  EXPECT_EQ(find_outvoted_node(Pairs{{1, 4}}), std::nullopt);
  EXPECT_EQ(find_outvoted_node(Pairs{{0, 1}, {0, 2}, {1, 2}}), std::nullopt);
}

using DefectiveCoreTest = SolverFixture;

TEST_F(DefectiveCoreTest, IsFoundByAnotherCoreOfASingleNode) {
  simulate_scan(400, 32, 60);
  stage_.parameters = encode_solver_parameters({.round_count = 100'000, .checkpoint_interval = 0});
  const Status status = run_thread_gang({2}, [&](Communicator& communicator) {
    // This changes the results by the least that a defect can.
    if (communicator.rank() == 1) std::fesetround(FE_UPWARD);
    return run_standalone_solver(stage_, communicator);
  });
  EXPECT_THAT(status, HasError(ErrorCode::kDefectiveNode, "node 0: it computed frame"));
}

/// Three nodes run eight rounds. All hold the same 300 frames, and each has one more that lies apart.
class CorruptedStateTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 3;
  static constexpr uint32_t kGroupSize = 100;
  static constexpr FrameShape kShape{32, 32};

  /// Each node calls it in each round, before compute_gradients and again before apply_gradients.
  using Corruption =
      std::function<void(const NodeState&, Reconstruction&, uint32_t node_index, bool has_computed)>;

  /// Returns the defect that all nodes have found.
  static std::optional<Defect> run_rounds(const Corruption& corrupt_state,
                                          AllreduceMode mode = AllreduceMode::kRegion) {
    std::array<std::optional<Defect>, kNodeCount> defects;
    const Status status =
        run_thread_gang(Placement(kNodeCount, 1), [&](Communicator& communicator) -> Status {
          const uint32_t node_index = communicator.node_index();
          LOCKSTEP_ASSIGN_OR_RETURN(const NodeFrames frames, make_frames(communicator));
          LOCKSTEP_ASSIGN_OR_RETURN(
              const NodeState state,
              allocate_node_state(communicator, {.round_count = 8, .allreduce_mode = mode}, frames, {}));
          LOCKSTEP_ASSIGN_OR_RETURN(Reconstruction reconstruction,
                                    Reconstruction::create(communicator, state));
          Probe probe{1, kShape, std::vector<Complex>(kShape.pixel_count())};
          for (size_t index = 0; index < probe.values.size(); ++index)
            probe.values[index] = std::polar(1.0f, static_cast<float>(index * index % 13));
          LOCKSTEP_RETURN_IF_ERROR(reconstruction.start_from_probe(probe));
          const auto run_all_rounds = [&]() -> Status {
            while (reconstruction.get_round() < state.rule.round_count) {
              corrupt_state(state, reconstruction, node_index, false);
              LOCKSTEP_RETURN_IF_ERROR(reconstruction.compute_gradients().status());
              corrupt_state(state, reconstruction, node_index, true);
              LOCKSTEP_RETURN_IF_ERROR(reconstruction.apply_gradients());
            }
            return reconstruction.finish_rounds();
          };
          return reconstruction.run_on_team([&] {
            Status outcome = run_all_rounds();
            defects[node_index] = reconstruction.get_defect();
            return outcome;
          });
        });
    EXPECT_EQ(status.code(), defects[0] ? ErrorCode::kDefectiveNode : ErrorCode::kOk) << status.message();
    for (const std::optional<Defect>& defect : defects)
      EXPECT_EQ(defect.value_or(Defect{}).reason, defects[0].value_or(Defect{}).reason);
    return defects[0];
  }

  static Result<NodeFrames> make_frames(Communicator& communicator) {
    static const std::string record = [] {
      std::string bytes;
      encode_frame_record(0, {}, kShape, std::vector<uint16_t>(kShape.pixel_count(), 9), bytes);
      return bytes;
    }();
    NodeShare share;
    NodeArrayAllocator allocator;
    allocator.add_array(share.groups, size_t{2} * kNodeCount);
    LOCKSTEP_ASSIGN_OR_RETURN(share.group_buffer, allocator.allocate_arrays(communicator));
    // The frames apart lie on three sides of the others, so each is outside the other nodes' areas.
    const std::array<Position, kNodeCount> distant_positions{{{0, 128}, {128, 0}, {256, 128}}};
    for (uint32_t offset = 0; offset < kNodeCount; ++offset) {
      const uint32_t home = (communicator.node_index() + offset) % kNodeCount;
      share.groups[size_t{2} * home] = {
          kGroupSize, kNodeCount, {home, (home + 1) % kNodeCount, (home + 2) % kNodeCount}};
      share.groups[2 * home + 1] = {1, 1, {home}};
      for (uint32_t index = 0; index < kGroupSize + (offset == 0 ? 1 : 0); ++index) {
        LOCKSTEP_ASSIGN_OR_RETURN(InputRecord view, parse_input_record(to_bytes(record)));
        view.position =
            index < kGroupSize ? Position{128.0 + index % 7, 128.0 + index % 11} : distant_positions[home];
        share.frames.push_back(
            {.item_id = home * (kGroupSize + 1) + index, .is_own = offset == 0, .view = view});
      }
    }
    return make_node_frames(communicator,
                            {.frame_shape = kShape,
                             .position_extent = {256, 138},
                             .frame_count = uint64_t{kNodeCount} * (kGroupSize + 1),
                             .mean_frame_intensity = 9.0 * 32 * 32},
                            share);
  }

  /// Node `corrupt_node` calls `corrupt_sums` when it has added its terms of `round`, and before the others
  /// do.
  static std::optional<Defect> corrupt_pending_sums(
      uint32_t corrupt_node, uint32_t round, const std::function<void(const NodeState&)>& corrupt_sums) {
    std::latch is_corrupted(1);
    return run_rounds(
        [&](const NodeState& state, Reconstruction& reconstruction, uint32_t node_index, bool has_computed) {
          if (reconstruction.get_round() != round || has_computed != (node_index == corrupt_node)) return;
          if (!has_computed) return is_corrupted.wait();
          corrupt_sums(state);
          is_corrupted.count_down();
        },
        AllreduceMode::kDense);
  }
};

TEST_F(CorruptedStateTest, FindsNoDefectWithoutOne) {
  EXPECT_FALSE(run_rounds([](auto&&...) {}));
}

TEST_F(CorruptedStateTest, NamesTheNodeWhoseFramesHaveOtherResults) {
  const Defect defect = run_rounds([](const NodeState&, Reconstruction& reconstruction, uint32_t node_index,
                                      bool has_computed) {
                          if (node_index == 1 && reconstruction.get_round() == 1)
                            std::fesetround(has_computed ? FE_TONEAREST : FE_UPWARD);
                        }).value();
  EXPECT_EQ(defect.node_index, 1);
  EXPECT_THAT(defect.reason, testing::HasSubstr("other holders"));
}

TEST_F(CorruptedStateTest, NamesTheNodeWithAWrongBitInItsObject) {
  const Defect defect = run_rounds([](const NodeState& state, Reconstruction& reconstruction,
                                      uint32_t node_index, bool has_computed) {
                          if (node_index != 2 || reconstruction.get_round() != 3 || has_computed) return;
                          float& value = *state.region.get_view(reconstruction.get_object(), {150, 150}).data;
                          value = std::nextafter(value, HUGE_VALF);
                        }).value();
  EXPECT_EQ(defect.node_index, 2);
}

TEST_F(CorruptedStateTest, NamesTheNodeWithAWrongProbeState) {
  const Defect defect = run_rounds([](const NodeState& state, Reconstruction& reconstruction,
                                      uint32_t node_index, bool has_computed) {
                          if (node_index == 0 && reconstruction.get_round() == 7 && has_computed)
                            state.probe_velocity[5].real[3] += 1;
                        }).value();
  EXPECT_EQ(defect.node_index, 0);
  EXPECT_THAT(defect.reason, testing::HasSubstr("its probe differs"));
}

TEST_F(CorruptedStateTest, ChecksEachSharedTileOfARegionSumOnce) {
  run_rounds([](const NodeState& state, auto&&...) {
    ArrayChecksums checksums(state);
    const std::vector<int32_t> ones(state.object.size(), 1);
    // Two frames at the corner of a tile, and the one apart.
    checksums.add_terms(0, ones, std::vector<uint32_t>{0, 77, kGroupSize});
    EXPECT_EQ(checksums.take_checksum(1), 2 * kShape.pixel_count());
  });
}

TEST_F(CorruptedStateTest, FindsAWrongSumOverTheObject) {
  const Defect defect = corrupt_pending_sums(0, 1, [](const NodeState& state) {
                          ++*state.region.get_view(state.get_object_sums(1), {3, 130}).data;
                        }).value();
  EXPECT_EQ(defect.node_index, std::nullopt);
  EXPECT_THAT(defect.reason, testing::HasSubstr("a sum over the object"));
}

TEST_F(CorruptedStateTest, FindsAWrongSumForTheProbe) {
  const Defect defect = corrupt_pending_sums(0, UpdateRule::kFirstProbeRound, [](const NodeState& state) {
                          ++state.get_probe_sums(UpdateRule::kFirstProbeRound).get_gradient()[0].real[0];
                        }).value();
  EXPECT_EQ(defect.node_index, std::nullopt);
  EXPECT_THAT(defect.reason, testing::HasSubstr("the sum for the probe"));
}

}  // namespace
}  // namespace lockstep::ptycho
