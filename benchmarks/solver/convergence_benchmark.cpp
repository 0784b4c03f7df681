// Prints the errors that each update schedule reaches on small simulated scans, as a Markdown table.
// Usage: solver_convergence_benchmark [PART_OF_A_SCAN_NAME]
#include "ptycho/records/parameters.h"
#include "ptycho/simulation/image_error.h"
#include "ptycho_solver/support/simulated_input.h"
#include "ptycho_solver/support/standalone_gang.h"
#include "ptycho_solver/support/synthetic_scan.h"
#include "support/temporary_directory.h"
#include "thread_gang/thread_gang.h"

namespace lockstep::ptycho {
namespace {

struct Scan {
  std::string name;
  std::vector<UploadedDataset> inputs;
  SolverParameters parameters;
  std::optional<ComplexImage> true_object;
};

Scan make_simulated_scan(std::string name, uint64_t frame_count, uint32_t frame_size, uint32_t object_size,
                         uint32_t mode_count) {
  const auto simulator = ScanSimulator::create({.frame_count = frame_count,
                                                .detector_shape = {frame_size, frame_size},
                                                .probe_size = frame_size,
                                                .object_size = object_size})
                             .value();
  return {std::move(name),
          make_simulated_inputs(*simulator, 1),
          {.probe_mode_count = mode_count},
          simulator->get_object()};
}

std::vector<Scan> make_scans() {
  const auto make_inputs = [](const SyntheticScanOptions& options, bool includes_probe = true) {
    return make_synthetic_scan(options).make_inputs(includes_probe, 1);
  };
  return {make_simulated_scan("Presets' probe", 100, 128, 290, 1),
          make_simulated_scan("Dense scan", 400, 64, 200, 1),
          make_simulated_scan("Probe wider than the frame", 120, 32, 110, 1),
          make_simulated_scan("Probe wider than the frame, 3 modes", 120, 32, 110, 3),
          {"Strong object, spiral", make_inputs({.is_spiral = true})},
          {"Strong object, estimated probe", make_inputs({.is_spiral = true}, false)},
          {"Strong object, little overlap", make_inputs({.is_spiral = true, .step = 7})},
          {"Strong object, 1,000 photons", make_inputs({.photon_count = 1000})},
          {"Strong object, partial coherence, 3 modes",
           make_inputs({.source_shift = 1, .position_error = 0.5}),
           {.probe_mode_count = 3}}};
}

void print_table(std::string_view name_part) {
  constexpr UpdateMode kSynchronous = UpdateMode::kSynchronous;
  const std::vector<std::pair<std::string, UpdateSchedule>> schedules{
      {"Default", {}},
      {"Synchronous", {.mode = kSynchronous}},
      {"Synchronous, probe interval 1", {.mode = kSynchronous, .probe_interval = 1}},
      {"Object delay 2", {.object_delay = 2}},
      {"Probe interval 8", {.probe_interval = 8}},
      {"Probe interval 4, delay 7", {.probe_interval = 4, .probe_delay = 7}}};
  fmt::print("| Scan |");
  for (const auto& [name, schedule] : schedules) fmt::print(" {} |", name);
  fmt::print("\n|---|");
  for (size_t index = 0; index < schedules.size(); ++index) fmt::print("---|");
  for (Scan& scan : make_scans()) {
    if (scan.name.find(name_part) == std::string::npos) continue;
    fmt::print("\n| {} |", scan.name);
    for (const auto& [name, schedule] : schedules) {
      scan.parameters.schedule = schedule;
      scan.parameters.checkpoint_interval = 0;
      const TemporaryDirectory directory;
      const StandaloneStage stage{encode_solver_parameters(scan.parameters), scan.inputs, directory.path()};
      LOCKSTEP_CHECK(run_thread_gang({1}, [&](Communicator& communicator) {
                       return run_standalone_solver(stage, communicator);
                     }).ok());
      const SolverResult result = read_standalone_result(stage, 1, 0).value();
      fmt::print(" {:.4g}", result.error);
      if (scan.true_object)
        fmt::print(" (image {:.4f})", compute_image_error(*scan.true_object, result).value());
      fmt::print(" |");
      std::fflush(stdout);
    }
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace lockstep::ptycho

int main(int argc, char** argv) { lockstep::ptycho::print_table(argc > 1 ? argv[1] : ""); }
