#include "coordinator/core/membership/silence_detector.h"

namespace lockstep::coordinator {
namespace {

/// The workers have this long to report a sign of life.
constexpr Duration kAnswerDuration = std::chrono::milliseconds(150);
/// The leader's ticks are 50 ms apart, so the answers are usually due before the fence timeout.
constexpr Duration kQueryLeadDuration = kAnswerDuration + std::chrono::milliseconds(50);

}  // namespace

bool SilenceDetector::record_peer_silence(WorkerId reporter_id, WorkerId worker_id, Duration silence) {
  if (!membership_.record_peer_silence(worker_id, silence)) return false;
  const auto [entry, is_new] = silences_.try_emplace(worker_id);
  entry->second.reporter_id = reporter_id;
  return is_new;
}

bool SilenceDetector::record_answer(const proto::SilenceAnswer& answer) {
  if (answer.has_sign_of_life()) membership_.record_sign_of_life({answer.worker_id()});
  const auto entry = silences_.find({answer.worker_id()});
  if (entry == silences_.end()) return false;
  std::optional<Query>& query = entry->second.query;
  if (!query || query->number != answer.query_number()) return false;
  if (answer.has_sign_of_life()) {
    query.reset();
  } else {
    query->is_confirmed = true;
  }
  return answer.has_sign_of_life();
}

std::vector<WorkerId> SilenceDetector::find_failed_workers(
    const std::function<bool(WorkerId)>& needs_decision) {
  std::erase_if(silences_, [this](const auto& entry) {
    return membership_.is_lost(entry.first) || !membership_.is_missed_by_peer(entry.first, kProbeInterval);
  });
  const Duration now = clock_.get_active_time();
  std::vector<WorkerId> target_ids;
  std::vector<WorkerId> failed_ids;
  for (auto& [worker_id, silence] : silences_) {
    const Duration duration = membership_.get_unexplained_silence(worker_id);
    std::optional<Query>& query = silence.query;
    if (duration < timeouts_.fence_timeout - kQueryLeadDuration || !needs_decision(worker_id)) {
      query.reset();
    } else if (!query) {
      query = {.number = ++query_count_, .send_time = now};
      target_ids.push_back(worker_id);
    } else if (query->is_confirmed && now - query->send_time >= kAnswerDuration &&
               duration >= timeouts_.fence_timeout) {
      failed_ids.push_back(worker_id);
    }
  }
  if (!target_ids.empty()) send_queries(target_ids);
  return failed_ids;
}

void SilenceDetector::send_queries(const std::vector<WorkerId>& target_ids) {
  for (const WorkerId worker_id : membership_.list_live_workers()) {
    proto::Command command;
    for (const WorkerId target_id : target_ids) {
      const Silence& silence = silences_.at(target_id);
      const bool is_reporter = worker_id == silence.reporter_id;
      // All workers of the target's host would give the same answer.
      if (!is_reporter &&
          membership_.get_address(worker_id).host() == membership_.get_address(target_id).host())
        continue;
      proto::SilenceQuery::Target& target = *command.mutable_silence_query()->add_targets();
      target.set_worker_id(target_id.value);
      *target.mutable_addresses() = membership_.get_interface_addresses(target_id);
      target.set_pid(membership_.get_record(target_id).pid());
      target.set_query_number(silence.query.value().number);
      target.set_needs_answer(is_reporter);
    }
    if (command.has_silence_query()) membership_.send_command(worker_id, command);
  }
}

}  // namespace lockstep::coordinator
