// Rewrites several small blocks of a dataset as one.
#pragma once

#include "storage/transfer/transfer_context.h"

namespace lockstep::storage {

/// Executes `command`. `on_merged` runs after this call has returned, and may destroy the operation.
Result<PendingOperation> merge_parts(TransferContext& context, const wire::MergeParts& command,
                                     std::function<void(Result<proto::Part>)> on_merged);

}  // namespace lockstep::storage
