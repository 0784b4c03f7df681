#pragma once

#include "lockstep/stage_context.h"
#include "runtime/output_writer.h"
#include "runtime/progress_reporter.h"
#include "runtime/section_reader.h"

namespace lockstep {

/// The part of StageContext that tasks and ranks share. `Interface` is Task or Gang.
template <typename Interface>
class ProcessContext : public Interface {
 public:
  /// `command` is a RunTask or StartRank that outlives this object.
  template <typename Command>
  ProcessContext(WorkerChannel& channel, const Command& command, uint32_t process_index)
      : channel_(channel),
        stage_(command.stage()),
        job_id_{command.job_id()},
        attempt_number_(command.attempt_number()),
        process_index_(process_index),
        output_(channel),
        progress_(channel) {}

  JobId job_id() const override { return job_id_; }
  uint32_t attempt_number() const override { return attempt_number_; }
  std::string_view parameters() const override { return stage_.parameters(); }
  size_t input_count() const override { return stage_.inputs_size(); }
  uint32_t output_partition_count() const override { return stage_.output_partition_count(); }

  Status write_record(ByteSpan record) override {
    if (output_partition_count() != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "output_partition_count is {}, so write_record needs a partition_index",
                        output_partition_count());
    }
    return output_.write_record(process_index_, record);
  }

  Status write_record(uint32_t partition_index, ByteSpan record) override {
    if (partition_index >= output_partition_count()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "partition_index {} is not below output_partition_count {}", partition_index,
                        output_partition_count());
    }
    return output_.write_record(partition_index, record);
  }

  void report_progress(const Progress& progress) override { progress_.report_progress(progress); }

  Status publish_preview(std::string_view name, uint32_t height, uint32_t width,
                         std::span<const uint8_t> pixels) override {
    return progress_.publish_preview(name, height, width, pixels);
  }

  Status flush_output() { return output_.flush(); }

 protected:
  Status check_input_index(size_t input_index) const {
    if (input_index < input_count()) return {};
    return make_error(ErrorCode::kInvalidArgument, "input_index {} is not below input_count {}", input_index,
                      input_count());
  }

  WorkerChannel& channel() const { return channel_; }
  OutputWriter& output() { return output_; }
  ProgressReporter& progress_reporter() { return progress_; }

 private:
  WorkerChannel& channel_;
  const proto::Stage& stage_;
  JobId job_id_;
  uint32_t attempt_number_;
  uint32_t process_index_;
  OutputWriter output_;
  ProgressReporter progress_;
};

}  // namespace lockstep
