// The StreamWriter of a client: batches records on the caller's thread and drives a SegmentWriter.
#pragma once

#include "storage/client/client_session.h"

namespace lockstep::storage {

Result<std::unique_ptr<StreamWriter>> open_stream_writer(ClientSession& session, std::string_view stream_name,
                                                         StreamWriterOptions options);

}  // namespace lockstep::storage
