// Finds sections in the tables that blocks carry themselves (src/storage/format/section_table.h).
#pragma once

#include "storage/transfer/section_page.h"

namespace lockstep::storage {

/// Gets the selection, or else an error and the holder that caused it.
using SelectionCallback = std::function<void(const FetchResult&, std::vector<SelectedSection>)>;

/// Like select_sections, but first fetches the buckets of `keys` from each part that has a section table.
/// `manifest` outlives the operation. `on_selected` may destroy the operation.
[[nodiscard]] Result<PendingOperation> look_up_sections(TransferContext& context,
                                                        const proto::Manifest& manifest,
                                                        std::vector<uint64_t> keys,
                                                        SelectionCallback on_selected);

}  // namespace lockstep::storage
