#include <gmock/gmock.h>

#include "simulation/model/job_generator.h"
#include "simulation/model/job_workload.h"
#include "simulation/model/simulated_cluster.h"

namespace lockstep::simulation {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

constexpr Duration kScanDuration = 10s;
constexpr Duration kFaultDuration = 1000s;

/// A gang reserves all workers but five while one task, which represents the scan, produces its input.
class SimulatedScan {
 public:
  explicit SimulatedScan(uint32_t rank_count)
      : cluster(kernel, {.slot_counts = std::vector<uint32_t>(rank_count + 5, 1),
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

  Kernel kernel{/*seed=*/1, /*prints_trace=*/false};
  SimulatedCluster cluster;

 private:
  proto::ClientResponse execute_request(const proto::ClientRequest& request) {
    response_.reset();
    client_.send_request(request, [this](const proto::ClientResponse& response) { response_ = response; });
    EXPECT_TRUE(kernel.run_until([this] { return response_.has_value(); }, 10s)) << kernel.get_violation();
    return response_.value();
  }

  proto::StageInfo get_gang_stage() {
    proto::ClientRequest request;
    request.mutable_get_job()->set_job_id(1);
    request.mutable_get_job()->set_includes_processes(true);
    return execute_request(request).job().stages().at(1);
  }

  SimulatedClient client_{cluster.world, "beamline"};
  std::optional<JobWorkload> job_;
  std::optional<proto::ClientResponse> response_;
};

TEST(SimulatedReservationTest, QuarantinesFourPartlyReachableWorkersAndSurvivesLossOfFifth) {
  SimulatedScan scan(399);
  World& world = scan.cluster.world;
  const std::vector<uint32_t> defective_ids{17, 19, 200, 402};
  for (const uint32_t worker_id : defective_ids) {
    world.causes.record_fault(CauseChecker::Severity::kFailure, {{worker_id}}, kFaultDuration);
    for (uint32_t peer_id = 1; peer_id <= 404; ++peer_id) {
      if (peer_id != worker_id && scan.kernel.draw_boolean(0.5))
        world.network.cut_link({worker_id}, {peer_id}, kFaultDuration);
    }
  }
  scan.kernel.run_for(kScanDuration - 1s);
  EXPECT_EQ(scan.list_workers("quarantined"), defective_ids);
  EXPECT_THAT(scan.list_workers("degraded"), IsEmpty());
  EXPECT_THAT(scan.wait_for_launch(), testing::Each(Not(testing::AnyOfArray(defective_ids))));

  world.causes.record_fault(CauseChecker::Severity::kFailure, {{100}}, kFaultDuration);
  world.network.isolate_machine({100}, kFaultDuration);
  scan.cluster.crash_worker({100}, kFaultDuration);
  const proto::StageInfo stage = scan.wait_for_success();
  ASSERT_EQ(stage.attempts_size(), 2);
  EXPECT_EQ(stage.attempts(0).failed_worker_id(), 100);
  EXPECT_EQ(stage.attempts(1).ranks_size(), 399);
}

TEST(SimulatedReservationTest, ReplacesWorkerWhoseFaultBeginsFiveSecondsBeforeTheEnd) {
  const std::map<std::string, std::function<void(World&)>> faults{
      {"slow link", [](World& world) { world.network.get_conditions({7}).bytes_per_second = 50e6 / 8; }},
      {"1% loss", [](World& world) { world.network.get_conditions({7}).loss_probability = 0.01; }},
      {"5% loss", [](World& world) { world.network.get_conditions({7}).loss_probability = 0.05; }},
      {"slow processor", [](World& world) { world.slowdowns[{7}].cpu_factor = 3; }},
      {"partial reachability", [](World& world) {
         for (uint32_t peer_id = 2; peer_id < 30; peer_id += 2)
           world.network.cut_link({7}, {peer_id}, kFaultDuration);
       }}};
  for (const auto& [name, start_fault] : faults) {
    for (const Duration lead_time : {5s, 6s, 7s}) {
      SCOPED_TRACE(fmt::format("{}, {} s before the end", name, to_seconds(lead_time)));
      SimulatedScan scan(24);
      scan.kernel.run_for(kScanDuration - lead_time);
      scan.cluster.world.causes.record_fault(CauseChecker::Severity::kSlowdown, {{7}}, kFaultDuration);
      start_fault(scan.cluster.world);
      EXPECT_THAT(scan.wait_for_launch(), Not(Contains(7)));
      EXPECT_EQ(scan.list_workers("healthy").size(), 28);
      EXPECT_EQ(scan.wait_for_success().attempts_size(), 1);
    }
  }
}

}  // namespace
}  // namespace lockstep::simulation
