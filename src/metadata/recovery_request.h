// An operator's statement that the metadata store may have lost writes (docs/formats/records.md).
#pragma once

#include <string_view>

namespace lockstep {

/// `etcd run --force-new-cluster` writes the Unix time in milliseconds to this key, as decimal text. The next
/// leader starts a new generation and deletes the key.
inline constexpr std::string_view kRecoveryRequestKey = "recovery/request";
inline constexpr std::string_view kRecoveryKeyPrefix = "recovery/";

}  // namespace lockstep
