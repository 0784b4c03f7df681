#pragma once

#include <gmock/gmock.h>

#include "simulation/model/job_generator.h"
#include "simulation/model/job_workload.h"
#include "simulation/model/simulated_cluster.h"

namespace lockstep::simulation {

inline constexpr Duration kScanDuration = 10s;
inline constexpr Duration kFaultDuration = 1000s;

/// A gang reserves all workers but five while one task, which represents the scan, produces its input.
class SimulatedScan {
 public:
  explicit SimulatedScan(uint32_t rank_count, uint32_t coordinator_count = 1,
                         const std::function<void(proto::Stage&)>& configure_gang = nullptr)
      : cluster(kernel, {.slot_counts = std::vector<uint32_t>(rank_count + 5, 1),
                         .coordinator_count = coordinator_count,
                         .minimum_task_duration = kScanDuration,
                         .maximum_task_duration = kScanDuration}) {
    kernel.run_for(3s);
    proto::JobSpec spec = make_single_stage_job("scan", proto::STAGE_KIND_TASK, 1);
    spec.mutable_stages(0)->set_is_output(false);
    proto::Stage& gang = *spec.add_stages();
    gang = make_single_stage_job("solver", proto::STAGE_KIND_GANG, rank_count).stages(0);
    gang.set_name("solver");
    gang.add_inputs()->set_stage_index(0);
    gang.set_is_output(true);
    gang.set_reserves_slots(true);
    if (configure_gang) configure_gang(gang);
    job_.emplace(cluster.world, client_, spec);
  }

  std::vector<uint32_t> list_workers(std::string_view health) {
    proto::ClientRequest request;
    request.mutable_get_cluster();
    const proto::ClientResponse response = execute_request(request);
    std::vector<uint32_t> worker_ids;
    for (const proto::WorkerInfo& worker : response.cluster().workers()) {
      if (worker.health() == health) worker_ids.push_back(worker.address().worker_id());
    }
    return worker_ids;
  }

  /// Returns the workers of the first attempt.
  std::vector<uint32_t> wait_for_launch() {
    for (int poll_index = 0; poll_index < 100 && get_gang_stage().attempts().empty(); ++poll_index)
      kernel.run_for(200ms);
    const proto::AttemptInfo attempt = get_gang_stage().attempts().at(0);
    std::vector<uint32_t> worker_ids;
    for (const proto::ProcessInfo& rank : attempt.ranks()) worker_ids.push_back(rank.worker_id());
    return worker_ids;
  }

  proto::StageInfo wait_for_success() {
    EXPECT_TRUE(kernel.run_until([this] { return job_->is_finished(); }, 60s));
    EXPECT_EQ(kernel.get_violation(), "");
    proto::StageInfo stage = get_gang_stage();
    EXPECT_EQ(stage.state(), proto::JOB_STATE_SUCCEEDED);
    return stage;
  }

  proto::StageInfo get_gang_stage() {
    proto::ClientRequest request;
    request.mutable_get_job()->set_job_id(1);
    request.mutable_get_job()->set_includes_processes(true);
    return execute_request(request).job().stages().at(1);
  }

  Kernel kernel{/*seed=*/1, /*prints_trace=*/false};
  SimulatedCluster cluster;

 private:
  proto::ClientResponse execute_request(const proto::ClientRequest& request) {
    response_.reset();
    client_.send_request(request, [this](const proto::ClientResponse& response) { response_ = response; });
    EXPECT_TRUE(kernel.run_until([this] { return response_.has_value(); }, 10s)) << kernel.get_violation();
    return response_.value();
  }

  SimulatedClient client_{cluster.world, "beamline"};
  std::optional<JobWorkload> job_;
  std::optional<proto::ClientResponse> response_;
};

}  // namespace lockstep::simulation
