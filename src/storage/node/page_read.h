// Reads one page of a manifest's sections into a new memory file.
#pragma once

#include "storage/node/storage_service.h"
#include "storage/transfer/transfer_context.h"

namespace lockstep::storage {

using PageCallback = std::function<void(SectionPage)>;
/// Called once, on the network thread. It may call `on_read` before it returns.
using PageReadStart = std::function<PendingOperation(TransferContext&, PageCallback on_read)>;

/// Copies what the read needs from `manifest` and `keys`. StorageService::read_sections has the contract.
PageReadStart plan_page_read(const proto::Manifest& manifest, std::span<const uint64_t> keys, uint64_t cursor,
                             uint32_t local_worker_id);

}  // namespace lockstep::storage
