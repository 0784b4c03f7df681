#include "ptycho/command/shared_options.h"

#include "ptycho/formats/units.h"
#include "utilities/resource_options.h"

namespace lockstep::ptycho {
namespace {

constexpr double kMaximumTimeoutSeconds = 24 * 3600;

template <typename Target, typename Value>
void add_parsed_option(CLI::App& command, const std::string& name, Target& target,
                       Result<Value> (*parse_text)(std::string_view), const std::string& description) {
  const auto assign_value = [&target, name, parse_text](const std::string& text) {
    const Result<Value> value = parse_text(text);
    if (!value.ok()) throw CLI::ValidationError(name, value.status().message());
    target = *value;
  };
  command.add_option_function<std::string>(name, assign_value, description);
}

void add_position_options(CLI::App& command, PipelineOptions& options) {
  PositionStreamOptions& stream = options.position_stream;
  command.option_defaults()->group("Positions");
  command.add_option(
      "--positions", options.positions,
      "A CSV file with the columns x and y, pandabox://HOST[:PORT], or tcp://HOST:PORT of JSON messages");
  add_parsed_option(command, "--position-unit", stream.metres_per_unit, parse_length_unit,
                    "Such as um; the default is the source's own unit, or else m");
  command.add_option("--x-channel", stream.x_channel, "The channel of live x positions");
  command.add_option("--y-channel", stream.y_channel, "The channel of live y positions");
  command
      .add_option("--samples-per-frame", stream.samples_per_frame, "The live samples to average for a frame")
      ->check(CLI::Range(1, 1'000'000));
}

void add_geometry_options(CLI::App& command, GeometryOptions& options) {
  command.option_defaults()->group("Geometry (each value overrides the scan's metadata)");
  command
      .add_option("--crop", options.crop_size, "The side of the square around the beam; 0 keeps the frame")
      ->check(CLI::Range(0u, kMaximumFrameSide));
  command.add_option("--energy", options.photon_energy_ev, "The photon energy in eV")
      ->check(CLI::PositiveNumber);
  command.add_option("--distance", options.detector_distance, "From the sample to the detector, in m")
      ->check(CLI::PositiveNumber);
  command.add_option("--pixel-size", options.pixel_size, "Of the detector, in m")->check(CLI::PositiveNumber);
  command
      .add_option_function<std::pair<double, double>>(
          "--beam-center",
          [&options](const auto& center) {
            options.beam_center = {center.first, center.second};
          },
          "ROW,COLUMN in detector pixels")
      ->delimiter(',');
  add_parsed_option(command, "--detector-orientation", options.detector_orientation, parse_axis_mapping,
                    "Flips or rotates each frame, such as x,-y or y,x");
  add_parsed_option(command, "--position-axes", options.position_axes, parse_axis_mapping,
                    "The signs and order of the positions' axes, such as x,-y or y,x");
}

void add_filter_options(CLI::App& command, ReconstructionOptions& options) {
  FilterOptions& filter = options.parameters.filter;
  command.option_defaults()->group("Filter");
  command.add_option("--mask", options.mask_path, "A .npy or HDF5 file whose nonzero pixels are invalid");
  command.add_option("--minimum-count", filter.minimum_count, "A frame with a lower sum is blank");
  command.add_option("--saturation-value", filter.saturation_value, "The largest valid pixel value");
  command.add_option("--maximum-saturated-fraction", filter.maximum_saturated_fraction,
                     "A frame with more saturated pixels is rejected");
  command.add_option("--skip-frames", filter.skipped_frame_count, "The number of leading frames to reject")
      ->check(CLI::NonNegativeNumber);
  command.add_flag("--keep-outliers", options.parameters.solver.screening.keeps_outliers,
                   "Use the pixels and frames that the scan's statistics would exclude");
}

void add_gateway_options(CLI::App& command, GatewayOptions& options, std::vector<std::string>& labels) {
  command.option_defaults()->group("Detector stream");
  add_socket_type_option(command, options.socket_type);
  command.add_option("--gateway-labels", labels, "Run the gateways on workers with all these labels")
      ->delimiter(',');
  add_choice_option(command, "--retain", options.retains_only_crop, {{"whole", false}, {"cropped", true}},
                    "The part of each frame to store");
  add_seconds_option(command, "--idle-timeout", options.idle_timeout,
                     "Seconds without a frame that end a series with no end message");
  // libzmq converts the time to live to 16 bits of milliseconds.
  add_seconds_option(command, "--heartbeat-timeout", options.heartbeat_timeout,
                     "Seconds of silence after which a PUSH socket discards its queue for a gateway")
      ->check(CLI::Range(1.0, 60.0));
}

}  // namespace

CLI::Option* add_seconds_option(CLI::App& command, const std::string& name, Duration& duration,
                                const std::string& description) {
  const auto assign_duration = [&duration](double seconds) { duration = from_seconds(seconds); };
  CLI::Option* option = command.add_option_function<double>(name, assign_duration, description);
  return option->check(CLI::Range(0.01, kMaximumTimeoutSeconds))
      ->default_str(fmt::format("{}", to_seconds(duration)));
}

void add_socket_type_option(CLI::App& command, DetectorSocketType& socket_type) {
  add_choice_option(command, "--socket-type", socket_type,
                    {{"push", DetectorSocketType::kPush}, {"pub", DetectorSocketType::kPublish}},
                    "The type of the detector's ZeroMQ socket");
}

void add_concurrent_scans_option(CLI::App& command, uint32_t& concurrent_scan_count) {
  command
      .add_option("--concurrent-scans", concurrent_scan_count, "The number of scans that are solved at once")
      ->check(CLI::Range(1, 100));
}

void add_solver_options(CLI::App& command, ReconstructionOptions& options) {
  SolverParameters& solver = options.parameters.solver;
  command.option_defaults()->group("Solver");
  command.add_option("--ranks", options.parameters.rank_count, "The size of the gang")
      ->check(CLI::Range(1, 1'000'000))
      ->default_str("");
  command
      .add_option("--minimum-ranks", options.parameters.minimum_rank_count,
                  "Continue with as few ranks as this when healthy workers are short; the image is the same")
      ->check(CLI::Range(1, 1'000'000))
      ->default_str("");
  add_resource_options(command, options.parameters.rank_resources);
  command.add_option("--rounds", solver.round_count, "The number of rounds")
      ->check(CLI::Range(1u, kMaximumRoundCount));
  add_choice_option(command, "--schedule", solver.window.schedule,
                    {{"batch", ScheduleKind::kBatch}, {"live", ScheduleKind::kLive}},
                    "Whether the rounds use all frames after the scan, or a sliding window during it");
  command
      .add_option("--window-frames", solver.window.frame_count,
                  "The frames in that window; the default is three probe widths of the scan")
      ->check(CLI::Range(kMinimumWindowFrameCount, kMaximumWindowFrameCount))
      ->default_str("");
  command.add_option("--checkpoint-interval", solver.checkpoint_interval,
                     "In rounds; 0 disables checkpoints");
  add_choice_option(command, "--allreduce", solver.allreduce_mode,
                    {{"region", AllreduceMode::kRegion}, {"dense", AllreduceMode::kDense}},
                    "Whether a node exchanges only its own part of the image");
  command
      .add_option("--probe-modes", solver.probe_mode_count,
                  "The default is that of --probe; without it, trials select the count")
      ->check(CLI::Range(1u, kMaximumProbeModeCount))
      ->default_str("");
  add_choice_option(command, "--position-mode", solver.position_mode,
                    {{"automatic", PositionMode::kAutomatic},
                     {"whole", PositionMode::kWhole},
                     {"subpixel", PositionMode::kSubpixel},
                     {"refined", PositionMode::kRefined}},
                    "automatic: selected by trials; with --probe, whole unless --probe-modes exceeds 1");
  command.add_option(
      "--momentum", solver.momentum,
      "The fraction of the previous step to add, from 0 to below 1; the default depends on --update-mode");
  add_choice_option(command, "--update-mode", solver.schedule.mode,
                    {{"pipelined", UpdateMode::kPipelined}, {"synchronous", UpdateMode::kSynchronous}},
                    "Whether a round's image sums are exchanged during the next round or before it");
  command
      .add_option("--object-delay", solver.schedule.object_delay,
                  "In pipelined mode, the rounds by which an image sum is applied late")
      ->check(CLI::Range(1u, kMaximumObjectDelay));
  command
      .add_option("--probe-interval", solver.schedule.probe_interval,
                  "The rounds between two probe steps; the default is at most 4")
      ->check(CLI::Range(1u, kMaximumProbeInterval));
  command.add_option(
      "--probe-delay", solver.schedule.probe_delay,
      "The rounds by which a probe sum is applied late; the default is --probe-interval minus 1");
  command.add_option("--priority", options.parameters.priority, "A higher priority runs first");
  command.add_option("--labels", options.labels, "Use only workers with all these labels")->delimiter(',');
}

void add_reconstruction_options(CLI::App& command, ReconstructionOptions& reconstruction) {
  add_solver_options(command, reconstruction);
  command.add_option("--probe", reconstruction.probe_path,
                     "The initial probe: a .npy file or an earlier result");
  command.add_option("--defocus", reconstruction.parameters.defocus,
                     "Without --probe: the sample's distance from the focus, in m; the default is a search");
  add_geometry_options(command, reconstruction.parameters.geometry);
  add_filter_options(command, reconstruction);
}

void add_pipeline_options(CLI::App& command, PipelineOptions& options) {
  add_reconstruction_options(command, options.reconstruction);
  add_position_options(command, options);
  add_gateway_options(command, options.gateway, options.gateway_labels);
}

}  // namespace lockstep::ptycho
