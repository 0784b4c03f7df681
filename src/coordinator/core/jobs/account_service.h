// Stores the accounts and applies their limits (docs/accounts.md). The Scheduler applies their guarantees.
#pragma once

#include "common/principal.h"
#include "coordinator/core/core_context.h"

namespace lockstep::coordinator {

class AccountService {
 public:
  explicit AccountService(CoreContext& context) : context_(context) {}

  Status load_records(const RecordSnapshot& snapshot);

  /// These two queue the record, and take effect at once.
  Status set_account(const Principal& principal, proto::Account account);
  Status delete_account(const Principal& principal, const std::string& name);

  /// Returns the priority that the user's job gets.
  int32_t limit_priority(const std::string& user, int32_t priority) const;
  /// These two return kResourceExhausted if the request begins a new dataset, and the user's quota is full.
  Status check_job(const std::string& user, const proto::JobSpec& spec) const;
  Status check_storage_request(const std::string& user, const proto::StorageRequest& request) const;

  /// Adds the accounts, their metrics and their warnings. Requires the workers.
  void describe_accounts(proto::ClusterInfo& cluster) const;

 private:
  Status validate_account(const proto::Account& account) const;
  void store_accounts(std::vector<proto::Account> accounts);
  std::vector<proto::Account> list_other_accounts(const std::string& name) const;
  uint64_t count_stored_bytes(const proto::Account& account) const;
  Status check_quota(const proto::Account* account) const;

  CoreContext& context_;
  proto::AccountsRecord record_;
};

}  // namespace lockstep::coordinator
