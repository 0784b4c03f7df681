// Fetches a whole block with bounded memory.
#pragma once

#include "storage/transfer/transfer_context.h"

namespace lockstep::storage {

struct BlockDownload {
  proto::BlockRef block;
  std::vector<proto::WorkerAddress> holders;  ///< In order of preference.
  std::string program_sha256;                 ///< See wire::ReadRanges.
  /// Stores one window and then calls its callback, later. Windows are consecutive, but start again at offset
  /// 0 after a checksum mismatch. The last window is passed only if the whole block is intact.
  std::function<void(uint64_t offset, Payload window, std::function<void(Status)> on_stored)> store_window;
};

/// `on_downloaded` may destroy the operation.
[[nodiscard]] PendingOperation download_block(TransferContext& context, BlockDownload download,
                                              std::function<void(Status)> on_downloaded);

}  // namespace lockstep::storage
