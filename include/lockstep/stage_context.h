// What a stage's function can use, in a task, a service instance or a rank. Link lockstep_runtime.
#pragma once

#include <filesystem>
#include <memory>

#include "lockstep/job_info.h"
#include "lockstep/records.h"

namespace lockstep {

/// Not thread-safe. When an attempt is aborted or its input is lost, the worker kills the process.
class StageContext {
 public:
  virtual ~StageContext() = default;

  virtual JobId job_id() const = 0;
  /// Counts from 1.
  virtual uint32_t attempt_number() const = 0;
  /// Stage::parameters.
  virtual std::string_view parameters() const = 0;
  virtual size_t input_count() const = 0;
  /// Stage::output_partition_count.
  virtual uint32_t output_partition_count() const = 0;

  /// Reads this process's records of Stage::inputs[input_index]. A task gets what its edge assigns to it.
  /// A rank gets all of a broadcast input, and otherwise its share of consecutive partitions.
  virtual std::unique_ptr<RecordReader> open_input(size_t input_index = 0) = 0;

  /// Appends `record` to this process's own partition. Requires an output_partition_count of 0.
  /// Output becomes visible only if the function succeeds and its attempt is the accepted one.
  virtual Status write_record(ByteSpan record) = 0;
  /// Appends `record` to a partition of a shuffle. Requires `partition_index` < output_partition_count.
  virtual Status write_record(uint32_t partition_index, ByteSpan record) = 0;
  /// For a class that buffers records: a gang calls `callback`, which must pass them to write_record, before
  /// it saves or restores a checkpoint. Returns the previous callback, which may be empty.
  virtual std::function<Status()> exchange_flush_callback(std::function<Status()> /*callback*/) { return {}; }

  /// Updates StageInfo::progress. Calls in quick succession are dropped, except one that completes the work.
  virtual void report_progress(const Progress& progress) = 0;
  /// Shows a row-major grayscale image of at most 1,048,576 pixels on the dashboard.
  virtual Status publish_preview(std::string_view name, uint32_t height, uint32_t width,
                                 std::span<const uint8_t> pixels) = 0;
};

/// Why an instance of a StatefulService should return.
enum class StopRequest {
  kNone,
  kRelocation,      ///< Other workers run the service now. Empty the state directory before returning.
  kWorkerShutdown,  ///< Return within shutdown_timeout. The state directory waits for the worker's restart.
};

/// A task or a service instance. A service reaches the cluster with Client::connect.
class Task : public StageContext {
 public:
  virtual uint32_t task_index() const = 0;
  /// 0 if the stage reads a stream that was open when the task started.
  virtual uint32_t task_count() const = 0;

  /// For a StatefulService, an existing directory that outlives the process and its worker. Otherwise empty.
  virtual std::filesystem::path state_directory() const = 0;
  /// Thread-safe and cheap. Only an instance of a StatefulService gets a request.
  virtual StopRequest get_stop_request() const = 0;
};

}  // namespace lockstep
