#include "coordinator/core/membership/silence_detector.h"

namespace lockstep::coordinator {
namespace {

/// The query precedes the fence timeout, so that its answers usually add no time.
constexpr Duration kQueryLeadDuration = std::chrono::milliseconds(200);

}  // namespace

bool SilenceDetector::record_peer_silence(WorkerId reporter_id, WorkerId worker_id, Duration silence) {
  if (!membership_.record_peer_silence(worker_id, silence)) return false;
  const auto [entry, is_new] = silences_.try_emplace(worker_id);
  entry->second.reporter_id = reporter_id;
  return is_new;
}

std::vector<WorkerId> SilenceDetector::record_answer(WorkerId reporter_id,
                                                     const proto::SilenceAnswer& answer) {
  for (const uint32_t worker_id : answer.running_worker_ids()) membership_.record_sign_of_life({worker_id});
  std::vector<WorkerId> running_ids;
  for (auto& [worker_id, silence] : silences_) {
    if (!silence.query || silence.query->number != answer.query_number()) continue;
    silence.query->awaited_ids.erase(reporter_id);
    if (std::ranges::count(answer.running_worker_ids(), worker_id.value) == 0) continue;
    silence.query.reset();
    running_ids.push_back(worker_id);
  }
  return running_ids;
}

std::vector<WorkerId> SilenceDetector::find_failed_workers(
    const std::function<bool(WorkerId)>& needs_decision) {
  std::erase_if(silences_, [this](const auto& entry) {
    return membership_.is_lost(entry.first) || !membership_.is_missed_by_peer(entry.first, kProbeInterval);
  });
  std::vector<WorkerId> target_ids;
  std::vector<WorkerId> failed_ids;
  for (auto& [worker_id, silence] : silences_) {
    const Duration duration = membership_.get_unexplained_silence(worker_id);
    if (duration < timeouts_.fence_timeout - kQueryLeadDuration || !needs_decision(worker_id)) {
      silence.query.reset();
    } else if (!silence.query) {
      target_ids.push_back(worker_id);
    } else if (duration >= timeouts_.fence_timeout && is_answered(*silence.query)) {
      failed_ids.push_back(worker_id);
    }
  }
  if (!target_ids.empty()) send_queries(target_ids);
  return failed_ids;
}

bool SilenceDetector::is_answered(const Query& query) const {
  // Other workers may have failed at the same moment.
  return std::ranges::all_of(query.awaited_ids, [&](WorkerId worker_id) {
    return worker_id != query.confirming_id && membership_.is_overdue(worker_id);
  });
}

void SilenceDetector::send_queries(const std::vector<WorkerId>& target_ids) {
  ++query_count_;
  for (const WorkerId target_id : target_ids) {
    Silence& silence = silences_.at(target_id);
    silence.query = {query_count_, silence.reporter_id, {silence.reporter_id}};
  }
  for (const WorkerId worker_id : membership_.list_live_workers()) {
    proto::Command command;
    for (const WorkerId target_id : target_ids) {
      Query& query = silences_.at(target_id).query.value();
      // All workers of the target's host would give the same answer.
      if (worker_id != query.confirming_id &&
          membership_.get_address(worker_id).host() == membership_.get_address(target_id).host())
        continue;
      query.awaited_ids.insert(worker_id);
      proto::SilenceQuery::Target& target = *command.mutable_silence_query()->add_targets();
      target.set_worker_id(target_id.value);
      *target.mutable_addresses() = membership_.get_interface_addresses(target_id);
      target.set_pid(membership_.get_record(target_id).pid());
    }
    if (!command.has_silence_query()) continue;
    command.mutable_silence_query()->set_query_number(query_count_);
    membership_.send_command(worker_id, command);
  }
}

}  // namespace lockstep::coordinator
