#include <future>
#include <set>
#include <thread>

#include "ptycho/records/input_records.h"
#include "ptycho/solver/recovery/share_assignment.h"
#include "ptycho_solver/support/solver_fixture.h"

namespace lockstep::ptycho {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using Shares = std::vector<std::optional<uint32_t>>;

/// Each of four shares is the home of six items, which the next two shares hold too.
const std::vector<WorkGroup> kRingGroups{
    {6, 3, {0, 1, 2}}, {6, 3, {1, 2, 3}}, {6, 3, {2, 3, 0}}, {6, 3, {3, 0, 1}}};

TEST(ShareAssignmentTest, GivesALostShareToANodeWithoutOne) {
  const ShareAssignment assignment = assign_shares(kRingGroups, 4, Shares{3, {}, 0, 1, {}}).value();
  EXPECT_EQ(assignment.node_shares, (Shares{3, 2, 0, 1, {}}));
  EXPECT_THAT(assignment.joining_nodes, ElementsAre(1));
  std::set<uint32_t> group_indices;
  for (const auto& [group_index, source, destination] : assignment.transfers) {
    group_indices.insert(group_index);
    EXPECT_EQ(destination, 1);
    EXPECT_NE(source, 1);
    EXPECT_THAT(kRingGroups[group_index].get_holders(), testing::Contains(*assignment.node_shares[source]));
  }
  EXPECT_EQ(assignment.transfers.size(), 3);
  EXPECT_THAT(group_indices, ElementsAre(0, 1, 2));
}

TEST(ShareAssignmentTest, DividesTheItemsOfAShareWithoutANodeAndKeepsEachItemOnce) {
  const ShareAssignment assignment = assign_shares(kRingGroups, 4, Shares{1, 2, 3}).value();
  EXPECT_TRUE(assignment.transfers.empty());
  std::vector<uint32_t> homes;
  for (const WorkGroup& group : assignment.groups)
    homes.resize(homes.size() + group.item_count, group.holders[0]);
  EXPECT_TRUE(std::ranges::is_sorted(homes));
  EXPECT_EQ(std::ranges::count(homes, 0), 9);
  EXPECT_EQ(std::ranges::count(homes, 1), 9);
  std::set<uint32_t> ids;
  for (uint32_t layout_id = 0; layout_id < 24; ++layout_id) {
    const ShareAssignment::ItemRange& range = assignment.find_range(layout_id);
    const uint32_t id = layout_id - range.first_layout_id + range.first_id;
    EXPECT_EQ(homes.at(id), range.home);
    ids.insert(id);
  }
  EXPECT_EQ(ids.size(), homes.size());
}

TEST(ShareAssignmentTest, NeedsANewLayoutWithoutAnyHolderOfAnItemOrForAMuchLargerGang) {
  EXPECT_TRUE(assign_shares(kRingGroups, 4, Shares{0, {}, {}, 3}));
  EXPECT_FALSE(assign_shares(kRingGroups, 4, Shares{{}, {}, {}, 3}));
  EXPECT_FALSE(assign_shares(kRingGroups, 4, Shares{0, 1, 2, 3, {}, {}}));
}

class RecoveryTest : public SolverFixture, public testing::WithParamInterface<Variant> {
 protected:
  static constexpr size_t kNodeCount = 6;

  /// Runs a first attempt, in which every frame has four holders.
  void SetUp() override {
    simulate_scan(400, GetParam().frame_size, 60);
    add_hot_pixels();
    parameters_.round_count = 44;
    while (stage_.workers.size() < kNodeCount) stage_.workers.push_back(std::make_shared<StandaloneWorker>());
    expected_ = run_gang({1, 2, 1, 1, 2, 1}, parameters_).value();
    ASSERT_FALSE(expected_.frame_accounting.rejected_indices.empty());
    ASSERT_FALSE(expected_.excluded_pixels.defective_indices.empty());
    ASSERT_FALSE(expected_.excluded_pixels.outliers.empty());
  }

  /// The retained records still have these pixels, so a retry must exclude them again.
  void add_hot_pixels() {
    for (std::vector<std::string>& partition : stage_.inputs[0].partitions) {
      for (std::string& record : partition) {
        const InputRecord frame = parse_input_record(to_bytes(record)).value();
        if (frame.kind == InputRecordKind::kRejection) continue;
        std::vector<uint16_t> counts(frame.shape.pixel_count());
        simulator_->generate_frame(frame.frame_index, counts);
        counts[3] = 3000;
        if (frame.frame_index % 100 == 0) counts[counts.size() - 9 - frame.frame_index / 50] = 30'000;
        encode_frame_record(frame.frame_index, frame.position, frame.shape, counts, record);
      }
    }
  }

  void replace_worker(size_t node_index) {
    stage_.workers[node_index] = std::make_shared<StandaloneWorker>();
  }

  /// Expects the result of the first attempt. Returns whether the retry has resumed from memory.
  bool retry_from_round(uint64_t round, const std::function<void(uint32_t node_index)>& on_resumed = {}) {
    ++stage_.attempt_number;
    stage_.restored_round = round;
    std::atomic<size_t> resumed_count = 0;
    stage_.on_phase_ended = [&](uint32_t node_index, std::string_view phase) {
      if (phase != "retained input") return;
      ++resumed_count;
      if (on_resumed) on_resumed(node_index);
    };
    Placement placement(stage_.workers.size(), 1);
    placement[stage_.attempt_number % placement.size()] = 3;
    EXPECT_TRUE(are_identical(run_gang(placement, parameters_).value(), expected_))
        << "attempt " << stage_.attempt_number;
    EXPECT_THAT(resumed_count.load(), testing::AnyOf(0, placement.size()));
    return resumed_count > 0;
  }

  SolverParameters parameters_ = GetParam().parameters;
  SolverResult expected_;
};

INSTANTIATE_TEST_SUITE_P(Options, RecoveryTest,
                         testing::Values(Variant{"Default", 32, {.schedule = {.probe_interval = 4}}},
                                         Variant{"SynchronousAndDense",
                                                 32,
                                                 {.allreduce_mode = AllreduceMode::kDense,
                                                  .schedule = kSynchronousSchedule}},
                                         Variant{"ModesAndRefinement",
                                                 32,
                                                 {.probe_mode_count = 3, .schedule = {.probe_interval = 3}}}),
                         testing::PrintToStringParamName());

TEST_P(RecoveryTest, ResumesFromMemoryUntilEveryWorkerIsReplaced) {
  EXPECT_TRUE(retry_from_round(10));
  for (size_t index = 0; index < kNodeCount; index += 2) {
    replace_worker(index);
    replace_worker(index + 1);
    EXPECT_TRUE(retry_from_round(20 + 5 * index));
  }
}

TEST_P(RecoveryTest, ResumesOnFewerNodesAndWithWorkersThatReturn) {
  const auto workers = stage_.workers;
  stage_.workers = {workers[5], workers[1], workers[4], workers[2]};
  EXPECT_TRUE(retry_from_round(30));
  stage_.workers.push_back(std::make_shared<StandaloneWorker>());
  EXPECT_TRUE(retry_from_round(30));
  // Two nodes have the same share now, so one of them has none.
  stage_.workers.insert(stage_.workers.begin(), {workers[0], workers[3]});
  EXPECT_TRUE(retry_from_round(40));
}

TEST_P(RecoveryTest, ReadsTheInputWithoutACheckpointOrWithoutAnyHolderOfAFrame) {
  const auto old_worker = stage_.workers[0];
  replace_worker(0);
  EXPECT_FALSE(retry_from_round(0));
  for (size_t index = 1; index < kNodeCount; ++index) replace_worker(index);
  stage_.workers.pop_back();
  EXPECT_FALSE(retry_from_round(30));
  // This worker has a share of another layout.
  stage_.workers[3] = old_worker;
  EXPECT_TRUE(retry_from_round(40));
}

TEST_P(RecoveryTest, StartsANodeThatWasSlowWithoutFrames) {
  constexpr uint32_t kSlowNode = 3;
  std::vector<double> frame_counts;
  Duration delay = 10ms;
  stage_.on_work_reported = [&](uint32_t node_index, double frame_count, Duration) {
    if (node_index != kSlowNode) return;
    frame_counts.push_back(frame_count);
    std::this_thread::sleep_for(delay);
  };
  // The host's load may make the others as slow. Without speeds, every first round would have all own frames.
  for (;; delay *= 2) {
    ASSERT_LT(delay, 500ms);
    EXPECT_TRUE(retry_from_round(10));
    frame_counts.clear();
    EXPECT_TRUE(retry_from_round(40));
    if (frame_counts.at(0) == 0) break;
  }
}

TEST_P(RecoveryTest, RunsTheRoundsWithoutWaitingForAJoiningNodeAndDetachesOneThatIsTooLate) {
  constexpr uint32_t kJoiningNode = 2;
  for (const uint32_t missed_round_count : {6, 33}) {
    replace_worker(kJoiningNode);
    std::promise<void> progress;
    uint32_t round_count = 0;
    double detached_node_count = 0;
    stage_.on_work_reported = [&](uint32_t node_index, double, Duration) {
      if (node_index == 0 && ++round_count == missed_round_count) progress.set_value();
    };
    stage_.on_progress_reported = [&](const Progress& report) {
      detached_node_count = report.metrics.at("detached_node_count");
    };
    EXPECT_TRUE(retry_from_round(10, [&](uint32_t node_index) {
      if (node_index == kJoiningNode) {
        EXPECT_EQ(progress.get_future().wait_for(50s), std::future_status::ready);
      }
    }));
    if (missed_round_count > 30) {
      EXPECT_GE(detached_node_count, 1);
    }
  }
  // It has retained its share, and its votes have completed the checkpoints.
  stage_.on_work_reported = nullptr;
  stage_.on_progress_reported = nullptr;
  EXPECT_TRUE(retry_from_round(40));
}

}  // namespace
}  // namespace lockstep::ptycho
