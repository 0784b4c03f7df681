// The streams in which a pipeline keeps live positions (docs/formats/stored-scan.md).
#pragma once

#include "lockstep/client.h"
#include "ptycho/formats/messages/position_parser.h"

namespace lockstep::ptycho {

std::string encode_position_event(const PositionEvent& event, double arrival_time);
Result<PositionEvent> parse_position_event(ByteSpan record);

/// Adds the translations of a stream to `translations`, in which an unknown one is NaN.
/// Returns kInvalidArgument if they disagree about a frame.
Status merge_stored_acquisition(Client& client, const std::string& stream_name,
                                std::vector<Translation>& translations);

/// Returns whether `text` is PIPELINE/positions/NUMBER, or several such names separated by commas.
bool is_stored_acquisition_name(const std::string& text);
/// Returns the translations of those streams, for each frame of `scan_name`. A lost translation is NaN.
Result<std::vector<Translation>> read_stored_acquisition(Client& client, const std::string& stream_names,
                                                         const std::string& scan_name);

}  // namespace lockstep::ptycho
