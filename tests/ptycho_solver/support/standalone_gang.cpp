#include "ptycho_solver/support/standalone_gang.h"

#include <deque>
#include <fstream>

#include "common/file.h"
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

class StandaloneGang final : public Gang {
 public:
  StandaloneGang(const StandaloneStage& stage, Communicator& communicator, std::string& output)
      : stage_(stage), communicator_(communicator), output_(output), output_writer_(output) {}

  JobId job_id() const override { return {1}; }
  uint32_t attempt_number() const override { return stage_.attempt_number; }
  std::string_view parameters() const override { return stage_.parameters; }
  size_t input_count() const override { return stage_.inputs.size(); }
  uint32_t output_partition_count() const override { return 0; }
  uint32_t rank() const override { return communicator_.rank(); }
  uint32_t rank_count() const override { return communicator_.rank_count(); }
  Communicator& communicator() override { return communicator_; }

  /// Treats the input as a broadcast input with one partition.
  std::unique_ptr<RecordReader> open_input(size_t input_index) override {
    return open_partitions(input_index, std::vector<uint32_t>{0});
  }

  Result<std::vector<PartitionSize>> get_partition_sizes(size_t input_index) const override {
    std::vector<PartitionSize> sizes;
    for (const std::vector<std::string>& partition : stage_.inputs[input_index].partitions) {
      sizes.push_back({partition.size()});
      for (const std::string& record : partition) sizes.back().size_bytes += record.size();
    }
    return sizes;
  }

  std::unique_ptr<RecordReader> open_partitions(size_t input_index,
                                                std::span<const uint32_t> partition_indices) override {
    std::vector<ByteSpan> records;
    for (const uint32_t index : partition_indices) {
      for (const std::string& record : stage_.inputs[input_index].partitions[index])
        records.push_back(to_bytes(record));
    }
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
  Communicator& communicator_;
  std::string& output_;
  FieldWriter output_writer_;
};

}  // namespace

std::filesystem::path get_output_path(const StandaloneStage& stage, uint32_t rank) {
  return stage.directory / fmt::format("output-{}", rank);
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
