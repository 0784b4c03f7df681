// The storage benchmarks (docs/performance/storage.md). Each verifies all bytes and prints its figures.
#pragma once

#include "workload.h"

namespace lockstep::storage_benchmark {

struct StreamBenchmarkOptions {
  uint32_t writer_count = 4;
  size_t record_size_bytes = 36'304;  ///< A frame of 1028 x 512 pixels, compressed 29:1.
  double megabyte_count = 2000;
  /// If nonzero, the writers keep this total rate, and tasks consume the open stream.
  double megabytes_per_second = 0;
  int fault_signal = 0;  ///< Sent to worker 2 after half of the records.
};

struct ShuffleBenchmarkOptions {
  uint32_t task_count = 64;  ///< Of each of the two stages.
  size_t record_size_bytes = 1024;
  double megabyte_count = 2000;
};

struct GangBenchmarkOptions {
  uint32_t rank_count = 3200;
  uint32_t filter_task_count = 200;
  uint32_t scan_side_frame_count = 138;  ///< The scan is a square raster.
  size_t frame_size_bytes = 32'768;
  uint32_t checkpoint_count = 10;
  int fault_signal = 0;  ///< Sent to a worker of the gang after half of the checkpoints.
};

struct RepairBenchmarkOptions {
  uint32_t writer_count = 4;  ///< Service instances.
  uint64_t megabyte_count = 2000;
  int fault_signal = 0;  ///< Sent to worker 2. Without it, the operator stops a worker.
};

Status run_repair_benchmark(const ClientOptions& client_options, const RepairBenchmarkOptions& options);
Status run_stream_benchmark(const ClientOptions& client_options, const StreamBenchmarkOptions& options);
Status run_shuffle_benchmark(const ClientOptions& client_options, const ShuffleBenchmarkOptions& options);
Status run_gang_benchmark(const ClientOptions& client_options, const GangBenchmarkOptions& options);
// These two print only a time in seconds.
Status run_checkpoint_benchmark(const ClientOptions& client_options, size_t size_bytes);
Status run_seal_benchmark(const ClientOptions& client_options, uint64_t record_count);

void register_interface_functions(FunctionRegistry& registry);
void register_repair_functions(FunctionRegistry& registry);
void register_stream_functions(FunctionRegistry& registry);
void register_shuffle_functions(FunctionRegistry& registry);
void register_gang_functions(FunctionRegistry& registry);

}  // namespace lockstep::storage_benchmark
