#include <set>

#include "ptycho/command/report.h"
#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/files/position_file.h"
#include "ptycho/formats/files/probe_file.h"
#include "ptycho/formats/files/scan_reader.h"
#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {
namespace {

Status send_all_series(const GlobalOptions& global, const SimulateOptions& options,
                       const DetectorSeries& series) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto socket, DetectorSocket::bind(options.address, options.socket_type));
  fmt::print(stderr, "waiting for receivers at {}\n", socket->get_address());
  SendOptions send = options.send;
  uint64_t sent_count = 0;
  uint64_t dropped_count = 0;
  for (uint32_t index = 0; index < options.series_count; ++index) {
    LOCKSTEP_RETURN_IF_ERROR(socket->wait_for_receivers(options.receiver_count));
    send.start_time = get_unix_time() + (index > 0 ? to_seconds(options.pause) : 0);
    const SeriesId id{options.first_series_number + index, generate_unique_name("simulated")};
    LOCKSTEP_ASSIGN_OR_RETURN(const SendReport report, socket->send_series(id, series, send));
    sent_count += report.sent_frame_count;
    dropped_count += report.dropped_frame_count;
  }
  print_report(global, {{"sent_frame_count", sent_count}, {"dropped_frame_count", dropped_count}});
  if (dropped_count == 0) return {};
  return make_error(ErrorCode::kDataLoss, "dropped {} frames that no receiver accepted within {} s",
                    dropped_count, kDetectorQueueSeconds);
}

Status emit_series(const GlobalOptions& global, const SimulateOptions& options, const DetectorSeries& series,
                   const Result<std::vector<Translation>>& translations) {
  if (!options.scan_output.empty() || !options.positions_output.empty())
    LOCKSTEP_RETURN_IF_ERROR(translations.status());
  if (!options.scan_output.empty()) {
    LOCKSTEP_RETURN_IF_ERROR(
        write_cxi_scan(options.scan_output, series.metadata, *translations, series.read_frame));
  }
  if (!options.positions_output.empty())
    LOCKSTEP_RETURN_IF_ERROR(write_position_file(options.positions_output, *translations));
  if (!options.address.empty()) return send_all_series(global, options, series);
  print_report(global, {{"frame_count", series.metadata.frame_count}});
  return {};
}

Status replay_file(const GlobalOptions& global, const SimulateOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto reader, ScanReader::open(options.replay_path));
  DetectorSeries series{reader->get_metadata(), reader->list_recorded_indices(),
                        [&](uint64_t frame_index) { return reader->read_frame(frame_index); }};
  return emit_series(global, options, series, reader->read_translations(std::nullopt));
}

/// An existing file can be measured data, which looks the same as simulated data.
Status check_output_paths(const SimulateOptions& options) {
  std::set<std::filesystem::path> paths;
  for (const auto* path : {&options.scan_output, &options.positions_output, &options.probe_output}) {
    if (path->empty()) continue;
    LOCKSTEP_RETURN_IF_ERROR(check_output_path(*path));
    if (has_content(*path)) {
      return make_error(ErrorCode::kAlreadyExists, "{} already exists; delete it or choose another path",
                        path->string());
    }
    std::error_code error;
    if (!paths.insert(std::filesystem::weakly_canonical(std::filesystem::absolute(*path), error)).second) {
      return make_input_error("two outputs have the path {}", path->string());
    }
  }
  return {};
}

}  // namespace

Status run_simulate_command(const GlobalOptions& global, const SimulateOptions& options) {
  if (options.address.empty() && options.scan_output.empty() && options.positions_output.empty() &&
      options.probe_output.empty()) {
    return make_input_error("simulate needs --bind, --write-scan, --write-positions or --write-probe");
  }
  LOCKSTEP_RETURN_IF_ERROR(check_output_paths(options));
  if (!options.replay_path.empty()) return replay_file(global, options);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto simulator, ScanSimulator::create(options.simulation));
  if (!options.probe_output.empty())
    LOCKSTEP_RETURN_IF_ERROR(write_probe_file(options.probe_output, simulator->get_initial_probe()));
  DetectorSeries series = make_simulated_series(*simulator);
  // Unlike a detector's start message, a CXI file usually states no beam centre.
  if (options.address.empty()) series.metadata.beam_center.reset();
  // A scan file also has the frames that the stream omits.
  if (options.send.frames_per_second > 0 && options.scan_output.empty())
    pregenerate_frames(*simulator, series);
  return emit_series(global, options, series, make_simulated_translations(*simulator));
}

}  // namespace lockstep::ptycho
