// A client's reader of the records of a manifest.
#pragma once

#include "storage/client_session.h"

namespace lockstep::storage {

/// Implements StorageClient::open_manifest. The reader fetches one page ahead of the caller.
std::unique_ptr<RecordReader> open_manifest_reader(ClientSession& session, proto::Manifest manifest);

}  // namespace lockstep::storage
