#include "ptycho/pipeline/scan_positions.h"

#include "ptycho/formats/files/position_file.h"
#include "ptycho/pipeline/pipeline_state.h"
#include "ptycho/pipeline/stored_acquisition.h"

namespace lockstep::ptycho {
namespace {

std::filesystem::path get_position_path(const PipelineOptions& options, const ScanStatus& status) {
  return replace_placeholder(options.positions, kSeriesPlaceholder, status.series.number);
}

/// A restarted detector repeats its series numbers, so the file of an earlier series may still exist.
Result<int64_t> get_unused_file_time(Client& client, const PipelineOptions& options,
                                     const ScanStatus& status) {
  const std::filesystem::path path = get_position_path(options, status);
  std::error_code error;  // read_position_file reports an absent file.
  const int64_t time = std::filesystem::last_write_time(path, error).time_since_epoch().count();
  if (error || !options.has_position_file_per_series()) return 0;
  std::vector<ScanStatus> scans;
  for (const char separator : {'-', '_'}) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const auto listed,
        list_scans(client, options.name, fmt::format("{}{}", status.series.number, separator)));
    scans.insert(scans.end(), listed.begin(), listed.end());
  }
  const Result<ScanStatus> plain =
      read_scan_status(client, make_scan_name(options.name, {status.series.number}, 1));
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(plain.status()));
  if (plain.ok()) scans.push_back(*plain);
  const auto user = std::ranges::find(scans, time, &ScanStatus::position_file_time);
  if (user == scans.end()) return time;
  return make_error(ErrorCode::kInvalidArgument, "{} has not changed since the scan {} used it",
                    path.native(), user->name);
}

}  // namespace

Status store_positions(Client& client, const PipelineOptions& options, const ScanStatus& status,
                       ScanDescription& description, Outcome& outcome) {
  ScanDescription loaded{{.frame_count = description.metadata.frame_count}, description.translations};
  int64_t file_time = 0;
  if (!status.position_stream_names.empty()) {
    for (const std::string& name : status.position_stream_names) {
      // The streams that an earlier version has stored are deleted.
      const Status merged = merge_stored_acquisition(client, name, loaded.translations);
      LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(merged));
    }
  } else if (loaded.translations.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(file_time, get_unused_file_time(client, options, status));
    LOCKSTEP_ASSIGN_OR_RETURN(
        loaded.translations,
        read_position_file(get_position_path(options, status), options.position_stream.metres_per_unit));
    // The series' own file may end early if the scan was aborted.
    const size_t count = loaded.translations.size();
    const bool may_end_early = options.has_position_file_per_series() && status.seal_time > 0;
    if (!may_end_early || count < status.frame_count || count > loaded.get_frame_count())
      LOCKSTEP_RETURN_IF_ERROR(check_position_count(loaded));
  }
  if (loaded.translations != description.translations) {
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

}  // namespace lockstep::ptycho
