#include "scheduler/account_table.h"

#include <ranges>

namespace lockstep::scheduling {
namespace {

std::pair<int64_t, JobId> make_job_key(JobId job_id, const JobEntry& job) {
  return {-int64_t{job.policy.priority}, job_id};
}

/// Assigns the slots of one guarantee, in the order of the calls.
class GuaranteeBudget {
 public:
  GuaranteeBudget(uint32_t slot_count, SlotLedger& ledger, WaitQueues& queues)
      : remaining_count_(slot_count), ledger_(ledger), queues_(queues) {}

  /// `jobs` have one priority.
  void assign_to_jobs(const auto& jobs) {
    // A gang that exceeds the guarantee can be preempted, but its account has had those slots.
    for (const auto& [key, job] : jobs) {
      for (const AllocationId allocation_id : job->gangs) {
        RunningGang& gang = ledger_.get_gang(allocation_id);
        gang.is_guaranteed = take_slots(gang.slot_count) == gang.slot_count;
      }
    }
    for (const auto& [key, job] : jobs)
      ledger_.set_guaranteed_task_count(*job,
                                        take_slots(job->guaranteed_tasks.size() + job->other_tasks.size()));
    const uint32_t unused_count = remaining_count_;
    bool has_larger_gang = false;
    for (const auto& [key, job] : jobs) {
      for (auto& [stage, gang] : select_job_stages(queues_.gangs, key.second))
        has_larger_gang |= !assign_to_waiting_gang(gang);
    }
    for (const auto& [key, job] : jobs) {
      job->guaranteed_waiting_task_count = 0;
      for (const auto& [stage, tasks] : select_job_stages(queues_.tasks, key.second))
        job->guaranteed_waiting_task_count += take_slots(tasks.process_count);
    }
    waiting_count_ += unused_count - remaining_count_;
    // Such a gang must be able to preempt its own account's work of lower priority.
    if (has_larger_gang) remaining_count_ = 0;
  }

  uint32_t get_waiting_slot_count() const { return waiting_count_; }

 private:
  uint32_t take_slots(uint64_t slot_count) {
    const uint32_t count = std::min<uint64_t>(slot_count, remaining_count_);
    remaining_count_ -= count;
    return count;
  }

  /// Returns false if the gang could start, but not within the guarantee.
  bool assign_to_waiting_gang(WaitingGang& gang) {
    gang.guaranteed_slot_count = 0;
    gang.reservation.priority = gang.job->get_priority();
    if (!gang.request.is_ready || gang.state == GangWaitState::kExceedsLiveCapacity) return true;
    if (gang.count_required_slots() > remaining_count_) return false;
    const uint32_t rank_count = remaining_count_ / gang.request.rank_resources.core_count;
    gang.guaranteed_slot_count =
        take_slots(gang.convert_to_slots(std::min(rank_count, gang.request.rank_count)));
    if (!gang.reservation.is_loading() || gang.slot_count <= gang.guaranteed_slot_count)
      gang.reservation.priority = kGuaranteedPriority;
    return true;
  }

  uint32_t remaining_count_;
  uint32_t waiting_count_ = 0;
  SlotLedger& ledger_;
  WaitQueues& queues_;
};

}  // namespace

void AccountTable::set_accounts(const proto::AccountsRecord& record) {
  accounts_.clear();
  accounts_by_user_.clear();
  for (const proto::Account& account : record.accounts()) accounts_.push_back({account});
  for (AccountEntry& account : accounts_) {
    for (const std::string& user : account.definition.users()) accounts_by_user_[user] = &account;
  }
}

void AccountTable::add_job(JobId job_id, JobEntry& job) {
  AccountEntry* account = find_entry(job.policy.user);
  job.account = account;
  if (account != nullptr) account->jobs[make_job_key(job_id, job)] = &job;
}

void AccountTable::remove_job(JobId job_id, JobEntry& job) {
  if (AccountEntry* account = find_entry(job.policy.user)) account->jobs.erase(make_job_key(job_id, job));
  job.account = nullptr;
}

const AccountEntry* AccountTable::find_account(const std::string& user) const { return find_entry(user); }

AccountEntry* AccountTable::find_entry(const std::string& user) const {
  auto entry = accounts_by_user_.find(user);
  if (entry == accounts_by_user_.end()) entry = accounts_by_user_.find("*");
  return entry == accounts_by_user_.end() ? nullptr : entry->second;
}

uint64_t AccountTable::count_guaranteed_slots() const {
  uint64_t count = 0;
  for (const AccountEntry& account : accounts_) count += account.definition.guaranteed_slot_count();
  return count;
}

uint64_t AccountTable::assign_guarantees(SlotLedger& ledger, WaitQueues& queues) const {
  uint64_t waiting_count = 0;
  for (const AccountEntry& account : accounts_) {
    if (account.definition.guaranteed_slot_count() == 0) continue;
    GuaranteeBudget budget(account.definition.guaranteed_slot_count(), ledger, queues);
    for (auto first = account.jobs.begin(); first != account.jobs.end();) {
      const auto last = account.jobs.lower_bound({first->first.first + 1, JobId()});
      budget.assign_to_jobs(std::ranges::subrange(std::exchange(first, last), last));
    }
    waiting_count += budget.get_waiting_slot_count();
  }
  return waiting_count;
}

void revoke_guarantee(JobId job_id, JobEntry& job, SlotLedger& ledger, WaitQueues& queues) {
  GuaranteeBudget(0, ledger, queues).assign_to_jobs(std::array{std::pair(make_job_key(job_id, job), &job)});
}

}  // namespace lockstep::scheduling
