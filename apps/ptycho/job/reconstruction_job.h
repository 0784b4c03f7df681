// The job that turns a stored scan into an image: filter, batch by tile, solve.
#pragma once

#include "ptycho/filter/frame_filter.h"
#include "ptycho/job/stored_scan.h"
#include "ptycho/job/user_code.h"
#include "ptycho/records/parameters.h"

namespace lockstep::ptycho {

/// Trivially copyable.
struct ReconstructionParameters {
  GeometryOptions geometry;
  FilterOptions filter;
  SolverParameters solver;
  std::optional<double> defocus;    ///< In metres, for an estimated probe.
  uint32_t rank_count = 0;          ///< 0 selects a count from the sizes of the scan and the cluster.
  uint32_t minimum_rank_count = 0;  ///< Stage::minimum_rank_count.
  int32_t priority = 1;             ///< Above the default of other jobs, whose tasks have no time limit.
  RankResources rank_resources;
};

struct ReconstructionOptions {
  ReconstructionParameters parameters;
  std::vector<std::string> labels;  ///< Of the workers that run the job and store the scan.
  std::filesystem::path probe_path;
  std::filesystem::path mask_path;
  std::filesystem::path solver_program;
  UserCode user_code;
  Settings settings;  ///< As the user gave them. They are only recorded.
};

struct ReconstructionJob {
  Job job;  ///< Its last stage is the solver.
  ScanGeometry geometry;
  std::optional<Probe> initial_probe;  ///< The solver's second input.
  Settings settings;  ///< Those of the options, and the values that the scan and the cluster supplied.
};

inline std::string make_reconstruction_job_name(const std::string& scan_name) {
  return "reconstruct " + scan_name;
}

/// Returns kInvalidArgument if the gang exceeds the cluster. Call it before a scan that cannot be repeated.
/// With `is_open`, the job will run while the scan is written.
Status check_rank_count(Client& client, const ReconstructionOptions& options, bool is_open = false);

/// Returns kInvalidArgument if the scan states a frame count that differs from its number of translations.
Status check_position_count(const ScanDescription& description);

/// The job runs while the scan is written. If `description` has no translations, the job reads them from the
/// scan's description once that is sealed. With `defers_probe`, the caller replaces the probe's input by a
/// stream. `open_socket_count` sockets are still writing the scan, during which the live schedule then runs.
Result<ReconstructionJob> make_reconstruction_job(Client& client, const StoredScan& scan,
                                                  const ScanDescription& description,
                                                  const ReconstructionOptions& options,
                                                  bool defers_probe = false, uint32_t open_socket_count = 0);

}  // namespace lockstep::ptycho
