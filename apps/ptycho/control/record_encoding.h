// The JSON form of the records that a pipeline stores.
#pragma once

#include "ptycho/control/scan_status.h"

namespace lockstep::ptycho {

template <typename Record>
std::string encode_control_record(const Record& record);

/// An absent field gets its default. Returns kDataLoss for malformed `text`.
template <typename Record>
Result<Record> decode_control_record(std::string_view text);

}  // namespace lockstep::ptycho
