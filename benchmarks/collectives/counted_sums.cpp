// Measures the sums of a SumExchange with the geometry of the presets `host` and `facility`: their messages
// at any node count, and their CPU time on threads that are connected by socket pairs.
#include <atomic>
#include <ctime>
#include <numeric>

#include "collectives/shared_work/region_layout.h"
#include "thread_gang/thread_gang.h"

namespace lockstep {
namespace {

constexpr int64_t kTileSize = 32;
constexpr int64_t kShareSide = 130;  ///< The range of one node's positions, in pixels.
constexpr int64_t kFramesPerSide = 4;

/// The nodes form a square grid. An image row is two rows of the array.
struct Options {
  uint32_t grid_side = 0;
  int64_t frame_side = 0;
  int64_t margin = 0;  ///< A node also holds the frames within this many pixels of its share.
  uint32_t nodes_per_owner = 0;
  uint32_t round_count = 0;
  bool is_single_host = false;

  uint32_t get_node_count() const { return grid_side * grid_side; }
};

Rectangle get_frame_area(const Options& options, int64_t row, int64_t column) {
  return {2 * row, column, 2 * options.frame_side, options.frame_side};
}

Rectangle round_to_tiles(const Rectangle& area) {
  const int64_t row = area.row / kTileSize * kTileSize;
  const int64_t column = area.column / kTileSize * kTileSize;
  const auto round_up = [](int64_t value) { return (value + kTileSize - 1) / kTileSize * kTileSize; };
  return {row, column, round_up(area.end_row()) - row, round_up(area.end_column()) - column};
}

std::vector<Rectangle> list_frames(const Options& options, uint32_t node) {
  std::vector<Rectangle> frames;
  for (int64_t index = 0; index < kFramesPerSide * kFramesPerSide; ++index) {
    const auto get_position = [](int64_t share, int64_t step) {
      return share * kShareSide + step * (kShareSide - 1) / (kFramesPerSide - 1);
    };
    frames.push_back(get_frame_area(options, get_position(node / options.grid_side, index / kFramesPerSide),
                                    get_position(node % options.grid_side, index % kFramesPerSide)));
  }
  return frames;
}

SharedRegion make_region(const Options& options) {
  const int64_t side = options.grid_side * kShareSide + options.frame_side;
  const Rectangle bounds = round_to_tiles({0, 0, 2 * side, side});
  SharedRegion region{bounds.row_count, bounds.column_count, kTileSize};
  region.nodes_per_owner = options.nodes_per_owner;
  const int64_t tile_column_count = bounds.column_count / kTileSize;
  region.tile_item_counts.resize(bounds.row_count / kTileSize * tile_column_count);
  for (uint32_t node = 0; node < options.get_node_count(); ++node) {
    const std::vector<Rectangle> frames = list_frames(options, node);
    const int64_t held_side = kShareSide - 1 + 2 * options.margin + options.frame_side;
    region.node_areas.push_back(
        round_to_tiles(bounds.intersect({frames.front().row - 2 * options.margin,
                                         frames.front().column - options.margin, 2 * held_side, held_side})));
    for (const Rectangle& frame : frames) {
      const Rectangle area = round_to_tiles(frame);
      for (int64_t row = area.row; row < area.end_row(); row += kTileSize) {
        for (int64_t column = area.column; column < area.end_column(); column += kTileSize)
          ++region.tile_item_counts[row / kTileSize * tile_column_count + column / kTileSize];
      }
    }
  }
  return region;
}

void print_counts(std::string_view name, std::span<const int64_t> counts) {
  fmt::print("{}: mean {:.1f}, maximum {}\n", name,
             std::reduce(counts.begin(), counts.end(), 0.0) / static_cast<double>(counts.size()),
             std::ranges::max(counts));
}

void count_messages(const Options& options, const SharedRegion& region) {
  const uint32_t node_count = options.get_node_count();
  std::vector<int64_t> message_counts(node_count);
  std::vector<int64_t> tile_counts(node_count);
  std::vector<int64_t> peer_counts(node_count);
  Duration layout_duration{};
  for (uint32_t node = 0; node < node_count; ++node) {
    const TimePoint start_time = Clock::now();
    const auto layout =
        collectives::RegionLayout::create(region, node_count, node, options.is_single_host).value();
    layout_duration += Clock::now() - start_time;
    peer_counts[node] = std::ssize(layout.list_peers());
    const std::vector<Rectangle> frames = list_frames(options, node);
    const Rectangle terms = layout.get_touched_tiles({frames.front().row, frames.front().column,
                                                      frames.back().end_row() - frames.front().row,
                                                      frames.back().end_column() - frames.front().column});
    for (const collectives::Cell& cell : layout.cells()) {
      const uint32_t owner = cell.users.front().node_index;
      for (const auto& [sender, tiles] : {std::pair(node, terms), std::pair(owner, layout.get_own_tiles())}) {
        const int64_t count =
            std::ranges::count_if(cell.tiles, [&area = tiles](auto tile) { return tile.is_inside(area); });
        if (owner == node || count == 0) continue;
        ++message_counts[sender];
        tile_counts[sender] += count;
      }
    }
  }
  print_counts("Messages that a node sends for a region sum", message_counts);
  print_counts("Their tiles", tile_counts);
  print_counts("Prepared links", peer_counts);
  fmt::print("Time of a node's layout: {:.2f} ms\n", to_seconds(layout_duration) * 1e3 / node_count);
}

double read_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

struct CpuTimes {
  std::atomic<double> region_seconds = 0;
  std::atomic<double> dense_seconds = 0;
};

/// Has 6 bits, like the solver's terms.
int32_t get_term(int64_t index) { return static_cast<int32_t>(index % kTileSize * 2) - 31; }

Status run_node(const Options& options, const SharedRegion& region, CpuTimes& times,
                Communicator& communicator) {
  LOCKSTEP_ASSIGN_OR_RETURN(SumExchange exchange, SumExchange::create(communicator, region));
  const std::vector<Rectangle> frames = list_frames(options, communicator.node_index());
  const Rectangle area = region.node_areas[communicator.node_index()];
  const size_t size_bytes = area.row_count * area.column_count * sizeof(int32_t);
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer terms, communicator.allocate_buffer(size_bytes));
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer sums, communicator.allocate_buffer(size_bytes));
  std::vector<int32_t> probe(2 * options.frame_side * options.frame_side);
  const std::vector roles(communicator.node_count(), NodeRole::kRelay);
  const auto get_patch = [&](const SharedBuffer& buffer) {
    return ArrayPatch{area, buffer.bytes().data(), area.column_count * sizeof(int32_t)};
  };
  // The first round opens the links and commits the buffers.
  for (uint64_t round = 0; round <= options.round_count; ++round) {
    for (const std::span<int32_t> values : {terms.as_span<int32_t>(), std::span(probe)}) {
      for (size_t index = 0; index < values.size(); ++index)
        values[index] = get_term(static_cast<int64_t>(index));
    }
    const double start_seconds = read_thread_cpu_seconds();
    exchange.start_region_sum(2 * round, roles, get_patch(sums));
    exchange.add_region_terms(2 * round, get_patch(terms), frames);
    LOCKSTEP_RETURN_IF_ERROR(exchange.wait_for_sum(2 * round));
    const double middle_seconds = read_thread_cpu_seconds();
    exchange.start_dense_sum(2 * round + 1, roles, probe);
    LOCKSTEP_RETURN_IF_ERROR(exchange.wait_for_sum(2 * round + 1));
    if (round == 0) continue;
    times.region_seconds += middle_seconds - start_seconds;
    times.dense_seconds += read_thread_cpu_seconds() - middle_seconds;
  }
  for (int64_t index = 0; const int32_t sum : probe)
    LOCKSTEP_CHECK(sum == get_term(index++) * static_cast<int32_t>(roles.size()));
  const int64_t center = area.row_count / 2 * area.column_count + area.column_count / 2;
  LOCKSTEP_CHECK(sums.as_span<int32_t>()[center] / get_term(center) > 0);
  return exchange.finish();
}

void run_benchmark(const Options& options) {
  const SharedRegion region = make_region(options);
  count_messages(options, region);
  if (options.round_count == 0) return;
  const uint32_t node_count = options.get_node_count();
  // Each rank maps 512 GiB of this process's address space.
  if (node_count > 200)
    throw std::invalid_argument(
        fmt::format("node_count is {}, expected at most 200 unless ROUNDS is 0", node_count));
  CpuTimes times;
  const auto prevent_polling = [&](CommunicatorOptions& rank_options) {
    rank_options.host_rank_count = UINT32_MAX;
    rank_options.uses_single_host_schedules = options.is_single_host;
  };
  const Status status = run_thread_gang(
      std::vector<uint32_t>(node_count, 1),
      [&](Communicator& communicator) { return run_node(options, region, times, communicator); },
      std::chrono::seconds(60), prevent_polling);
  if (!status.ok()) throw std::runtime_error(status.message());
  const double scale = 1e6 / node_count / options.round_count;
  fmt::print("CPU time per node and round: region sum {:.0f} us, dense sum {:.0f} us\n",
             times.region_seconds * scale, times.dense_seconds * scale);
}

}  // namespace
}  // namespace lockstep

int main(int argument_count, char** arguments) try {
  if (argument_count != 7)
    throw std::invalid_argument(
        "usage: counted_sums GRID_SIDE FRAME_SIDE MARGIN NODES_PER_OWNER ROUNDS host|machines");
  const auto parse_count = [&](int index) { return static_cast<uint32_t>(std::stoul(arguments[index])); };
  lockstep::run_benchmark({parse_count(1), parse_count(2), parse_count(3), parse_count(4), parse_count(5),
                           std::string_view(arguments[6]) == "host"});
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
