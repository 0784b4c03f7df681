#include "collectives/program/benchmark_job.h"

#include "collectives/harness/harness.h"
#include "lockstep/interruption.h"
#include "lockstep/local_cluster.h"
#include "lockstep/program.h"

namespace lockstep::collective_benchmark {
namespace {

constexpr const char* kFunctionName = "measure_collectives";

class LockstepBackend : public Backend {
 public:
  LockstepBackend(Communicator& communicator, bool uses_shared_buffers)
      : communicator_(communicator), uses_shared_buffers_(uses_shared_buffers) {}

  uint32_t rank() const override { return communicator_.rank(); }
  uint32_t rank_count() const override { return communicator_.rank_count(); }
  Status run_collective(const Collective& collective) override { return communicator_.run(collective); }

  Result<SharedBuffer> allocate_buffer(size_t size_bytes, bool is_equal_on_all_ranks) override {
    if (!uses_shared_buffers_ || size_bytes == 0) return Backend::allocate_buffer(size_bytes, false);
    return is_equal_on_all_ranks ? communicator_.allocate_node_buffer(size_bytes)
                                 : communicator_.allocate_buffer(size_bytes);
  }

 private:
  Communicator& communicator_;
  bool uses_shared_buffers_;
};

Status measure_collectives(Gang& gang) {
  const std::string_view parameters = gang.parameters();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto options,
                            decode_value<RankOptions>(to_bytes(parameters.substr(0, sizeof(RankOptions)))));
  LOCKSTEP_RETURN_IF_ERROR(gang.communicator().set_tuning(options.tuning));
  LockstepBackend backend(gang.communicator(), options.uses_shared_buffers);
  return run_plan(backend, parameters.substr(sizeof(RankOptions)),
                  [&](const std::string& report) { return gang.write_record(to_bytes(report)); });
}

}  // namespace

void serve_benchmark_function() {
  serve_functions({.gang_functions = {{kFunctionName, measure_collectives}}});
}

Result<std::vector<std::string>> run_benchmark_job(const JobOptions& options) {
  std::unique_ptr<TemporaryCluster> cluster;
  if (options.cluster_file.empty()) {
    const uint32_t worker_count = (options.rank_count + options.slot_count - 1) / options.slot_count;
    LOCKSTEP_ASSIGN_OR_RETURN(
        cluster, TemporaryCluster::start({.worker_count = worker_count, .slot_count = options.slot_count}));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect({cluster ? cluster->get_client_file().string()
                                                                        : options.cluster_file}));
  Job job{.name = "collective benchmark", .required_labels = options.required_labels};
  const StageIndex stage_index = job.add_stage(
      {.kind = StageKind::kGang,
       .function = kFunctionName,
       .parameters = std::string(to_string_view(encode_value(options.rank_options))) + options.plan,
       .process_count = options.rank_count,
       .is_output = true,
       .max_user_failures = 1});
  install_interruption_handler();
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client->submit_job(job));
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo info, wait_for_job_or_interruption(*client, job_id));
  LOCKSTEP_RETURN_IF_ERROR(info.error);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto reader, client->open_output(job_id, stage_index));
  return reader->read_all();
}

}  // namespace lockstep::collective_benchmark
