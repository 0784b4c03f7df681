#include "ptycho/formats/files/scan_reader.h"

#include <algorithm>

#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/hdf5_scan_file.h"
#include "ptycho/formats/files/reader_process.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/records/serialization.h"
#include "utilities/core_count.h"

namespace lockstep::ptycho {
namespace {

constexpr size_t kMaximumProcessCount = 16;
constexpr size_t kMaximumTotalBatchSizeBytes = size_t{2} << 30;

/// Each process decompresses and compresses every n-th batch, one batch ahead of the caller.
class ParallelScanReader final : public ScanReader {
 public:
  explicit ParallelScanReader(std::filesystem::path path) : path_(std::move(path)) {}

  Status read_metadata(const GeometryOptions& options) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const std::string record, read_record([&](Hdf5ScanFile& file, FieldWriter writer) -> Status {
          LOCKSTEP_ASSIGN_OR_RETURN(const ScanMetadata metadata, file.read_metadata(options));
          writer.write_array(file.get_batch_indices());
          writer.write_array(encode_scan_metadata(metadata));
          LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint64_t> missing_indices, file.read_missing_indices());
          writer.write_array(missing_indices);
          const FrameCounts& counts = file.get_frame_counts();
          writer.write_values(counts.recorded, counts.planned, counts.is_aborted);
          for (const std::string& warning : file.get_warnings()) writer.write_array(warning);
          return {};
        }));
    FieldReader reader(to_bytes(record));
    reader.read_array(batch_indices_);
    LOCKSTEP_ASSIGN_OR_RETURN(metadata_, decode_scan_metadata(reader.read_array_bytes(1)));
    reader.read_array(missing_indices_);
    std::ranges::sort(missing_indices_);
    reader.read_values(counts_.recorded, counts_.planned, counts_.is_aborted);
    while (!reader.get_remaining_bytes().empty()) reader.read_array(warnings_.emplace_back());
    batch_indices_.push_back(metadata_.frame_count);
    return {};
  }

  const ScanMetadata& get_metadata() const override { return metadata_; }
  bool accepts_position_count(uint64_t count) const override { return counts_.accepts_position_count(count); }
  const std::vector<std::string>& get_warnings() const override { return warnings_; }

  std::vector<uint64_t> list_recorded_indices() const override {
    std::vector<uint64_t> indices;
    for (uint64_t index = 0; index < metadata_.frame_count; ++index) {
      if (!std::ranges::binary_search(missing_indices_, index)) indices.push_back(index);
    }
    return indices;
  }

  Result<std::vector<Translation>> read_translations(std::optional<double> metres_per_unit) override {
    const Result<std::string> record = read_record([&](Hdf5ScanFile& file, FieldWriter writer) {
      const Result<std::vector<Translation>> translations = file.read_translations(metres_per_unit);
      if (translations.ok()) writer.write_array(*translations);
      return translations.status();
    });
    LOCKSTEP_RETURN_IF_ERROR(record.status().with_context(path_.string()));
    std::vector<Translation> translations;
    FieldReader(to_bytes(*record)).read_array(translations);
    return translations;
  }

  Result<FrameView> read_frame(uint64_t frame_index) override {
    LOCKSTEP_CHECK(frame_index < metadata_.frame_count);
    const size_t batch_index =
        std::ranges::upper_bound(batch_indices_, frame_index) - batch_indices_.begin() - 1;
    if (frames_.empty() || batch_index != batch_index_) {
      LOCKSTEP_RETURN_IF_ERROR(receive_batch(batch_index).with_context(path_.string()));
    }
    return add_path_to_error(path_,
                             parse_compressed_frame(frames_[frame_index - batch_indices_[batch_index]]));
  }

 private:
  size_t get_batch_count() const { return batch_indices_.size() - 1; }

  Result<std::string> read_record(
      const std::function<Status(Hdf5ScanFile&, FieldWriter)>& write_fields) const {
    return ReaderProcess::run_function([&]() -> Result<std::string> {
      LOCKSTEP_ASSIGN_OR_RETURN(Hdf5ScanFile file, Hdf5ScanFile::open(path_));
      std::string record;
      LOCKSTEP_RETURN_IF_ERROR(write_fields(file, FieldWriter(record)));
      return record;
    });
  }

  /// Runs in a ReaderProcess.
  Result<std::string> encode_batch(size_t batch_index) {
    if (!child_file_) {
      LOCKSTEP_ASSIGN_OR_RETURN(child_file_, Hdf5ScanFile::open(path_));
    }
    std::string record;
    std::string compressed_frame;
    FieldWriter writer(record);
    for (uint64_t index = batch_indices_[batch_index]; index < batch_indices_[batch_index + 1]; ++index) {
      const Result<FrameView> frame = child_file_->read_frame(index);
      if (!frame.ok()) return frame.status().with_context(fmt::format("frame {}", index));
      compressed_frame.clear();
      append_compressed_frame(*frame, compressed_frame);
      writer.write_array(compressed_frame);
    }
    return record;
  }

  Status start_processes(size_t batch_index) {
    const size_t batch_size_bytes = batch_indices_[1] * metadata_.detector_shape.pixel_count() *
                                    get_pixel_size_bytes(metadata_.pixel_type);
    processes_.clear();
    processes_.resize(
        std::min<size_t>({kMaximumProcessCount, count_usable_cores(), get_batch_count() - batch_index,
                          1 + kMaximumTotalBatchSizeBytes / batch_size_bytes}));
    for (size_t index = batch_index; index < batch_index + processes_.size(); ++index) {
      auto& process = processes_[index % processes_.size()];
      LOCKSTEP_ASSIGN_OR_RETURN(process,
                                ReaderProcess::start([this](uint64_t batch) { return encode_batch(batch); }));
      process->send_request(index);
    }
    return {};
  }

  Status receive_batch(size_t batch_index) {
    const bool is_requested = !std::exchange(frames_, {}).empty() && batch_index == batch_index_ + 1;
    if (!is_requested) LOCKSTEP_RETURN_IF_ERROR(start_processes(batch_index));
    ReaderProcess& process = *processes_[batch_index % processes_.size()];
    LOCKSTEP_ASSIGN_OR_RETURN(batch_, process.receive_response());
    if (batch_index + processes_.size() < get_batch_count())
      process.send_request(batch_index + processes_.size());
    FieldReader reader(to_bytes(batch_));
    frames_.resize(batch_indices_[batch_index + 1] - batch_indices_[batch_index]);
    for (ByteSpan& frame : frames_) frame = reader.read_array_bytes(1);
    batch_index_ = batch_index;
    return {};
  }

  std::filesystem::path path_;
  ScanMetadata metadata_;
  FrameCounts counts_;
  std::vector<uint64_t> missing_indices_;
  std::vector<std::string> warnings_;
  std::vector<uint64_t> batch_indices_;  ///< The first frame index of each batch, and then the frame count.
  std::vector<std::unique_ptr<ReaderProcess>> processes_;
  std::optional<Hdf5ScanFile> child_file_;
  size_t batch_index_ = 0;
  std::string batch_;
  std::vector<ByteSpan> frames_;  ///< In `batch_`.
};

}  // namespace

Result<std::unique_ptr<ScanReader>> ScanReader::open(const std::filesystem::path& path,
                                                     const GeometryOptions& options) {
  LOCKSTEP_RETURN_IF_ERROR(check_input_path(path));
  auto reader = std::make_unique<ParallelScanReader>(path);
  LOCKSTEP_RETURN_IF_ERROR(reader->read_metadata(options).with_context(path.string()));
  return reader;
}

}  // namespace lockstep::ptycho
