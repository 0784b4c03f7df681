#include "ptycho/job/reconstruction_job.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "ptycho/formats/files/mask_file.h"
#include "ptycho/formats/files/probe_file.h"
#include "ptycho/formats/input_error.h"
#include "ptycho/job/rank_range.h"
#include "ptycho/records/input_records.h"
#include "ptycho/records/scan_plan.h"
#include "ptycho/stages/beam_stages.h"
#include "ptycho/stages/filter_stage.h"
#include "ptycho/stages/position_checks.h"

namespace lockstep::ptycho {
namespace {

/// Filtering a frame costs about as much as two of its 300 updates.
constexpr uint32_t kRanksPerFilterSlot = 64;

uint32_t count_filter_slots(uint32_t rank_count) { return 1 + rank_count / kRanksPerFilterSlot; }

struct JobPlan : FilterPlan {
  std::vector<Position> positions;
};

Result<JobPlan> make_job_plan(const ScanDescription& description, const ReconstructionOptions& options,
                              uint32_t rank_count) {
  JobPlan plan{{.metadata = description.metadata, .options = options.parameters.filter}};
  if (!options.mask_path.empty()) LOCKSTEP_RETURN_IF_ERROR(apply_mask_file(options.mask_path, plan.metadata));
  LOCKSTEP_ASSIGN_OR_RETURN(plan.geometry, make_scan_geometry(plan.metadata, options.parameters.geometry));
  // Reports an invalid filter option before a task does.
  LOCKSTEP_RETURN_IF_ERROR(FrameFilter::create(plan.metadata, plan.geometry, plan.options).status());
  plan.positions = convert_to_positions(plan.geometry, description.translations);
  plan.position_count = plan.positions.size();
  std::vector<Position> known_positions = plan.positions;
  std::erase_if(known_positions, [](Position position) { return std::isnan(position.row); });
  LOCKSTEP_RETURN_IF_ERROR(check_positions(known_positions, plan.geometry));
  plan.partitions_by_index =
      options.parameters.solver.window.schedule == ScheduleKind::kLive && !known_positions.empty();
  plan.grid = make_tile_grid(known_positions, rank_count);
  return plan;
}

Result<std::optional<Probe>> select_initial_probe(const std::filesystem::path& probe_path,
                                                  FrameShape frame_shape) {
  if (probe_path.empty()) return std::nullopt;
  LOCKSTEP_ASSIGN_OR_RETURN(Probe probe, read_probe_file(probe_path));
  if (probe.shape == frame_shape) return probe;
  return make_input_error("the probe in {} is {} x {}, but a cropped frame is {} x {}; see --crop",
                          probe_path.native(), probe.shape.height, probe.shape.width, frame_shape.height,
                          frame_shape.width);
}

bool needs_beam_search(const FilterPlan& plan, const ReconstructionOptions& options) {
  return !options.parameters.geometry.beam_center &&
         (!plan.metadata.beam_center || plan.metadata.is_beam_center_inferred);
}

/// Returns the stage whose output is the beam centre. It ends after the scan, which therefore delays the
/// filter.
StageIndex add_beam_stages(Job& job, const StoredScan& scan, const Program& program) {
  const StageIndex profiles = job.add_stage({.program = program,
                                             .function = kMeasureBeamFunctionName,
                                             .inputs = {{StreamSource{scan.get_name()}}},
                                             .output_partition_count = 1});
  return job.add_stage({.program = program, .function = kLocateBeamFunctionName, .inputs = {{profiles}}});
}

/// Returns the filter stage. With late positions, the stage that reads them follows it.
Result<StageIndex> add_filter_stages(Job& job, const StoredScan& scan, const JobPlan& plan,
                                     const ReconstructionOptions& options, Program program) {
  program.files[kFilterPlanFileName] = encode_filter_plan(plan);
  program.files[kPositionFileName] = to_string_view(std::as_bytes(std::span(plan.positions)));
  std::vector<Input> inputs{{StreamSource{scan.get_name()}}};
  if (needs_beam_search(plan, options))
    inputs.push_back({.source = add_beam_stages(job, scan, program), .is_broadcast = true});
  LOCKSTEP_ASSIGN_OR_RETURN(
      Stage filter_stage,
      apply_user_filter(options.user_code, {.program = program,
                                            .function = kFilterFunctionName,
                                            .inputs = std::move(inputs),
                                            .output_partition_count = plan.get_partition_count()}));
  const StageIndex filter = job.add_stage(std::move(filter_stage));
  if (!plan.positions.empty()) return filter;
  job.add_stage({.program = program,
                 .function = kPositionsFunctionName,
                 .inputs = {{.source = StreamSource{scan.get_description_name()}, .is_broadcast = true}},
                 .process_count = 1});
  return filter;
}

Settings complete_settings(Settings settings, const FilterPlan& plan, uint32_t rank_count) {
  const auto add_default = [&](const char* key, std::optional<double> value) {
    if (value) settings.try_emplace(key, fmt::to_string(*value));
  };
  const ScanMetadata& metadata = plan.metadata;
  add_default("ranks", rank_count);
  add_default("energy", kPhotonEnergyTimesWavelength / plan.geometry.wavelength);
  add_default("distance", metadata.detector_distance);
  add_default("saturation_value", metadata.saturation_value);
  if (metadata.pixel_height == metadata.pixel_width) add_default("pixel_size", metadata.pixel_width);
  return settings;
}

}  // namespace

Status check_rank_count(Client& client, const ReconstructionOptions& options, bool is_open) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client.get_cluster());
  const uint32_t slot_count = count_live_slots(cluster, options.labels);
  if (slot_count == 0 && !options.labels.empty())
    return make_input_error("no live worker with slots has the labels '{}'", fmt::join(options.labels, ","));
  const ReconstructionParameters& parameters = options.parameters;
  const uint32_t required_count = parameters.minimum_rank_count > 0
                                      ? std::min(parameters.minimum_rank_count, parameters.rank_count)
                                      : parameters.rank_count;
  const uint32_t fitting_count = count_fitting_ranks(cluster, options.labels, parameters.rank_resources);
  if (parameters.rank_resources != RankResources() && fitting_count < std::max(required_count, 1u)) {
    return make_input_error(
        "a gang of {} ranks with {} each exceeds the {} such ranks that fit on the usable workers",
        std::max(required_count, 1u), to_string(parameters.rank_resources), fitting_count);
  }
  if (const uint32_t filter_count = count_filter_slots(parameters.rank_count);
      is_open && parameters.solver.window.schedule == ScheduleKind::kLive &&
      required_count + filter_count > slot_count) {
    return make_input_error(
        "a gang of {} ranks and the {} filter slots of the live schedule exceed the {} slots of the usable "
        "workers",
        required_count, filter_count, slot_count);
  }
  if (required_count <= slot_count) return {};
  return make_input_error("a gang of {} ranks exceeds the {} slots of the usable workers", required_count,
                          slot_count);
}

Status check_position_count(const ScanDescription& description) {
  const uint64_t frame_count = description.metadata.frame_count;
  if (frame_count == 0 || frame_count == description.translations.size()) return {};
  return make_input_error("the scan has {} frames, but there are {} positions", frame_count,
                          description.translations.size());
}

Result<ReconstructionJob> make_reconstruction_job(Client& client, const StoredScan& scan,
                                                  const ScanDescription& description,
                                                  const ReconstructionOptions& options, bool defers_probe,
                                                  uint32_t open_socket_count) {
  RankRange ranks{.maximum = options.parameters.rank_count};
  if (ranks.maximum == 0) {
    LOCKSTEP_ASSIGN_OR_RETURN(const ClusterInfo cluster, client.get_cluster());
    ranks = select_rank_range(cluster, options.labels, options.parameters.rank_resources,
                              description.get_frame_count());
  }
  const uint32_t rank_count = ranks.maximum;
  LOCKSTEP_ASSIGN_OR_RETURN(const JobPlan plan, make_job_plan(description, options, rank_count));
  const ScanGeometry& geometry = plan.geometry;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<Probe> probe,
                            select_initial_probe(options.probe_path, geometry.frame_shape));
  SolverParameters parameters = options.parameters.solver;
  parameters.axis_convention = make_axis_convention(geometry, options.parameters.geometry);
  parameters.screening.rejects_blank_frames = !plan.options.minimum_count;
  parameters.screening.maximum_saturated_fraction = plan.options.maximum_saturated_fraction;
  if (const std::optional<double> defocus = options.parameters.defocus) {
    parameters.normalized_defocus =
        normalize_defocus(*defocus, geometry.wavelength, geometry.object_pixel_width);
  }
  const bool is_live = plan.partitions_by_index;
  if (is_live && !needs_beam_search(plan, options)) parameters.window.open_socket_count = open_socket_count;
  LOCKSTEP_RETURN_IF_ERROR(validate_solver_parameters(parameters));
  if (parameters.window.schedule == ScheduleKind::kLive && options.user_code.has_solver())
    return make_input_error("--schedule live needs Lockstep's own solver");

  const Program program{.executable = options.solver_program};
  Job job{.name = make_reconstruction_job_name(scan.get_name()),
          .priority = options.parameters.priority,
          .required_labels = options.labels};
  LOCKSTEP_ASSIGN_OR_RETURN(const StageIndex tiles, add_filter_stages(job, scan, plan, options, program));
  UploadedDataset probe_records;
  probe_records.partitions.resize(1);
  if (probe) probe_records.partitions[0].push_back(encode_probe_record(*probe));
  const ScanPlan scan_plan{geometry.frame_shape, plan.grid, defers_probe, plan.positions,
                           plan.positions.empty()};
  std::vector<Input> inputs{
      {.source = tiles, .is_batched = !is_live || parameters.window.open_socket_count > 0},
      {.source = std::move(probe_records), .is_broadcast = true},
      {.source = UploadedDataset{{{encode_scan_plan(scan_plan)}}}, .is_broadcast = true}};
  if (scan_plan.has_late_positions)
    inputs.push_back({.source = StageIndex{tiles.value + 1}, .is_broadcast = true, .is_batched = true});
  job.add_stage({.kind = StageKind::kGang,
                 .program = program,
                 .function = kSolverFunctionName,
                 .parameters = encode_solver_parameters(parameters),
                 .inputs = std::move(inputs),
                 .process_count = rank_count,
                 .is_output = true,
                 .reserves_slots = true,
                 .minimum_rank_count = std::min(options.parameters.minimum_rank_count, rank_count),
                 .replaces_stragglers = parameters.checkpoint_interval > 0,
                 .rank_resources = options.parameters.rank_resources,
                 .defers_slots = !is_live,
                 .producer_slot_count = count_filter_slots(rank_count)});
  Stage& solver = job.stages.back();
  if (ranks.minimum > 0) {
    solver.minimum_initial_rank_count =
        solver.minimum_rank_count > 0 ? solver.minimum_rank_count : ranks.minimum;
    // A user's solver may save rank_state, which needs a constant rank count.
    if (!options.user_code.has_solver()) solver.minimum_rank_count = solver.minimum_initial_rank_count;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      solver, apply_user_solver(options.user_code, plan.metadata, options.parameters.geometry, geometry,
                                std::move(solver)));
  return ReconstructionJob{std::move(job), geometry, probe,
                           complete_settings(options.settings, plan, rank_count)};
}

}  // namespace lockstep::ptycho
