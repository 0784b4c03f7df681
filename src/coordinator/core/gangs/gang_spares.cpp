#include "coordinator/core/gangs/gang_spares.h"

#include "common/rank_resources.h"

namespace lockstep::coordinator {
namespace {

/// A short gang needs no spare, and a download during the launch would compete with those of its nodes.
constexpr Duration kFirstUpdateDelay = std::chrono::seconds(1);
constexpr Duration kUpdateInterval = std::chrono::seconds(5);

}  // namespace

void GangSpares::start_attempt(std::vector<WorkerSlots> nodes) {
  nodes_ = std::move(nodes);
  suspect_ids_.clear();
  next_update_.start(kFirstUpdateDelay, [this] { update_spares(); });
}

void GangSpares::handle_suspicion(WorkerId worker_id) {
  if (next_update_.is_pending() && suspect_ids_.insert(worker_id).second)
    next_update_.start({}, [this] { update_spares(); });
}

void GangSpares::update_spares() {
  next_update_.start(kUpdateInterval, [this] {
    suspect_ids_.clear();
    update_spares();
  });
  if (context_.is_recovering) return;
  const std::set<WorkerId> previous_ids = std::exchange(
      worker_ids_, context_.scheduler.select_spare_workers(key_.job_id, nodes_, get_rank_resources(spec_),
                                                           worker_ids_, 1 + suspect_ids_.size()));
  proto::Command command;
  command.mutable_prefetch_program()->set_job_id(key_.job_id.value);
  command.mutable_prefetch_program()->set_stage_index(key_.stage_index);
  for (const WorkerId worker_id : worker_ids_) {
    if (previous_ids.contains(worker_id)) continue;
    owner_.define_stage(worker_id, key_.stage_index);
    context_.membership.send_command(worker_id, command);
  }
}

}  // namespace lockstep::coordinator
