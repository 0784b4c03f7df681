#include "coordinator/core/jobs/stage_distributor.h"

#include "coordinator/core/jobs/job_sources.h"

namespace lockstep::coordinator {
namespace {

// The first kDownloadFanout workers read from the replicas, and each worker serves as many later ones.
constexpr size_t kDownloadFanout = 4;

}  // namespace

size_t StageDistributor::define_stage(WorkerId worker_id, uint32_t stage_index, const StageInputs& inputs) {
  WorkerState& worker = workers_[worker_id];
  const ConnectionId connection_id = context_.membership.get_connection_id(worker_id);
  if (std::exchange(worker.connection_id, connection_id) != connection_id) worker.defined_stages.clear();
  const uint64_t version = inputs.get_shared_version();
  const auto [entry, is_new] = worker.defined_stages.try_emplace(stage_index, version);
  if (std::exchange(entry->second, version) == version && !is_new) return 0;

  const proto::JobSpec& spec = record_.spec();
  const proto::Stage& stage = spec.stages(static_cast<int>(stage_index));
  proto::Command command;
  proto::DefineStage& definition = *command.mutable_define_stage();
  definition.set_job_id(record_.job_id());
  definition.set_stage_index(stage_index);
  definition.set_user(record_.user());
  *definition.mutable_stage() = stage;
  *definition.mutable_program() = spec.programs(static_cast<int>(stage.program_index()));
  *definition.mutable_required_labels() = spec.required_labels();
  if (!definition.program().files().empty())
    add_program_holders(worker_id, stage.program_index(), definition);
  const std::string& shared_inputs = serialize_shared_inputs(stage_index, inputs);
  context_.membership.send_command(worker_id, command, shared_inputs);
  return shared_inputs.size();
}

const std::string& StageDistributor::serialize_shared_inputs(uint32_t stage_index,
                                                             const StageInputs& inputs) {
  SharedInputs& shared = shared_inputs_[stage_index];
  const uint64_t version = inputs.get_shared_version();
  if (std::exchange(shared.version, version) == version) return shared.command;
  proto::Command command;
  inputs.add_shared_manifests(*context_.catalog, *command.mutable_define_stage()->mutable_shared_inputs());
  return shared.command = command.SerializeAsString();
}

void StageDistributor::add_program_holders(WorkerId worker_id, uint32_t program_index,
                                           proto::DefineStage& definition) {
  std::vector<WorkerId>& order = download_orders_[program_index];
  const auto [entry, is_new] = workers_[worker_id].download_indices.try_emplace(program_index, order.size());
  if (is_new) order.push_back(worker_id);
  const size_t download_index = entry->second;
  if (download_index >= kDownloadFanout) {
    const WorkerId parent = order[download_index / kDownloadFanout - 1];
    if (context_.membership.is_live(parent))
      *definition.add_program_holders() = context_.membership.get_address(parent);
  }

  proto::Manifest manifest = make_program_manifest(definition.program());
  context_.catalog->fill_locations(manifest);
  for (int index = 0; index < manifest.parts_size(); ++index) {
    *definition.mutable_program()->mutable_files(index)->mutable_block() = manifest.parts(index).block();
  }
  for (int index = 0; index < manifest.workers_size(); ++index) {
    *definition.add_program_holders() =
        manifest.workers(static_cast<int>((download_index + index) % manifest.workers_size()));
  }
}

void StageDistributor::release_workers() {
  proto::Command command;
  command.mutable_release_job()->set_job_id(record_.job_id());
  for (const auto& [worker_id, worker] : workers_) context_.membership.send_command(worker_id, command);
}

}  // namespace lockstep::coordinator
