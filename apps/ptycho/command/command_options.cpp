#include "ptycho/command/command_options.h"

#include <fmt/format.h>

namespace lockstep::ptycho {
namespace {

void add_simulation_options(CLI::App& command, SimulationOptions& options) {
  command.option_defaults()->group("Simulated scan");
  command.add_option("--seed", options.seed,
                     "Determines the object, the positions, the noise and the defects");
  command.add_option("--frames", options.frame_count, "The number of frames");
  command.add_option("--detector-height", options.detector_shape.height, "In pixels");
  command.add_option("--detector-width", options.detector_shape.width, "In pixels");
  command.add_option("--probe-size", options.probe_size,
                     "The side of the square with the signal; use it as --crop");
  add_choice_option(command, "--object", options.object,
                    {{"noise", SimulatedObject::kNoise}, {"star", SimulatedObject::kSiemensStar}},
                    "Smoothed noise or a Siemens star");
  command.add_option("--object-size", options.object_size, "The side of the image");
  command.add_option("--signal", options.signal_count, "The mean number of photons per frame");
  command.add_option("--background", options.background_count, "The mean background count per pixel");
  command.add_option("--defect-fraction", options.defect_fraction,
                     "The fraction each of blank, saturated, missing and duplicated frames");
}

void add_sender_options(CLI::App& command, SimulateOptions& options) {
  command.option_defaults()->group("Detector stream");
  command.add_option("--bind", options.address, "Send from this address, such as tcp://127.0.0.1:31001");
  add_socket_type_option(command, options.socket_type);
  add_choice_option(command, "--format", options.send.version,
                    {{"v1", StreamVersion::kV1}, {"v2", StreamVersion::kV2}},
                    "The version of the DECTRIS stream");
  add_choice_option(command, "--compression", options.send.compresses_frames,
                    {{"none", false}, {"bslz4", true}}, "The encoding of the frames");
  command
      .add_option("--frame-rate", options.send.frames_per_second,
                  "Frames per second, with late frames dropped; 0 waits for the receivers")
      ->check(CLI::Range(0.0, 1e7));
  command.add_option("--receivers", options.receiver_count,
                     "The number of receivers to wait for before each series");
  command.add_option("--series", options.series_count, "The number of times to send the scan");
  command.add_option("--series-number", options.first_series_number, "The number of the first series");
  add_seconds_option(command, "--pause", options.pause, "Seconds between two series");
}

}  // namespace

void add_reconstruct_options(CLI::App& command, ReconstructOptions& options) {
  command
      .add_option(
          "source", options.sources,
          "A file, stored scans whose frames are combined, or tcp://HOST:PORT of each detector socket")
      ->required();
  command.add_option("--output", options.output_path, "The result file; a PNG is written beside it")
      ->required();
  command.add_option("--name", options.pipeline.name, "The name under which the cluster keeps the scan");
  add_pipeline_options(command, options.pipeline);
  add_user_code_options(command, options.pipeline.reconstruction.user_code);
}

std::string get_setting_key(const CLI::Option& option) {
  std::string key = option.get_lnames().front();
  std::ranges::replace(key, '-', '_');
  return key;
}

Settings collect_settings(const CLI::App& command) {
  Settings settings;
  for (const CLI::Option* option : command.get_options()) {
    if (option->get_lnames().empty() || option == command.get_help_ptr()) continue;
    std::string value = option->get_expected_min() == 0 ? "false" : option->get_default_str();
    if (option->count() > 0) value = fmt::format("{}", fmt::join(option->results(), ","));
    if (!value.empty() && value != "[]" && value != "{}") settings[get_setting_key(*option)] = value;
  }
  return settings;
}

void add_simulate_options(CLI::App& command, SimulateOptions& options) {
  CLI::Option* replay =
      command.add_option("--replay", options.replay_path, "Use this scan file instead of a simulated scan");
  command.add_option("--write-scan", options.scan_output, "Write the scan as a CXI file");
  command.add_option("--write-positions", options.positions_output, "Write the positions as a CSV file");
  command.add_option("--write-probe", options.probe_output, "Write the initial probe as a .npy file")
      ->excludes(replay);
  add_sender_options(command, options);
  add_simulation_options(command, options.simulation);
}

}  // namespace lockstep::ptycho
