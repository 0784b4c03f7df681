// Converts what a start message says about the experiment to ScanMetadata::user_metadata.
#pragma once

#include "ptycho/formats/messages/cbor_item.h"

namespace lockstep::ptycho {

/// `configuration` is the detector's JSON object and `appendix` the user's text. Either may be empty.
std::string make_stream_v1_user_metadata(std::string_view configuration, std::string_view appendix);

/// `fields` is the map of a start message.
std::string make_stream_v2_user_metadata(const CborItem& fields);

}  // namespace lockstep::ptycho
