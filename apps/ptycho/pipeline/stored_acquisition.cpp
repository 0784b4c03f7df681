#include "ptycho/pipeline/stored_acquisition.h"

#include <fnmatch.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "ptycho/formats/input_error.h"
#include "ptycho/job/stored_scan.h"
#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {

std::string encode_position_event(const PositionEvent& event, double arrival_time) {
  std::string record;
  FieldWriter writer(record);
  writer.write_values(arrival_time, arrival_time, uint8_t{event.series_number.has_value()},
                      event.series_number.value_or(0), event.first_frame_index);
  writer.write_array(event.translations);
  return record;
}

Result<PositionEvent> parse_position_event(ByteSpan record) {
  PositionEvent event;
  FieldReader reader(record);
  std::array<double, 2> arrival_times{};
  uint8_t has_series_number = 0;
  reader.read_values(arrival_times, has_series_number, event.series_number.emplace(),
                     event.first_frame_index);
  reader.read_array(event.translations);
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("position record"));
  if (has_series_number == 0) event.series_number.reset();
  if (event.first_frame_index < kMaximumScanFrameCount) return event;
  return make_input_error("a position record has the frame index {}", event.first_frame_index);
}

Status merge_stored_acquisition(Client& client, const std::string& stream_name,
                                std::vector<Translation>& translations) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto records, client.open_dataset(stream_name));
  return records->visit_records([&](ByteSpan record) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(const PositionEvent event, parse_position_event(record));
    for (uint64_t index = event.first_frame_index; const Translation translation : event.translations) {
      translations.resize(std::max(translations.size(), index + 1), {NAN, NAN});
      if (!std::isnan(translations[index].x) && translations[index] != translation) {
        return make_input_error("{} and an acquisition before it have different positions for frame {}",
                                stream_name, index);
      }
      translations[index++] = translation;
    }
    return {};
  });
}

bool is_stored_acquisition_name(const std::string& text) {
  return fnmatch("*/positions/+([0-9])", text.c_str(), FNM_EXTMATCH) == 0;
}

Result<std::vector<Translation>> read_stored_acquisition(Client& client, const std::string& stream_names,
                                                         const std::string& scan_name) {
  std::vector<Translation> translations;
  std::istringstream names(stream_names);
  for (std::string name; std::getline(names >> std::ws, name, ',');) {
    LOCKSTEP_RETURN_IF_ERROR(merge_stored_acquisition(client, name, translations));
  }
  if (translations.empty()) return make_input_error("{} has no positions", stream_names);
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanDescription description,
                            StoredScan(client, scan_name).read_description());
  translations.resize(std::max(translations.size(), description.metadata.frame_count), {NAN, NAN});
  return translations;
}

}  // namespace lockstep::ptycho
