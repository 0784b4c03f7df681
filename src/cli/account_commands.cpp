#include "cli/output.h"

namespace lockstep::cli {
namespace {

Result<std::optional<Account>> find_account(Client& client, const std::string& name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client.get_cluster());
  for (const AccountInfo& info : cluster.accounts) {
    if (info.account.name == name) return std::optional(info.account);
  }
  return std::optional<Account>();
}

}  // namespace

Status set_account(Client& client, const std::string& name, const AccountOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<Account> existing, find_account(client, name));
  Account account = existing.value_or(Account{.name = name});
  if (!options.users.empty()) account.users = options.users;
  if (options.slot_count) account.guaranteed_slot_count = *options.slot_count;
  if (options.maximum_priority || options.removes_maximum_priority)
    account.maximum_priority = options.maximum_priority;
  if (options.storage_bytes || options.removes_storage_quota)
    account.storage_quota_bytes = options.storage_bytes;
  return client.set_account(account);
}

Status delete_account(Client& client, const std::string& name) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<Account> existing, find_account(client, name));
  return existing ? client.delete_account(name)
                  : make_error(ErrorCode::kNotFound, "account {:?} does not exist", name);
}

Status list_accounts(Client& client, const GlobalOptions& global) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client.get_cluster());
  return print_result(global, Result<std::vector<AccountInfo>>(cluster.accounts));
}

}  // namespace lockstep::cli
