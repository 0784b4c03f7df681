#include "ptycho/pipeline/scan_positions.h"

#include <cmath>

#include "ptycho/formats/files/position_file.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/pipeline/series_position_file.h"
#include "ptycho/pipeline/stored_acquisition.h"

namespace lockstep::ptycho {
namespace {

constexpr uint64_t kLargePositionFileSizeBytes = 20'000'000;
constexpr char kCopyingScanKey[] = "scan/1";

/// An unknown translation equals another unknown one.
bool have_equal_bits(std::span<const Translation> first, std::span<const Translation> second) {
  return std::ranges::equal(std::as_bytes(first), std::as_bytes(second));
}

uint64_t get_end_frame_index(const ScanStatus& status) {
  Extent frames;
  for (const auto& [id, source] : status.sources) frames.merge_extent(source.frames);
  return frames.end_index;
}

struct PositionFile {
  int64_t modification_time = 0;  ///< 0 for an absent file.
  Result<std::vector<Translation>> translations;
  bool has_changed = false;  ///< While it was read.
};

Result<PositionFile> read_timed_file(const std::filesystem::path& path,
                                     std::optional<double> metres_per_unit) {
  const auto read_file_time = [&]() -> int64_t {
    std::error_code error;  // read_position_file reports an absent file.
    const int64_t time = std::filesystem::last_write_time(path, error).time_since_epoch().count();
    return error ? 0 : time;
  };
  PositionFile file{read_file_time(), read_position_file(path, metres_per_unit)};
  file.has_changed = read_file_time() != file.modification_time;
  return file;
}

/// Replaces the translations of `description` with those of the scan's file, which must continue them.
/// Returns the value of ScanStatus::position_file_time.
Result<int64_t> load_position_file(Client& client, const PipelineOptions& options,
                                   FileSystemWatchdog& watchdog, const ScanStatus& status,
                                   ScanDescription& description) {
  if (options.positions.empty())
    return make_input_error(
        "the pipeline's `positions` have changed since the scan; run `lockstep reconstruct {} --positions "
        "FILE`",
        status.name);
  const std::filesystem::path path =
      replace_placeholder(options.positions, kSeriesPlaceholder, status.series.number);
  const std::vector<Translation> earlier = std::exchange(description.translations, {});
  LOCKSTEP_ASSIGN_OR_RETURN(
      PositionFile file,
      watchdog.run_function(path.parent_path(), kLargePositionFileSizeBytes,
                            std::bind_front(read_timed_file, path, options.position_stream.metres_per_unit)));
  const int64_t file_time = options.has_position_file_per_series() ? file.modification_time : 0;
  if (file_time != 0)
    LOCKSTEP_RETURN_IF_ERROR(
        check_position_file_time(client, options, status, file_time).with_context(path.native()));
  LOCKSTEP_ASSIGN_OR_RETURN(description.translations, std::move(file.translations));
  const size_t count = description.translations.size();
  if (file.has_changed ||
      !have_equal_bits(earlier, std::span(description.translations).first(std::min(count, earlier.size()))))
    return make_input_error("{} has changed since the scan began to read it", path.native());
  if (!options.has_position_file_per_series() || status.seal_time == 0 ||
      (description.metadata.frame_count > 0 && count >= description.metadata.frame_count)) {
    LOCKSTEP_RETURN_IF_ERROR(check_position_count(description));
    return file_time;
  }
  // The series' own file may end early if the scan was aborted.
  if (count >= get_end_frame_index(status)) return file_time;
  return make_input_error("the scan has {} frames, but there are {} positions", get_end_frame_index(status),
                          count);
}

}  // namespace

Status store_positions(Client& client, const PipelineOptions& options, FileSystemWatchdog& watchdog,
                       const ScanStatus& status, ScanDescription& description, Outcome& outcome) {
  ScanDescription loaded{{.frame_count = description.metadata.frame_count}, description.translations};
  int64_t file_time = 0;
  for (const std::string& name : status.position_stream_names) {
    // A user or an earlier release may have deleted a stream that an earlier version has copied.
    LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(merge_stored_acquisition(client, name, loaded.translations)));
  }
  // The file of a scan that has continued after a pause has further rows.
  const size_t count = loaded.translations.size();
  const bool lacks_rows = options.has_position_file_per_series() && count < get_end_frame_index(status) &&
                          count != loaded.metadata.frame_count;
  if (status.position_origin == PositionOrigin::kFile && (count == 0 || lacks_rows)) {
    LOCKSTEP_ASSIGN_OR_RETURN(file_time, load_position_file(client, options, watchdog, status, loaded));
  }
  if (!have_equal_bits(loaded.translations, description.translations)) {
    const Status stored = StoredScan(client, status.get_stream_name())
                              .append_description_record(encode_translations_record(0, loaded.translations),
                                                         options.reconstruction.labels);
    // An earlier controller may have stored them and sealed the description.
    if (stored.code() != ErrorCode::kFailedPrecondition) LOCKSTEP_RETURN_IF_ERROR(stored);
    description.translations = std::move(loaded.translations);
  }
  outcome.has_positions = true;
  outcome.position_file_time = file_time;
  return {};
}

Status mark_copied_acquisitions(Client& client, const ScanStatus& status,
                                const ScanDescription& description) {
  for (const std::string& name : status.position_stream_names) {
    // An open stream belongs to an unreachable gateway, which has further positions.
    const Result<DatasetInfo> stream = client.get_dataset(name);
    LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(stream.status()));
    if (!stream.ok() || !stream->is_sealed) continue;
    std::vector<Translation> merged = description.translations;
    if (merge_stored_acquisition(client, name, merged).ok() &&
        have_equal_bits(merged, description.translations))
      LOCKSTEP_RETURN_IF_ERROR(client.set_stream_attribute(name, kCopyingScanKey, status.name));
  }
  return {};
}

Result<std::vector<std::string>> list_copied_acquisitions(Client& client, const ScanStatus& status) {
  std::vector<std::string> names;
  for (const std::string& name : status.position_stream_names) {
    // If the stream was deleted, a later acquisition can have its name.
    Result<DatasetInfo> stream = client.get_dataset(name);
    LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(stream.status()));
    if (stream.ok() && stream->attributes[kCopyingScanKey] == status.name) names.push_back(name);
  }
  return names;
}

}  // namespace lockstep::ptycho
