#include <numeric>
#include <random>

#include "collectives/test_gang.h"

namespace lockstep::collectives {
namespace {

/// One rank's random patches of an array. They overlap, are empty, cover everything or cross the edge.
template <typename T>
class RandomArray {
 public:
  RandomArray(Communicator& communicator, uint32_t seed) : communicator_(communicator), random_(seed) {
    declaration_ = {draw_integer(100), draw_integer(100), 1 + draw_integer(31), get_data_type<T>(),
                    static_cast<uint32_t>(1 + draw_integer(2))};
    // Tiles of this size consist of whole packing blocks.
    if (seed % 2 == 0) declaration_.tile_size = 32;
    random_.seed(extend_hash(seed, communicator.rank()));
    for (int64_t count = draw_integer(3); count > 0; --count) {
      declaration_.contributed.push_back(make_patch());
      if (draw_integer(1) == 0) declaration_.needed.push_back(declaration_.contributed.back());
    }
    for (int64_t count = draw_integer(2); count > 0; --count) declaration_.needed.push_back(make_patch());
  }

  const RegionDeclaration& declaration() const { return declaration_; }

  /// Writes new values to all patches, and computes the expected sums with a dense allreduce.
  Status draw_values() {
    // Floats get small integers, whose sums are exact in any order.
    const int64_t shift = std::is_integral_v<T> ? draw_integer(31) : 20;
    for (const SharedBuffer& buffer : buffers_) {
      for (T& value : buffer.as_span<T>()) value = static_cast<T>(static_cast<int32_t>(random_()) >> shift);
    }
    dense_.assign(declaration_.row_count * declaration_.column_count * declaration_.channel_count, 0);
    visit_values(declaration_.contributed, [](T value, T& sum) { sum += value; });
    return communicator_.allreduce<T>(dense_);
  }

  /// Adds `change` to the contributed values in the rows from `begin_row` to before `end_row`.
  void change_terms(int64_t begin_row, int64_t end_row, int change) {
    const int64_t row_size = declaration_.column_count * declaration_.channel_count;
    visit_values(declaration_.contributed, [&](T& value, const T& sum) {
      const int64_t row = (&sum - dense_.data()) / row_size;
      if (row >= begin_row && row < end_row) value += static_cast<T>(change);
    });
  }

  size_t count_wrong_values() {
    size_t count = 0;
    visit_values(declaration_.needed, [&](T value, T sum) { count += value != sum; });
    return count;
  }

 private:
  int64_t draw_integer(int64_t maximum) {
    return std::uniform_int_distribution<int64_t>(0, maximum)(random_);
  }

  ArrayPatch make_patch() {
    const int64_t tile_size = declaration_.tile_size;
    const auto draw_length = [&](int64_t side) { return tile_size * draw_integer(side / tile_size + 2); };
    const Rectangle area{draw_length(declaration_.row_count / 2) - tile_size,
                         draw_length(declaration_.column_count / 2) - tile_size,
                         draw_length(declaration_.row_count), draw_length(declaration_.column_count)};
    const size_t stride_bytes =
        (area.column_count * declaration_.channel_count + draw_integer(3)) * sizeof(T);
    buffers_.push_back(communicator_.allocate_buffer(area.row_count * stride_bytes).value());
    return {area, buffers_.back().bytes().data(), stride_bytes};
  }

  void visit_values(const std::vector<ArrayPatch>& patches, auto function) {
    const int64_t channel_count = declaration_.channel_count;
    for (const ArrayPatch& patch : patches) {
      const Rectangle area =
          patch.rectangle.intersect({0, 0, declaration_.row_count, declaration_.column_count});
      for (int64_t row = area.row; row < area.end_row(); ++row) {
        T* values =
            static_cast<T*>(patch.data) + (row - patch.rectangle.row) * patch.row_stride_bytes / sizeof(T);
        for (int64_t index = area.column * channel_count; index < area.end_column() * channel_count;
             ++index) {
          function(values[index - patch.rectangle.column * channel_count],
                   dense_[row * declaration_.column_count * channel_count + index]);
        }
      }
    }
  }

  Communicator& communicator_;
  std::mt19937 random_;
  RegionDeclaration declaration_;
  std::vector<SharedBuffer> buffers_;
  std::vector<T> dense_;
};

class RegionAllreduceTest : public testing::TestWithParam<Placement> {};
INSTANTIATE_TEST_SUITE_P(Placements, RegionAllreduceTest, testing::ValuesIn(list_placements()));

TEST_P(RegionAllreduceTest, EqualsTheDenseAllreduceForRandomRegions) {
  const uint32_t first_seed = 1000 * GTEST_FLAG_GET(random_seed);
  EXPECT_OK(run_gang(GetParam(), [&](Communicator& communicator) -> Status {
    for (uint32_t seed = first_seed; seed < first_seed + 150; seed += 3) {
      RandomArray<uint32_t> packed(communicator, seed);
      RandomArray<float> floats(communicator, seed + 1);
      RandomArray<int64_t> wide(communicator, seed + 2);
      const RegionDeclaration arrays[] = {packed.declaration(), floats.declaration(), wide.declaration()};
      const size_t split = 1 + seed / 3 % 3;
      LOCKSTEP_ASSIGN_OR_RETURN(const auto first_plan, communicator.plan_region_allreduce({arrays, split}));
      LOCKSTEP_ASSIGN_OR_RETURN(const auto second_plan,
                                communicator.plan_region_allreduce({arrays + split, 3 - split}));
      for (int round = 0; round < 2; ++round) {
        LOCKSTEP_RETURN_IF_ERROR(packed.draw_values());
        LOCKSTEP_RETURN_IF_ERROR(floats.draw_values());
        LOCKSTEP_RETURN_IF_ERROR(wide.draw_values());
        Request first_request = communicator.start_region_allreduce(first_plan);
        LOCKSTEP_RETURN_IF_ERROR(communicator.start_region_allreduce(second_plan).wait());
        LOCKSTEP_RETURN_IF_ERROR(first_request.wait());
        EXPECT_EQ(packed.count_wrong_values() + floats.count_wrong_values() + wide.count_wrong_values(), 0U)
            << "seed " << seed << ", rank " << communicator.rank();
      }
    }
    return {};
  }));
}

TEST_P(RegionAllreduceTest, ReadsEachTileOfAnIncrementalCallOnlyWhenItIsFinished) {
  EXPECT_OK(run_gang(GetParam(), [&](Communicator& communicator) -> Status {
    for (uint32_t seed = 0; seed < 30; ++seed) {
      RandomArray<uint32_t> array(communicator, seed);
      LOCKSTEP_ASSIGN_OR_RETURN(const auto plan,
                                communicator.plan_region_allreduce({&array.declaration(), 1}));
      LOCKSTEP_RETURN_IF_ERROR(array.draw_values());
      communicator.set_background_progress(seed % 3 == 0);
      if ((seed + communicator.node_index()) % 4 == 0) {
        LOCKSTEP_RETURN_IF_ERROR(communicator.start_region_allreduce(plan).wait());
      } else {
        array.change_terms(0, INT64_MAX, -1);
        Request request = communicator.start_incremental_region_allreduce(plan, 0);
        const int64_t step = 3 + (seed + 5 * communicator.rank()) % 20;
        int64_t row = 0;
        for (; row < 70; row += step) {
          array.change_terms(row, row + step, 1);
          LOCKSTEP_RETURN_IF_ERROR(communicator.finish_region_tiles(plan, 0, 0, {0, 0, row + step, 100}));
        }
        array.change_terms(row, INT64_MAX, 1);
        LOCKSTEP_RETURN_IF_ERROR(request.wait());
      }
      EXPECT_EQ(array.count_wrong_values(), 0U) << "seed " << seed << ", rank " << communicator.rank();
    }
    return {};
  }));
}

/// Plans a sum in place of one row of tiles with one value each. Both nodes have tile 1, and one other.
Result<RegionPlanId> plan_two_tiles(Communicator& communicator, const SharedBuffer& buffer) {
  const ArrayPatch patch{{0, communicator.node_index(), 1, 2}, buffer.bytes().data(), buffer.bytes().size()};
  const RegionDeclaration array{
      .row_count = 1, .column_count = 3, .tile_size = 1, .contributed = {patch}, .needed = {patch}};
  return communicator.plan_region_allreduce({&array, 1});
}

TEST(IncrementalRegionAllreduceTest, ExchangesASharedTileWhileAnotherIsUnfinished) {
  EXPECT_OK(run_gang({{1, 1}}, [](Communicator& communicator) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_buffer(2 * sizeof(int32_t)));
    LOCKSTEP_ASSIGN_OR_RETURN(const RegionPlanId plan, plan_two_tiles(communicator, buffer));
    communicator.set_background_progress(false);
    Request request = communicator.start_incremental_region_allreduce(plan, 0);
    int32_t& shared_value = buffer.as_span<int32_t>()[1 - communicator.rank()] = 21;
    LOCKSTEP_RETURN_IF_ERROR(communicator.finish_region_tiles(plan, 0, 0, {0, 1, 1, 1}));
    const TimePoint deadline = Clock::now() + std::chrono::seconds(30);
    while (shared_value != 42 && Clock::now() < deadline) communicator.advance_requests();
    EXPECT_EQ(shared_value, 42);
    return request.wait();
  }));
}

TEST(IncrementalRegionAllreduceTest, RejectsInvalidCallsWithoutEffect) {
  EXPECT_OK(run_gang({{1}}, [](Communicator& communicator) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_buffer(2 * sizeof(int32_t)));
    LOCKSTEP_ASSIGN_OR_RETURN(const RegionPlanId plan, plan_two_tiles(communicator, buffer));
    const auto is_invalid = [](const char* cause) { return HasError(ErrorCode::kInvalidArgument, cause); };
    Request request = communicator.start_incremental_region_allreduce(plan, 0);
    EXPECT_THAT(communicator.start_region_allreduce(plan).wait(), is_invalid("has not been waited for"));
    EXPECT_THAT(communicator.finish_region_tiles(plan, 0, 1, {}), is_invalid("array_index 1"));
    EXPECT_THAT(communicator.finish_region_tiles(plan, 0, 0, {0, 0, -1, 1}), is_invalid("row_count is -1"));
    LOCKSTEP_RETURN_IF_ERROR(request.wait());
    EXPECT_THAT(communicator.finish_region_tiles(plan, 0, 0, {}), is_invalid("no incremental"));
    return {};
  }));
}

TEST(IncrementalRegionAllreduceTest, FailsIfTheRanksOfANodeUseDifferentForms) {
  const std::vector<Status> outcomes = run_failing_gang({{2}}, [](Communicator& communicator) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer, communicator.allocate_buffer(2 * sizeof(int32_t)));
    LOCKSTEP_ASSIGN_OR_RETURN(const RegionPlanId plan, plan_two_tiles(communicator, buffer));
    if (communicator.rank() == 0) return communicator.start_region_allreduce(plan).wait();
    return communicator.start_incremental_region_allreduce(plan, 0).wait();
  });
  EXPECT_THAT(outcomes[0], HasError(ErrorCode::kInvalidArgument, "only one of rank 0 and rank 1"));
}

TEST_P(RegionAllreduceTest, CountsANodeBufferOnceAndRepeatsInCallOrder) {
  EXPECT_OK(run_gang(GetParam(), [](Communicator& communicator) -> Status {
    constexpr int64_t kSide = 300;
    LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer,
                              communicator.allocate_node_buffer(kSide * kSide * 4));
    const std::span<int32_t> values = buffer.as_span<int32_t>();
    const ArrayPatch patch{{0, 0, kSide, kSide}, values.data(), kSide * 4};
    const RegionDeclaration array{
        .row_count = kSide, .column_count = kSide, .contributed = {patch}, .needed = {patch}};
    LOCKSTEP_ASSIGN_OR_RETURN(const RegionPlanId plan, communicator.plan_region_allreduce({&array, 1}));
    if (communicator.local_rank() == 0) std::ranges::fill(values, -100'000);
    Request first_request = communicator.start_region_allreduce(plan);
    LOCKSTEP_RETURN_IF_ERROR(communicator.start_region_allreduce(plan).wait());
    const auto node_count = static_cast<int32_t>(communicator.node_count());
    EXPECT_EQ(std::ranges::count(values, -100'000 * node_count * node_count), kSide * kSide);
    return first_request.wait();
  }));
}

TEST_P(RegionAllreduceTest, CompletesWhileBackgroundProgressIsSwitchedOffAndOn) {
  EXPECT_OK(run_gang(GetParam(), [](Communicator& communicator) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer,
                              communicator.allocate_node_buffer(4 * sizeof(uint32_t)));
    for (size_t round = 0; round < 4; ++round) {
      const std::span<uint32_t> values = buffer.as_span<uint32_t>().subspan(round, 1);
      if (communicator.local_rank() == 0) values[0] = 1;
      communicator.set_background_progress(round % 2 == 1);
      Request request = communicator.start_node_allreduce(values);
      communicator.set_background_progress(round / 2 == 1);
      LOCKSTEP_RETURN_IF_ERROR(request.wait());
      EXPECT_EQ(values[0], communicator.node_count());
    }
    return {};
  }));
}

TEST_P(RegionAllreduceTest, OverlapsTheMostNodeAllreducesWithACollective) {
  EXPECT_OK(run_gang(GetParam(), [](Communicator& communicator) -> Status {
    for (int round = 0; round < 3; ++round) {
      std::vector<SharedBuffer> buffers;
      std::vector<Request> requests;
      for (uint32_t index = 0; index < 64; ++index) {
        const size_t count = index == 5 && round == 1 ? 700'001 : index * index * 5;
        LOCKSTEP_ASSIGN_OR_RETURN(buffers.emplace_back(), communicator.allocate_node_buffer(count * 4));
        if (communicator.local_rank() == 0) std::ranges::fill(buffers.back().as_span<uint32_t>(), index);
        requests.push_back(communicator.start_node_allreduce(buffers.back().as_span<uint32_t>()));
      }
      EXPECT_THAT(communicator.start_node_allreduce(std::span<float>()).wait(),
                  HasError(ErrorCode::kInvalidArgument, "64 node and region allreduces"));
      LOCKSTEP_RETURN_IF_ERROR(
          CheckedCollective(communicator, CollectiveKind::kAllreduce, 50'000, BufferKind::kHeap, 1)
              .run_and_check());
      for (uint32_t index = 64; index-- > 0;) {
        LOCKSTEP_RETURN_IF_ERROR(requests[index].wait());
        const std::span<uint32_t> sums = buffers[index].as_span<uint32_t>();
        EXPECT_EQ(std::ranges::count(sums, index * communicator.node_count()), std::ssize(sums));
      }
    }
    return {};
  }));
}

TEST(NodeAllreduceTest, SumsOverConcurrentTrees) {
  constexpr uint32_t kNodeCount = 37;
  EXPECT_OK(run_gang({std::vector<uint32_t>(kNodeCount, 1)}, [](Communicator& communicator) -> Status {
    const auto check_sum = [&]<typename T>(T, size_t count) -> Status {
      LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer,
                                communicator.allocate_node_buffer(count * sizeof(T)));
      const std::span<T> values = buffer.as_span<T>();
      std::iota(values.begin(), values.end(), communicator.node_index());
      LOCKSTEP_RETURN_IF_ERROR(communicator.start_node_allreduce(values).wait());
      std::vector<T> expected(count);
      for (size_t index = 0; index < count; ++index)
        expected[index] = index * kNodeCount + kNodeCount * (kNodeCount - 1) / 2;
      EXPECT_TRUE(std::ranges::equal(values, expected)) << count << " values";
      return {};
    };
    for (const size_t count : {1025, 50'001}) {
      LOCKSTEP_RETURN_IF_ERROR(check_sum(uint32_t{}, count));
      LOCKSTEP_RETURN_IF_ERROR(check_sum(uint64_t{}, count));
    }
    return {};
  }));
}

}  // namespace
}  // namespace lockstep::collectives
