#include "ptycho/pipeline/stored_acquisition.h"

#include <fnmatch.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "ptycho/formats/input_error.h"
#include "ptycho/job/stored_scan.h"
#include "ptycho/solver/records/serialization.h"

namespace lockstep::ptycho {

std::string encode_position_event(const StoredPositionEvent& stored) {
  const PositionEvent& event = stored.event;
  std::string record;
  FieldWriter writer(record);
  writer.write_values(stored.time, uint8_t{event.series_number.has_value()}, event.series_number.value_or(0),
                      event.first_frame_index);
  writer.write_array(event.translations);
  return record;
}

Result<std::vector<StoredPositionEvent>> read_position_events(Client& client,
                                                              const std::string& stream_name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto records, client.open_dataset(stream_name));
  std::vector<StoredPositionEvent> events;
  LOCKSTEP_RETURN_IF_ERROR(records->visit_records([&](ByteSpan record) {
    auto& [event, time] = events.emplace_back();
    FieldReader reader(record);
    uint8_t has_series_number = 0;
    reader.read_values(time, has_series_number, event.series_number.emplace(), event.first_frame_index);
    reader.read_array(event.translations);
    if (has_series_number == 0) event.series_number.reset();
    if (event.translations.empty()) event.kind = PositionEventKind::kEnd;
    if (event.first_frame_index < kMaximumScanFrameCount) return reader.get_status("position record");
    return make_input_error("a position record has the frame index {}", event.first_frame_index);
  }));
  std::ranges::sort(events, {}, [](const StoredPositionEvent& stored) {
    return std::pair(stored.event.kind, stored.event.first_frame_index);
  });
  return events;
}

bool is_stored_acquisition_name(const std::string& text) {
  return fnmatch("*/positions/+([0-9])", text.c_str(), FNM_EXTMATCH) == 0;
}

Result<std::vector<Translation>> read_stored_acquisition(Client& client, const std::string& stream_names,
                                                         const std::string& scan_name) {
  std::vector<Translation> translations;
  std::istringstream names(stream_names);
  for (std::string name; std::getline(names >> std::ws, name, ',');) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto events, read_position_events(client, name));
    for (const auto& [event, time] : events) {
      if (event.kind != PositionEventKind::kData) continue;
      if (event.first_frame_index < translations.size()) {
        return make_input_error(
            "{} begins at frame {}, but the names before it have positions up to frame {}", name,
            event.first_frame_index, translations.size() - 1);
      }
      translations.resize(event.first_frame_index, {NAN, NAN});
      std::ranges::copy(event.translations, std::back_inserter(translations));
    }
  }
  if (translations.empty()) return make_input_error("{} has no positions", stream_names);
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanDescription description,
                            StoredScan(client, scan_name).read_description());
  translations.resize(std::max(translations.size(), description.metadata.frame_count), {NAN, NAN});
  return translations;
}

}  // namespace lockstep::ptycho
