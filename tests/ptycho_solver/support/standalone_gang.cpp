#include "ptycho_solver/support/standalone_gang.h"

#include <cmath>
#include <deque>
#include <fstream>

#include "common/file.h"
#include "ptycho/records/input_records.h"
#include "ptycho/records/scan_plan.h"
#include "ptycho/records/serialization.h"
#include "ptycho/solver/solver.h"
#include "runtime/tile_grid.h"

namespace lockstep::ptycho {
namespace {

class MemoryReader final : public RecordReader {
 public:
  explicit MemoryReader(std::vector<ByteSpan> records) : records_(std::move(records)) {}

  Result<std::optional<ByteSpan>> read_next() override {
    if (next_index_ == records_.size()) return std::nullopt;
    return records_[next_index_++];
  }

 private:
  std::vector<ByteSpan> records_;
  size_t next_index_ = 0;
};

Status store_file(const std::filesystem::path& path, std::string_view content) {
  if (std::ofstream(path, std::ios::binary) << content << std::flush) return {};
  return make_errno_error(path.string());
}

std::byte* get_element(const ArrayPatch& patch, int64_t row, int64_t column, size_t element_size_bytes) {
  return static_cast<std::byte*>(patch.data) + (row - patch.rectangle.row) * patch.row_stride_bytes +
         (column - patch.rectangle.column) * element_size_bytes;
}

/// Returns each row of each patch as a rectangle and its bytes.
std::string encode_rows(const RegionArray& array) {
  std::string encoded;
  FieldWriter writer(encoded);
  for (const ArrayPatch& patch : array.patches) {
    const Rectangle& area = patch.rectangle;
    for (int64_t row = area.row; row < area.end_row(); ++row) {
      writer.write_values(Rectangle{row, area.column, 1, area.column_count});
      writer.write_array(ByteSpan(get_element(patch, row, area.column, array.fill_value.size()),
                                  area.column_count * array.fill_value.size()));
    }
  }
  return encoded;
}

Status decode_rows(std::string_view encoded, std::span<const ArrayPatch> patches) {
  for (FieldReader reader(to_bytes(encoded)); !reader.get_remaining_bytes().empty();) {
    Rectangle row;
    reader.read_values(row);
    const ByteSpan bytes = reader.read_array_bytes(1);
    LOCKSTEP_RETURN_IF_ERROR(reader.get_status("checkpoint file"));
    const size_t element_size_bytes = bytes.size() / row.column_count;
    for (const ArrayPatch& patch : patches) {
      const Rectangle overlap = row.intersect(patch.rectangle);
      if (overlap.is_empty()) continue;
      std::memcpy(get_element(patch, overlap.row, overlap.column, element_size_bytes),
                  &bytes[(overlap.column - row.column) * element_size_bytes],
                  overlap.column_count * element_size_bytes);
    }
  }
  return {};
}

/// The input that the filter and the job would make of a stage's frames.
struct BatchedInput {
  static constexpr size_t kBatchCount = 3;

  explicit BatchedInput(const StandaloneStage& stage) {
    std::vector<std::pair<ByteSpan, InputRecord>> records;
    ScanPlan plan{.frame_shape = {1, 1}};
    for (const std::vector<std::string>& partition : stage.inputs[kFrameInputIndex].partitions) {
      for (const std::string& record : partition) {
        const InputRecord view = parse_input_record(to_bytes(record)).value();
        records.emplace_back(to_bytes(record), view);
        if (!view.is_frame()) continue;
        if (plan.positions.empty()) plan.frame_shape = view.shape;
        plan.positions.resize(std::max<size_t>(plan.positions.size(), view.frame_index + 1), {NAN, NAN});
        plan.positions[view.frame_index] = view.position;
      }
    }
    std::ranges::copy(stage.missing_positions, std::back_inserter(plan.positions));
    if (stage.has_late_positions) {
      for (const uint64_t index : stage.unknown_position_indices) plan.positions.at(index) = {NAN, NAN};
      late_plan_record = encode_scan_plan(plan);
      plan.positions.clear();
      plan.has_late_positions = true;
      for (auto& [bytes, view] : records) {
        std::string& record = unplaced_records.emplace_back(to_string_view(bytes));
        if (view.is_frame()) set_frame_record_position({}, record);
        bytes = to_bytes(record);
      }
    }
    plan.grid = {.tile_height = 24, .tile_width = 24, .tiles_per_side = 8};
    plan_record = encode_scan_plan(plan);
    batches.assign(kBatchCount, std::vector<std::vector<ByteSpan>>(plan.get_partition_count()));
    for (size_t index = 0; const auto& [bytes, view] : records) {
      batches[index++ % kBatchCount][view.is_frame() ? plan.grid.get_partition_index(view.position)
                                                     : plan.get_last_partition_index()]
          .push_back(bytes);
    }
  }

  std::string plan_record;
  std::string late_plan_record;
  std::deque<std::string> unplaced_records;
  std::vector<std::vector<std::vector<ByteSpan>>> batches;  ///< The records of each partition of each batch.
};

class StandaloneGang final : public Gang {
 public:
  StandaloneGang(const StandaloneStage& stage, Communicator& communicator, std::string& output)
      : stage_(stage), input_(stage), communicator_(communicator), output_(output), output_writer_(output) {}

  JobId job_id() const override { return {1}; }
  uint32_t attempt_number() const override { return stage_.attempt_number; }
  std::string_view parameters() const override { return stage_.parameters; }
  size_t input_count() const override { return kPlanInputIndex + 1; }
  uint32_t output_partition_count() const override { return 0; }
  uint32_t rank() const override { return communicator_.rank(); }
  uint32_t rank_count() const override { return communicator_.rank_count(); }
  Communicator& communicator() override { return communicator_; }

  /// Reads the probe or the plan.
  std::unique_ptr<RecordReader> open_input(size_t input_index) override {
    if (input_index == kPlanInputIndex) return make_memory_reader({to_bytes(input_.plan_record)});
    if (input_index == kLatePlanInputIndex) return make_memory_reader({to_bytes(input_.late_plan_record)});
    if (input_index >= stage_.inputs.size()) return make_memory_reader({});
    return make_memory_reader({to_bytes(stage_.inputs[input_index].partitions.at(0).at(0))});
  }

  Result<std::vector<PartitionSize>> get_partition_sizes(size_t) const override {
    return reject_call("get_partition_sizes");
  }
  std::unique_ptr<RecordReader> open_partitions(size_t, std::span<const uint32_t>) override {
    return nullptr;
  }

  Result<std::optional<InputBatch>> wait_for_batch(size_t, uint64_t batch_index) override {
    if (batch_index >= input_.batches.size()) return std::nullopt;
    InputBatch batch;
    for (const std::vector<ByteSpan>& partition : input_.batches[batch_index]) {
      batch.partition_sizes.push_back({partition.size()});
      for (const ByteSpan record : partition) batch.partition_sizes.back().size_bytes += record.size();
    }
    return batch;
  }

  Result<uint64_t> get_available_batch_count(size_t) override { return input_.batches.size(); }

  std::unique_ptr<RecordReader> open_batch_partitions(size_t, uint64_t batch_index,
                                                      std::span<const uint32_t> partition_indices) override {
    std::vector<ByteSpan> records;
    for (const uint32_t index : partition_indices)
      std::ranges::copy(input_.batches[batch_index][index], std::back_inserter(records));
    return make_memory_reader(std::move(records));
  }

  Status write_record(ByteSpan record) override {
    output_writer_.write_array(record);
    return {};
  }

  void report_progress(const Progress& progress) override {
    LOCKSTEP_CHECK(progress.completed_count <= progress.total_count);
    if (stage_.on_progress_reported) stage_.on_progress_reported(progress);
  }

  void report_work(double work_amount, Duration busy_duration) override {
    if (stage_.on_work_reported && communicator_.local_rank() == 0)
      stage_.on_work_reported(communicator_.node_index(), work_amount, busy_duration);
  }

  void end_phase(std::string_view name) override {
    // An attempt that reads no input has the records of the set-up from its checkpoint.
    for (uint32_t writer = 0;
         name == "retained input" && rank() == 0 && exists(get_setup_output_path(writer)); ++writer)
      output_ += read_file(get_setup_output_path(writer), kMaximumRecordSizeBytes).value();
    if (stage_.on_phase_ended && communicator_.local_rank() == 0)
      stage_.on_phase_ended(communicator_.node_index(), name);
  }

  Result<RetainedBuffer> retain_buffer(std::string_view key, const SharedBuffer& buffer,
                                       BufferScope scope) override {
    LOCKSTEP_ASSIGN_OR_RETURN(RetainedBuffer retained, Gang::retain_buffer(key, buffer, scope));
    if (stage_.workers.empty()) return retained;
    if (restored_round() == 0) {
      LOCKSTEP_RETURN_IF_ERROR(
          store_file(get_setup_output_path(rank()), output_.substr(sizeof(kSolverRecordVersion))));
    }
    if (communicator_.local_rank() == 0)
      stage_.workers.at(communicator_.node_index())->retained_bytes = to_string_view(buffer.bytes());
    return retained;
  }

  Result<std::optional<RetainedBuffer>> find_retained_buffer(std::string_view, BufferScope) override {
    if (stage_.workers.empty()) return std::nullopt;
    const auto bytes =
        std::make_shared<std::string>(stage_.workers.at(communicator_.node_index())->retained_bytes);
    if (bytes->empty()) return std::nullopt;
    return RetainedBuffer(bytes, to_bytes(*bytes));
  }

  Status report_defective_node(std::optional<uint32_t> node_index, std::string_view reason) override {
    return make_error(ErrorCode::kDefectiveNode, "node {}: {}",
                      node_index ? std::to_string(*node_index) : "unknown", reason);
  }

  Status publish_preview(std::string_view, uint32_t height, uint32_t width,
                         std::span<const uint8_t> pixels) override {
    LOCKSTEP_CHECK(pixels.size() == size_t{height} * width);
    return {};
  }

  Status save_checkpoint(uint64_t round, const CheckpointState& state) override {
    for (size_t index = 0; index < state.arrays.size(); ++index) {
      LOCKSTEP_RETURN_IF_ERROR(lockstep::TileGrid::create(state.arrays[index]).status());
      // Only a node's first rank holds patches, and its idle ranks do not call this function.
      if (communicator_.local_rank() > 0) continue;
      LOCKSTEP_RETURN_IF_ERROR(store_file(get_array_path(round, index, communicator_.node_index()),
                                          encode_rows(state.arrays[index])));
    }
    // An earlier run with more nodes may have saved this round.
    for (size_t index = 0; rank() == 0 && index < state.arrays.size(); ++index)
      std::filesystem::remove(get_array_path(round, index, communicator_.node_count()));
    return rank() == 0 ? store_file(get_shared_state_path(round), to_string_view(state.shared_state))
                       : Status();
  }

  Status wait_for_checkpoint() override { return {}; }
  uint64_t restored_round() const override { return stage_.restored_round; }

  Result<std::string> restore_shared_state() override {
    return read_file(get_shared_state_path(restored_round()), kMaximumRecordSizeBytes);
  }

  Status restore_array(size_t array_index, std::span<const ArrayPatch> patches) override {
    for (uint32_t writer = 0; exists(get_array_path(restored_round(), array_index, writer)); ++writer) {
      LOCKSTEP_ASSIGN_OR_RETURN(
          const std::string encoded,
          read_file(get_array_path(restored_round(), array_index, writer), kMaximumRecordSizeBytes));
      LOCKSTEP_RETURN_IF_ERROR(decode_rows(encoded, patches));
    }
    return {};
  }

  Status write_record(uint32_t, ByteSpan) override { return reject_call("write_record to a shuffle"); }
  Status put(std::string_view, std::string_view) override { return reject_call("put"); }
  Status fence() override { return reject_call("fence"); }
  Result<std::string> get(std::string_view) override { return reject_call("get"); }
  Result<std::string> restore_rank_state() override { return reject_call("restore_rank_state"); }

 private:
  static Status reject_call(std::string_view name) {
    return make_error(ErrorCode::kFailedPrecondition, "{} needs a cluster", name);
  }

  std::filesystem::path get_setup_output_path(uint32_t writer) const {
    return stage_.directory / fmt::format("setup-output-{}", writer);
  }

  std::filesystem::path get_shared_state_path(uint64_t round) const {
    return stage_.directory / fmt::format("checkpoint-{}-shared", round);
  }

  std::filesystem::path get_array_path(uint64_t round, size_t array_index, uint32_t node_index) const {
    return stage_.directory / fmt::format("checkpoint-{}-array-{}-node-{}", round, array_index, node_index);
  }

  const StandaloneStage& stage_;
  const BatchedInput input_;
  Communicator& communicator_;
  std::string& output_;
  FieldWriter output_writer_;
};

}  // namespace

std::filesystem::path get_output_path(const StandaloneStage& stage, uint32_t rank) {
  return stage.directory / fmt::format("output-{}", rank);
}

Status run_standalone_function(const StandaloneStage& stage, Communicator& communicator,
                               const std::function<Status(Gang&)>& function) {
  std::string output;
  StandaloneGang gang(stage, communicator, output);
  return function(gang);
}

Status run_standalone_solver(const StandaloneStage& stage, Communicator& communicator) {
  std::string output;
  StandaloneGang gang(stage, communicator, output);
  LOCKSTEP_RETURN_IF_ERROR(run_solver(gang));
  return store_file(get_output_path(stage, communicator.rank()), output);
}

Result<SolverResult> read_standalone_result(const StandaloneStage& stage, uint32_t rank_count,
                                            uint64_t expected_frame_count) {
  std::deque<std::string> outputs;
  std::vector<ByteSpan> records;
  for (uint32_t rank = 0; rank < rank_count; ++rank) {
    LOCKSTEP_ASSIGN_OR_RETURN(outputs.emplace_back(),
                              read_file(get_output_path(stage, rank), kMaximumRecordSizeBytes));
    for (FieldReader reader(to_bytes(outputs.back())); !reader.get_remaining_bytes().empty();) {
      records.push_back(reader.read_array_bytes(1));
      LOCKSTEP_RETURN_IF_ERROR(reader.get_status("output file"));
    }
  }
  return read_solver_result(*make_memory_reader(std::move(records)), expected_frame_count);
}

std::unique_ptr<RecordReader> make_memory_reader(std::vector<ByteSpan> records) {
  return std::make_unique<MemoryReader>(std::move(records));
}

}  // namespace lockstep::ptycho
