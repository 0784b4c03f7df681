// Writes a new block to its replica targets in parallel.
#pragma once

#include "storage/transfer/block_write.h"
#include "storage/transfer/transfer_context.h"

namespace lockstep::storage {

/// An attempt waits this long for disk space.
inline constexpr Duration kFullDiskTimeout = std::chrono::seconds(10);

/// Implements StorageService::write_block, also for clients. A target that lags is not abandoned: another
/// one is added, and the first `write.replication_factor` failure domains to finish complete the write.
/// `on_written` may destroy the operation.
[[nodiscard]] PendingOperation write_replicated_block(TransferContext& context, BlockWrite write,
                                                      BlockCallback on_written);

}  // namespace lockstep::storage
