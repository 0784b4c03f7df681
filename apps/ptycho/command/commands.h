// The commands of lockstep-ptycho (docs/beamline.md). Each prints its result to standard output.
#pragma once

#include "ptycho/detector/detector_socket.h"
#include "ptycho/pipeline/pipeline_options.h"

namespace lockstep::ptycho {

struct GlobalOptions {
  std::filesystem::path cluster_file;
  bool prints_json = false;
  std::string command_line;
};

struct ReconstructOptions {
  std::vector<std::string> sources;  ///< A file, a stored scan, or the sockets of one detector.
  std::filesystem::path output_path;
  PipelineOptions pipeline;  ///< With a name, a scan file stays in the cluster under that name.
};

Status run_reconstruct_command(const GlobalOptions& global, ReconstructOptions options);

struct SimulateOptions {
  SimulationOptions simulation;
  std::filesystem::path replay_path;
  std::filesystem::path scan_output;
  std::filesystem::path positions_output;
  std::filesystem::path probe_output;
  std::string address;
  DetectorSocketType socket_type = DetectorSocketType::kPush;
  SendOptions send;
  uint32_t receiver_count = 1;
  uint32_t series_count = 1;
  uint64_t first_series_number = 1;
  Duration pause = std::chrono::seconds(1);
};

Status run_simulate_command(const GlobalOptions& global, const SimulateOptions& options);

struct PipelineCommandOptions {
  std::string target;  ///< A TOML file, a pipeline's name or a scan's name.
  std::filesystem::path output_path;
  bool exports_frames = false;
  bool omits_lost_frames = false;
  uint32_t scan_limit = 1000;  ///< 0 lists all scans.
};

Status run_pipeline_start_command(const GlobalOptions& global, const PipelineCommandOptions& options);
Status run_pipeline_update_command(const GlobalOptions& global, const PipelineCommandOptions& options);
Status run_pipeline_status_command(const GlobalOptions& global, const PipelineCommandOptions& options);
Status run_pipeline_stop_command(const GlobalOptions& global, const PipelineCommandOptions& options);
Status run_pipeline_abort_command(const GlobalOptions& global, const PipelineCommandOptions& options);
Status run_pipeline_explain_command(const GlobalOptions& global, const PipelineCommandOptions& options);
Status run_pipeline_export_command(const GlobalOptions& global, const PipelineCommandOptions& options);
Status run_pipeline_delete_command(const GlobalOptions& global, const PipelineCommandOptions& options);

}  // namespace lockstep::ptycho
