// How a pipeline respects its account's storage quota, which the engine does not apply to services.
#pragma once

#include "lockstep/client.h"

namespace lockstep::ptycho {

/// Returns kResourceExhausted if a new scan `stream_name` must stay in the spools: the account's quota is
/// full, and the workers with `labels` have little space left for other accounts.
Status check_storage_quota(Client& client, const std::string& stream_name,
                           const std::vector<std::string>& labels);

}  // namespace lockstep::ptycho
