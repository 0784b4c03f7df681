// A client's reader of the records of a manifest.
#pragma once

#include "storage/client/client_session.h"

namespace lockstep::storage {

/// Implements StorageClient::open_manifest. `source_name` precedes the reader's error messages.
/// With `handle_loss`, it is the reader of Client::open_intact_records.
std::unique_ptr<RecordReader> open_manifest_reader(ClientSession& session, proto::Manifest manifest,
                                                   std::string source_name,
                                                   std::function<void(const Status&)> handle_loss = {});

}  // namespace lockstep::storage
