#include "worker/server/signs_of_life.h"

#include <algorithm>

#include "health/driver/connection_progress.h"
#include "health/timeouts.h"
#include "process/process_inspection.h"

namespace lockstep {
namespace {

bool is_stopped(pid_t pid) {
  const std::optional<SuspendedProcess> process = find_suspended_process(pid);
  return process && process->pid == pid;
}

/// Workers in network namespaces of one host look like machines, but compete for its processors.
bool is_starved_in_other_namespace(pid_t pid) {
  const std::optional<ThreadUsage> usage = read_main_thread_usage(pid);
  return usage && usage->is_runnable && has_other_network_namespace(pid);
}

}  // namespace

std::set<WorkerId> find_signs_of_life(const proto::SilenceQuery& query,
                                      const std::vector<std::string>& local_addresses) {
  // Different machines can have the same address on a private bridge.
  const auto is_remote = [&](const std::string& address) {
    return std::ranges::count(local_addresses, address) == 0;
  };
  std::optional<Result<std::set<std::string>>> senders;
  const auto has_sent_data = [&](const std::string& address) {
    if (!senders) senders = list_recent_senders(kSignOfLifeDuration);
    return is_remote(address) && (!senders->ok() || (*senders)->contains(address));
  };
  std::set<WorkerId> worker_ids;
  for (const proto::SilenceQuery::Target& target : query.targets()) {
    const auto pid = static_cast<pid_t>(target.pid());
    const bool is_running =
        std::ranges::any_of(target.addresses(), is_remote)
            ? std::ranges::any_of(target.addresses(), has_sent_data) || is_starved_in_other_namespace(pid)
            : !is_stopped(pid);
    if (is_running) worker_ids.insert({target.worker_id()});
  }
  return worker_ids;
}

}  // namespace lockstep
