#include "coordinator/core/jobs/account_service.h"

#include <algorithm>

#include "coordinator/core/records/record_keys.h"
#include "proto/storage_control.pb.h"

namespace lockstep::coordinator {
namespace {

constexpr int kMaximumAccountCount = 1000;
constexpr size_t kMaximumNameSizeBytes = 64;
constexpr size_t kMaximumRecordSizeBytes = size_t{1} << 20;
constexpr std::string_view kNameCharacters =
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._-";

Status check_administrator(const Principal& principal) {
  if (principal.is_administrator) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "only an administrator may change accounts, and user {} is none", principal.user);
}

}  // namespace

Status AccountService::load_records(const RecordSnapshot& snapshot) {
  if (snapshot.bodies.contains(kAccountsKey))
    LOCKSTEP_RETURN_IF_ERROR(snapshot.parse_record(kAccountsKey, record_));
  context_.scheduler.set_accounts(record_);
  return {};
}

Status AccountService::set_account(const Principal& principal, proto::Account account) {
  LOCKSTEP_RETURN_IF_ERROR(check_administrator(principal));
  const std::set<std::string> users(account.users().begin(), account.users().end());
  account.mutable_users()->Assign(users.begin(), users.end());
  LOCKSTEP_RETURN_IF_ERROR(validate_account(account));
  context_.outbox.add_log_line(
      fmt::format("account set: name={} administrator={:?}", account.name(), principal.user));
  std::vector<proto::Account> accounts = list_other_accounts(account.name());
  accounts.push_back(std::move(account));
  store_accounts(std::move(accounts));
  return {};
}

Status AccountService::delete_account(const Principal& principal, const std::string& name) {
  LOCKSTEP_RETURN_IF_ERROR(check_administrator(principal));
  store_accounts(list_other_accounts(name));
  return {};
}

Status AccountService::validate_account(const proto::Account& account) const {
  const std::string& name = account.name();
  if (name.empty() || name.size() > kMaximumNameSizeBytes ||
      name.find_first_not_of(kNameCharacters) != name.npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an account's name must have 1 to {} letters, digits, '.', '_' or '-'",
                      kMaximumNameSizeBytes);
  }
  if (account.users().empty() || account.users(0).empty())
    return make_error(ErrorCode::kInvalidArgument,
                      "account {} needs at least one user, and no empty user name", name);
  const std::vector<proto::Account> others = list_other_accounts(name);
  uint64_t other_slot_count = 0;
  size_t size_bytes = account.ByteSizeLong();
  for (const proto::Account& other : others) {
    other_slot_count += other.guaranteed_slot_count();
    size_bytes += other.ByteSizeLong();
    for (const std::string& user : other.users()) {
      if (std::ranges::binary_search(account.users(), user))
        return make_error(ErrorCode::kInvalidArgument, "user {:?} already belongs to account {}", user,
                          other.name());
    }
  }
  if (std::ssize(others) >= kMaximumAccountCount || size_bytes > kMaximumRecordSizeBytes) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the accounts would exceed the limit of {} accounts or {} bytes", kMaximumAccountCount,
                      kMaximumRecordSizeBytes);
  }
  // After workers were removed, an operator must still be able to lower the guarantees one by one.
  const auto previous = std::ranges::find(record_.accounts(), name, &proto::Account::name);
  const uint32_t previous_count =
      previous == record_.accounts().end() ? 0 : previous->guaranteed_slot_count();
  const uint64_t slot_count = context_.scheduler.count_known_slots();
  if (account.guaranteed_slot_count() <= previous_count ||
      other_slot_count + account.guaranteed_slot_count() <= slot_count)
    return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "the {} guaranteed slots of account {} and the {} of other accounts exceed the cluster's {} slots",
      account.guaranteed_slot_count(), name, other_slot_count, slot_count);
}

std::vector<proto::Account> AccountService::list_other_accounts(const std::string& name) const {
  std::vector<proto::Account> accounts{record_.accounts().begin(), record_.accounts().end()};
  std::erase_if(accounts, [&](const proto::Account& account) { return account.name() == name; });
  return accounts;
}

void AccountService::store_accounts(std::vector<proto::Account> accounts) {
  std::ranges::sort(accounts, {}, &proto::Account::name);
  record_.mutable_accounts()->Assign(accounts.begin(), accounts.end());
  context_.writer.put_record(kAccountsKey, record_);
  context_.scheduler.set_accounts(record_);
}

int32_t AccountService::limit_priority(const std::string& user, int32_t priority) const {
  const proto::Account* account = context_.scheduler.find_account(user);
  return account != nullptr && account->has_maximum_priority()
             ? std::min(priority, account->maximum_priority())
             : priority;
}

uint64_t AccountService::count_stored_bytes(const proto::Account& account) const {
  const std::map<std::string, uint64_t>& sizes = context_.catalog->get_stored_bytes();
  uint64_t total_bytes = 0;
  if (std::ranges::binary_search(account.users(), "*")) {
    for (const auto& [user, size_bytes] : sizes)
      total_bytes += context_.scheduler.find_account(user)->name() == account.name() ? size_bytes : 0;
    return total_bytes;
  }
  for (const std::string& user : account.users()) {
    if (const auto entry = sizes.find(user); entry != sizes.end()) total_bytes += entry->second;
  }
  return total_bytes;
}

Status AccountService::check_quota(const proto::Account* account) const {
  if (account == nullptr || !account->has_storage_quota_bytes()) return {};
  const uint64_t size_bytes = count_stored_bytes(*account);
  if (size_bytes < account->storage_quota_bytes()) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "account {} stores {} bytes, and has reached its storage quota of {} bytes",
                    account->name(), size_bytes, account->storage_quota_bytes());
}

Status AccountService::check_job(const std::string& user, const proto::JobSpec& spec) const {
  const auto saves_output = [](const proto::Stage& stage) { return !stage.saved_name().empty(); };
  return std::ranges::any_of(spec.stages(), saves_output) ? check_quota(context_.scheduler.find_account(user))
                                                          : Status();
}

Status AccountService::check_storage_request(const std::string& user,
                                             const proto::StorageRequest& request) const {
  Status status = check_quota(context_.scheduler.find_account(user));
  storage::wire::CatalogRequest body;
  // A stream without records stays possible, because its attributes may be the command that frees space.
  if (status.ok() || !body.ParseFromString(request.body()) || !body.has_open_writer() ||
      body.open_writer().previous_stream_writer_id() != 0)
    return {};
  const DatasetView* stream = context_.catalog->find_dataset(body.dataset_name());
  return stream != nullptr && !stream->is_sealed && stream->manifest.parts().empty() ? status : Status();
}

void AccountService::describe_accounts(proto::ClusterInfo& cluster) const {
  const std::vector<uint32_t> slot_counts = context_.scheduler.list_account_slot_counts();
  uint64_t guaranteed_count = 0;
  for (const proto::Account& account : record_.accounts()) {
    const uint32_t slot_count = slot_counts[cluster.accounts_size()];
    proto::AccountInfo& info = *cluster.add_accounts();
    *info.mutable_account() = account;
    info.set_used_slot_count(slot_count);
    info.set_stored_bytes(count_stored_bytes(account));
    const auto set_metric = [&](const char* name, uint64_t value) {
      (*cluster
            .mutable_metrics())[fmt::format(R"(lockstep_account_{}{{account="{}"}})", name, account.name())] =
          static_cast<double>(value);
    };
    set_metric("used_slots", slot_count);
    set_metric("stored_bytes", info.stored_bytes());
    if (const Status status = check_quota(&account); !status.ok()) cluster.add_warnings(status.message());
    guaranteed_count += account.guaranteed_slot_count();
  }
  uint64_t live_count = 0;
  for (const proto::WorkerInfo& worker : cluster.workers())
    live_count += context_.scheduler.accepts_work({worker.address().worker_id()}) ? worker.slot_count() : 0;
  if (guaranteed_count > live_count && !context_.is_recovering) {
    cluster.add_warnings(fmt::format("the accounts guarantee {} slots, but the live workers have {}",
                                     guaranteed_count, live_count));
  }
}

}  // namespace lockstep::coordinator
