// The storage traffic of a scan without its computation: filter tasks write frames in scan order, a gang
// reads them by position, saves checkpoints of a 65 MB image and commits it, and the client reads it.
#include <algorithm>

#include "benchmarks.h"
#include "lockstep/collectives.h"

namespace lockstep::storage_benchmark {
namespace {

constexpr int64_t kTileSize = 32;
constexpr int64_t kSideTileCount = 89;
constexpr int64_t kTileCount = kSideTileCount * kSideTileCount;
constexpr uint64_t kFillValue = 0;
constexpr size_t kTileRowSizeBytes = kTileSize * sizeof(kFillValue);
/// With 400 nodes, the frames of each node form a square.
constexpr uint64_t kStripCount = 20;

/// Ranks get equal shares of an order that goes through horizontal strips, column by column.
uint32_t find_frame_rank(uint64_t frame_index, const GangBenchmarkOptions& options) {
  const uint64_t side = options.scan_side_frame_count;
  const uint64_t row = frame_index / side;
  const uint64_t full_height = (side + kStripCount - 1) / kStripCount;
  const uint64_t first_row = row - row % full_height;
  const uint64_t order =
      first_row * side + frame_index % side * std::min(full_height, side - first_row) + row - first_row;
  return order * options.rank_count / (side * side);
}

uint64_t get_frame_count(const GangBenchmarkOptions& options) {
  return uint64_t{options.scan_side_frame_count} * options.scan_side_frame_count;
}

Status write_frames(Task& task) {
  const auto options = decode_options<GangBenchmarkOptions>(task);
  const auto get_first_frame = [&](uint64_t task_index) {
    return get_frame_count(options) * task_index / task.task_count();
  };
  std::vector<std::byte> frame(options.frame_size_bytes);
  for (uint64_t index = get_first_frame(task.task_index()); index < get_first_frame(task.task_index() + 1);
       ++index) {
    fill_record(index, frame);
    LOCKSTEP_RETURN_IF_ERROR(task.write_record(find_frame_rank(index, options), frame));
  }
  return {};
}

class RankBenchmark {
 public:
  explicit RankBenchmark(Gang& gang) : gang_(gang), options_(decode_options<GangBenchmarkOptions>(gang)) {
    const auto get_first_tile = [&](int64_t rank) { return kTileCount * rank / gang.rank_count(); };
    for (int64_t index = get_first_tile(gang.rank()); index < get_first_tile(gang.rank() + 1); ++index) {
      tiles_[index].resize(kTileSize * kTileRowSizeBytes);
      const Rectangle rectangle{index / kSideTileCount * kTileSize, index % kSideTileCount * kTileSize,
                                kTileSize, kTileSize};
      image_.patches.push_back({rectangle, tiles_[index].data(), kTileRowSizeBytes});
    }
  }

  Status run_phases() {
    LOCKSTEP_RETURN_IF_ERROR(gang_.communicator().barrier());
    LOCKSTEP_RETURN_IF_ERROR(measure_phase("barrier", [] { return Status(); }));
    LOCKSTEP_RETURN_IF_ERROR(measure_phase("input", [this] { return read_frames(); }));
    if (gang_.restored_round() > 0)
      LOCKSTEP_RETURN_IF_ERROR(measure_phase("restore", [this] { return restore_image(); }));
    for (uint64_t round = gang_.restored_round() + 1; round <= options_.checkpoint_count; ++round) {
      LOCKSTEP_RETURN_IF_ERROR(measure_phase("checkpoint", [&] { return save_image(round); }));
    }
    LOCKSTEP_RETURN_IF_ERROR(gang_.communicator().allreduce(std::span(&frame_count_, 1)));
    LOCKSTEP_RETURN_IF_ERROR(check_equal("frame_count", frame_count_, get_frame_count(options_)));
    if (gang_.rank() == 0) {
      for (const auto& [name, seconds] : phase_seconds_)
        fmt::print("{}: {}\n", name, describe_durations(seconds));
      std::fflush(stdout);
      gang_.report_progress({1, 1, {{"output_time", get_unix_time()}}});
    }
    for (const auto& [index, tile] : tiles_) LOCKSTEP_RETURN_IF_ERROR(gang_.write_record(tile));
    return {};
  }

 private:
  /// The duration includes one barrier.
  Status measure_phase(const std::string& name, const std::function<Status()>& run_phase) {
    const TimePoint start_time = Clock::now();
    LOCKSTEP_RETURN_IF_ERROR(run_phase());
    LOCKSTEP_RETURN_IF_ERROR(gang_.communicator().barrier());
    phase_seconds_[name].push_back(get_seconds_since(start_time));
    return {};
  }

  Status read_frames() {
    return gang_.open_input()->visit_records([&](ByteSpan frame) -> Status {
      LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t frame_index, verify_record(frame));
      ++frame_count_;
      return check_equal("the rank of a frame", find_frame_rank(frame_index, options_), gang_.rank());
    });
  }

  Status restore_image() {
    LOCKSTEP_RETURN_IF_ERROR(gang_.restore_array(0, image_.patches));
    for (const auto& [index, tile] : tiles_) {
      LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t tile_id, verify_record(tile));
      LOCKSTEP_RETURN_IF_ERROR(check_equal("tile_id", tile_id, gang_.restored_round() * kTileCount + index));
    }
    return {};
  }

  Status save_image(uint64_t round) {
    for (auto& [index, tile] : tiles_) fill_record(round * kTileCount + index, tile);
    LOCKSTEP_RETURN_IF_ERROR(gang_.save_checkpoint(round, {.arrays = {image_}}));
    return gang_.wait_for_checkpoint();
  }

  Gang& gang_;
  const GangBenchmarkOptions options_;
  std::map<int64_t, std::vector<std::byte>> tiles_;
  RegionArray image_{kSideTileCount * kTileSize, kSideTileCount* kTileSize, kTileSize,
                     encode_value(kFillValue)};
  uint64_t frame_count_ = 0;
  std::map<std::string, std::vector<double>> phase_seconds_;
};

Result<StageInfo> wait_for_gang(Client& client, JobId job_id,
                                const std::function<bool(const StageInfo&)>& condition) {
  while (true) {
    LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client.wait_for_job(job_id, std::chrono::milliseconds(10)));
    LOCKSTEP_RETURN_IF_ERROR(job.error);
    if (condition(job.stages.back())) return job.stages.back();
    if (job.has_ended())
      return make_error(ErrorCode::kFailedPrecondition,
                        "the job ended before the fault; raise --checkpoints");
  }
}

Status measure_recovery(Client& client, JobId job_id, const GangBenchmarkOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(wait_for_gang(client, job_id, [&](const StageInfo& stage) {
                             return stage.acknowledged_round > options.checkpoint_count / 2;
                           }).status());
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo job, client.get_job(job_id));
  const uint32_t worker_id = job.stages.back().attempts.back().ranks.at(options.rank_count / 2).worker_id;
  LOCKSTEP_RETURN_IF_ERROR(signal_worker(client, worker_id, options.fault_signal));
  const double fault_time = get_unix_time();
  LOCKSTEP_ASSIGN_OR_RETURN(const StageInfo recovered,
                            wait_for_gang(client, job_id, [&](const StageInfo& stage) {
                              return stage.attempts.back().allocation_time > fault_time &&
                                     stage.acknowledged_round > stage.attempts.back().restored_round;
                            }));
  fmt::print("fault to next allocation: {:.2f} s\nfault to next checkpoint: {:.2f} s\n",
             recovered.attempts.back().allocation_time - fault_time, get_unix_time() - fault_time);
  return {};
}

Status measure_result_read(Client& client, JobId job_id, StageIndex stage_index, uint64_t round) {
  const TimePoint start_time = Clock::now();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto output, client.open_output(job_id, stage_index));
  uint64_t tile_count = 0;
  LOCKSTEP_RETURN_IF_ERROR(output->visit_records([&](ByteSpan tile) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t tile_id, verify_record(tile));
    return check_equal("tile_id", tile_id, round * kTileCount + tile_count++);
  }));
  fmt::print("client read: {:.3f} s\n", get_seconds_since(start_time));
  return check_equal("tile_count", tile_count, kTileCount);
}

}  // namespace

Status run_gang_benchmark(const ClientOptions& client_options, const GangBenchmarkOptions& options) {
  Job job{.name = "gang storage benchmark"};
  const StageIndex filter = job.add_stage({.function = "write_frames",
                                           .parameters = encode_options(options),
                                           .process_count = options.filter_task_count,
                                           .output_partition_count = options.rank_count});
  const StageIndex gang = job.add_stage({.kind = StageKind::kGang,
                                         .function = "run_rank",
                                         .parameters = encode_options(options),
                                         .inputs = {{filter}},
                                         .process_count = options.rank_count,
                                         .is_output = true,
                                         .reserves_slots = true});

  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect(client_options));
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client->submit_job(job));
  if (options.fault_signal != 0) LOCKSTEP_RETURN_IF_ERROR(measure_recovery(*client, job_id, options));
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo info, wait_for_success(*client, job_id));
  LOCKSTEP_RETURN_IF_ERROR(measure_result_read(*client, job_id, gang, options.checkpoint_count));

  const StageInfo& stage = info.stages[gang.value];
  fmt::print("filter tasks: {:.3f} s\n", stage.attempts.front().ready_time - info.submit_time);
  for (const AttemptInfo& attempt : stage.attempts) {
    fmt::print("wire-up of attempt {}: {:.3f} s {}\n", attempt.attempt_number, attempt.wire_up_seconds,
               attempt.abort_reason);
  }
  for (const auto& [name, output_time] : stage.progress.metrics) {
    fmt::print("output commit: {:.3f} s\n", stage.end_time - output_time);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const LogPage page, client->read_logs(job_id, 0, std::chrono::seconds(1)));
  for (const LogChunk& chunk : page.chunks) fmt::print("{}", chunk.text);
  return {};
}

void register_gang_functions(FunctionRegistry& registry) {
  registry.task_functions["write_frames"] = write_frames;
  registry.gang_functions["run_rank"] = [](Gang& gang) { return RankBenchmark(gang).run_phases(); };
}

}  // namespace lockstep::storage_benchmark
