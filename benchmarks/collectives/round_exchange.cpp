// Measures the CPU time of one solver round's collectives, on threads that are connected by socket pairs.
#include <atomic>
#include <ctime>

#include "thread_gang/thread_gang.h"

namespace lockstep {
namespace {

constexpr int64_t kTileSize = 32;

/// The nodes form a square grid. Each has a square region of complex sums, as two rows of int32 per image
/// row.
struct Options {
  uint32_t grid_side = 0;
  uint32_t local_rank_count = 0;
  uint32_t active_rank_count = 0;
  uint32_t frame_side = 0;
  uint32_t round_count = 0;
  bool is_single_host = false;
};

struct CpuTimes {
  std::atomic<double> region_seconds = 0;
  std::atomic<double> node_seconds = 0;
};

double read_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

/// Returns the range of whole tiles that the frames of a node in row or column `index` of the grid touch.
std::pair<int64_t, int64_t> get_extent(const Options& options, int64_t index) {
  constexpr int64_t kPositionRange = 130;  // As in the presets `host` and `facility`.
  const int64_t end = (index + 1) * kPositionRange + options.frame_side;
  return {index * kPositionRange / kTileSize * kTileSize, (end + kTileSize - 1) / kTileSize * kTileSize};
}

int32_t count_contributors(const Options& options, int64_t coordinate) {
  int32_t count = 0;
  for (int64_t index = 0; index < options.grid_side; ++index) {
    const auto [begin, end] = get_extent(options, index);
    count += coordinate >= begin && coordinate < end ? 1 : 0;
  }
  return count;
}

/// Has 6 bits, like the solver's terms.
int32_t get_term(size_t index) { return static_cast<int32_t>(index % kTileSize * 2) - 31; }

Status run_rank(const Options& options, CpuTimes& times, Communicator& communicator) {
  const auto [row, end_row] = get_extent(options, communicator.node_index() / options.grid_side);
  const auto [column, end_column] = get_extent(options, communicator.node_index() % options.grid_side);
  const Rectangle area{2 * row, column, 2 * (end_row - row), end_column - column};
  LOCKSTEP_ASSIGN_OR_RETURN(
      const SharedBuffer object,
      communicator.allocate_node_buffer(area.row_count * area.column_count * sizeof(int32_t)));
  LOCKSTEP_ASSIGN_OR_RETURN(
      const SharedBuffer probe,
      communicator.allocate_node_buffer(2 * sizeof(int32_t) * options.frame_side * options.frame_side));
  const ArrayPatch patch{area, object.bytes().data(), area.column_count * sizeof(int32_t)};
  const int64_t side = get_extent(options, options.grid_side - 1).second;
  const RegionDeclaration array{
      .row_count = 2 * side, .column_count = side, .contributed = {patch}, .needed = {patch}};
  LOCKSTEP_ASSIGN_OR_RETURN(const RegionPlanId plan, communicator.plan_region_allreduce({&array, 1}));
  communicator.set_background_progress(false);

  const auto measure_sum = [&](const SharedBuffer& buffer, std::atomic<double>& seconds, auto start_sum) {
    const std::span<int32_t> values = buffer.as_span<int32_t>().first(
        communicator.local_rank() == 0 ? buffer.as_span<int32_t>().size() : 0);
    for (size_t index = 0; index < values.size(); ++index) values[index] = get_term(index);
    const double start_seconds = read_thread_cpu_seconds();
    Status status = start_sum().wait();
    seconds += read_thread_cpu_seconds() - start_seconds;
    return status;
  };
  LOCKSTEP_RETURN_IF_ERROR(communicator.run_on_first_ranks(options.active_rank_count, [&]() -> Status {
    for (uint32_t round = 0; round < options.round_count; ++round) {
      LOCKSTEP_RETURN_IF_ERROR(measure_sum(object, times.region_seconds,
                                           [&] { return communicator.start_region_allreduce(plan); }));
      LOCKSTEP_RETURN_IF_ERROR(measure_sum(probe, times.node_seconds, [&] {
        return communicator.start_node_allreduce(probe.as_span<int32_t>());
      }));
    }
    return {};
  }));
  if (communicator.local_rank() != 0) return {};
  for (int64_t index = 0; const int32_t sum : object.as_span<int32_t>()) {
    LOCKSTEP_CHECK(sum == get_term(index) *
                              count_contributors(options, (area.row + index / area.column_count) / 2) *
                              count_contributors(options, area.column + index % area.column_count));
    ++index;
  }
  for (size_t index = 0; const int32_t sum : probe.as_span<int32_t>()) {
    LOCKSTEP_CHECK(sum == get_term(index) * static_cast<int32_t>(communicator.node_count()));
    ++index;
  }
  return {};
}

void run_benchmark(const Options& options) {
  const uint32_t node_count = options.grid_side * options.grid_side;
  const uint32_t rank_count = node_count * options.local_rank_count;
  // Each rank maps 512 GiB of this process's address space.
  if (rank_count > 200)
    throw std::invalid_argument(fmt::format("rank_count is {}, expected at most 200", rank_count));
  CpuTimes times;
  // Both counts keep the ranks from polling. Only `rank_count` selects the schedules of a single host.
  const auto set_host_rank_count = [&](CommunicatorOptions& rank_options) {
    rank_options.host_rank_count = options.is_single_host ? rank_count : UINT32_MAX;
  };
  const Status status = run_thread_gang(
      std::vector<uint32_t>(node_count, options.local_rank_count),
      [&](Communicator& communicator) { return run_rank(options, times, communicator); },
      std::chrono::seconds(60), set_host_rank_count);
  if (!status.ok()) throw std::runtime_error(std::string(status.message()));
  const double scale = 1e6 / node_count / options.round_count;
  fmt::print("CPU time per node and round: region allreduce {:.0f} us, node allreduce {:.0f} us\n",
             times.region_seconds * scale, times.node_seconds * scale);
}

}  // namespace
}  // namespace lockstep

int main(int argument_count, char** arguments) try {
  if (argument_count != 7) {
    throw std::invalid_argument(
        "usage: round_exchange GRID_SIDE LOCAL_RANKS ACTIVE_RANKS FRAME_SIDE ROUNDS host|machines");
  }
  const auto parse_count = [&](int index) { return static_cast<uint32_t>(std::stoul(arguments[index])); };
  lockstep::run_benchmark({parse_count(1), parse_count(2), parse_count(3), parse_count(4), parse_count(5),
                           std::string_view(arguments[6]) == "host"});
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
