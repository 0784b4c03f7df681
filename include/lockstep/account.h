// The shares of a cluster that groups of users have (docs/accounts.md).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace lockstep {

struct Account {
  std::string name;
  /// A user belongs to at most one account. "*" stands for the users that no account names.
  std::vector<std::string> users;
  /// The account's jobs can take this many slots from other work, and no other account can preempt them.
  uint32_t guaranteed_slot_count = 0;
  /// A job that is submitted with a higher priority gets this one.
  std::optional<int32_t> maximum_priority;
  /// While the users' streams and saved datasets have this size, before replication, new ones are refused.
  std::optional<uint64_t> storage_quota_bytes;
};

struct AccountInfo {
  Account account;
  uint32_t used_slot_count = 0;
  uint64_t stored_bytes = 0;
};

}  // namespace lockstep
