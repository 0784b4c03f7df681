// Decides which work is within its account's guarantee (docs/accounts.md).
#pragma once

#include "proto/account.pb.h"
#include "scheduler/wait_queues.h"

namespace lockstep::scheduling {

struct AccountEntry {
  proto::Account definition;
  std::map<std::pair<int64_t, JobId>, JobEntry*> jobs;  ///< By negated priority and age.
};

class AccountTable {
 public:
  /// Requires that the table has no job.
  void set_accounts(const proto::AccountsRecord& record);
  /// These two set JobEntry::account. They do nothing for a user without an account.
  void add_job(JobId job_id, JobEntry& job);
  void remove_job(JobId job_id, JobEntry& job);

  const AccountEntry* find_account(const std::string& user) const;
  const std::vector<AccountEntry>& get_accounts() const { return accounts_; }
  uint64_t count_guaranteed_slots() const;

  /// Divides each guarantee among the account's work: by priority, then running before waiting work, gangs
  /// before tasks, and the older job first. Its cost depends on the jobs of the accounts with a guarantee.
  /// Returns the guaranteed slots of waiting work.
  uint64_t assign_guarantees(SlotLedger& ledger, WaitQueues& queues) const;

 private:
  AccountEntry* find_entry(const std::string& user) const;

  std::vector<AccountEntry> accounts_;
  std::unordered_map<std::string, AccountEntry*> accounts_by_user_;
};

/// Withdraws what AccountTable::assign_guarantees has given to the job.
void revoke_guarantee(JobId job_id, JobEntry& job, SlotLedger& ledger, WaitQueues& queues);

}  // namespace lockstep::scheduling
