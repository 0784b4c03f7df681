#include "ptycho/pipeline/series_position_file.h"

#include <sstream>

#include "ptycho/formats/input_error.h"
#include "ptycho/pipeline/pipeline_state.h"

namespace lockstep::ptycho {
namespace {

std::string get_index_name(std::string_view pipeline_name, uint64_t series_number) {
  constexpr uint64_t kNumbersPerStream = 256;
  return get_series_index_prefix(pipeline_name) + std::to_string(series_number / kNumbersPerStream);
}

bool is_same_series(const ScanStatus& recorded, const ScanStatus& scan) {
  return scan.start_time <= recorded.start_time && recorded.end_time <= scan.end_time;
}

/// Returns statuses with only the recorded times, of the other series with the number of `scan`.
Result<std::vector<ScanStatus>> read_recorded_times(Client& client, std::string_view pipeline_name,
                                                    const ScanStatus& scan) {
  Result<DatasetInfo> index = client.get_dataset(get_index_name(pipeline_name, scan.series.number));
  LOCKSTEP_RETURN_IF_ERROR(ignore_not_found(index.status()));
  std::istringstream text(index.ok() ? index->attributes[std::to_string(scan.series.number)] : "");
  std::vector<ScanStatus> entries;
  for (ScanStatus entry; text >> entry.start_time >> entry.end_time >> entry.position_file_time;) {
    if (!is_same_series(entry, scan)) entries.push_back(entry);
  }
  return entries;
}

/// Lists the other stored scans with the number of `scan`, and the recorded ones that are deleted.
Result<std::vector<ScanStatus>> list_other_series(Client& client, const std::string& pipeline_name,
                                                  const ScanStatus& scan) {
  const uint64_t number = scan.series.number;
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<ScanStatus> scans,
                            list_scans(client, pipeline_name, fmt::format("{}-", number)));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto generations, list_generations(client, pipeline_name, {number}));
  scans.insert(scans.end(), generations.begin(), generations.end());
  std::erase_if(scans, [&](const ScanStatus& other) {
    return other.name == scan.name || other.position_origin != PositionOrigin::kFile;
  });
  LOCKSTEP_ASSIGN_OR_RETURN(const auto entries, read_recorded_times(client, pipeline_name, scan));
  for (const ScanStatus& entry : entries) {
    if (std::ranges::none_of(scans, std::bind_front(is_same_series, entry))) scans.push_back(entry);
  }
  return scans;
}

}  // namespace

Status record_series_number(Client& client, const std::string& pipeline_name, const ScanStatus& scan) {
  constexpr size_t kMaximumEntryCount = 2;
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<ScanStatus> entries,
                            read_recorded_times(client, pipeline_name, scan));
  entries.push_back(scan);
  std::ranges::sort(entries, std::greater(), &ScanStatus::start_time);
  std::string text;
  for (const ScanStatus& entry : std::span(entries).first(std::min(entries.size(), kMaximumEntryCount)))
    text += fmt::format("{} {} {}\n", entry.start_time, entry.end_time, entry.position_file_time);
  const std::string name = get_index_name(pipeline_name, scan.series.number);
  LOCKSTEP_RETURN_IF_ERROR(client.create_stream(name));
  return client.set_stream_attribute(name, std::to_string(scan.series.number), text);
}

Status check_position_file_time(Client& client, const PipelineOptions& options, const ScanStatus& scan,
                                int64_t file_time) {
  using FileClock = std::chrono::file_clock;
  const double write_time =
      to_seconds(FileClock::to_sys(FileClock::time_point(FileClock::duration(file_time))).time_since_epoch());
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<ScanStatus> others,
                            list_other_series(client, options.name, scan));
  for (const ScanStatus& other : others) {
    const std::string_view name = other.name.empty() ? std::string_view("a deleted scan") : other.name;
    if (other.position_file_time == file_time)
      return make_input_error("it has not changed since {} used it", name);
    if (other.start_time > scan.start_time && write_time >= other.start_time)
      return make_input_error("it was written after {} began, which has the same series number", name);
    if (other.start_time < scan.start_time && other.position_file_time == 0 &&
        write_time < std::min(scan.start_time, other.end_time + to_seconds(options.gateway.idle_timeout)))
      return make_input_error("it was written before the series, and may belong to {}", name);
  }
  return {};
}

}  // namespace lockstep::ptycho
