// A client's reader of the records of a manifest.
#pragma once

#include "storage/client/client_session.h"

namespace lockstep::storage {

/// Implements StorageClient::open_manifest. `source_name` precedes the reader's error messages.
std::unique_ptr<RecordReader> open_manifest_reader(ClientSession& session, proto::Manifest manifest,
                                                   std::string source_name);

}  // namespace lockstep::storage
