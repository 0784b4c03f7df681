#pragma once

#include <filesystem>

#include "etcd_guard/start_policy.h"

namespace lockstep::etcd_guard {

/// Returns the last intact entry in the write-ahead log of a stopped member, or an empty position without a
/// log. etcd's API reports only the commit index, and only while the member runs and can vote.
Result<LogPosition> read_log_position(const std::filesystem::path& data_directory);

/// Returns kDataLoss unless the log of a stopped member consists of intact records. etcd takes some
/// corruption for an interrupted write, and then discards the rest of its log.
Status verify_log(const std::filesystem::path& data_directory);

/// Raises the commit index of a stopped member to its last entry. The index on disk lags behind the
/// acknowledged writes, and etcd's --force-new-cluster discards the entries after it.
Status commit_all_entries(const std::filesystem::path& data_directory);

}  // namespace lockstep::etcd_guard
