// The streams in which a pipeline keeps live positions (docs/formats/stored-scan.md).
#pragma once

#include "lockstep/client.h"
#include "ptycho/formats/messages/position_parser.h"
#include "ptycho/positions/arrival_clock.h"

namespace lockstep::ptycho {

struct StoredPositionEvent {
  PositionEvent event;
  TimeRange time;
};

std::string encode_position_event(const StoredPositionEvent& stored);
/// In the order of arrival.
Result<std::vector<StoredPositionEvent>> read_position_events(Client& client, const std::string& stream_name);

/// Returns whether `text` is PIPELINE/positions/NUMBER, or several such names separated by commas.
bool is_stored_acquisition_name(const std::string& text);
/// Returns the translations of those streams, for each frame of `scan_name`. A lost translation is NaN.
Result<std::vector<Translation>> read_stored_acquisition(Client& client, const std::string& stream_names,
                                                         const std::string& scan_name);

}  // namespace lockstep::ptycho
