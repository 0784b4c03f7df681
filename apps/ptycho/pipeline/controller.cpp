#include <algorithm>
#include <future>
#include <random>

#include "ptycho/job/job_monitor.h"
#include "ptycho/pipeline/scan_processor.h"
#include "ptycho/pipeline/services.h"
#include "ptycho/positions/position_source.h"
#include "ptycho/stages/filter_stage.h"

namespace lockstep::ptycho {
namespace {

/// A relative path names a file that was uploaded with the job.
PipelineOptions resolve_paths(PipelineOptions options) {
  ReconstructionOptions& reconstruction = options.reconstruction;
  for (auto* path : {&reconstruction.probe_path, &reconstruction.mask_path, &reconstruction.solver_program}) {
    if (!path->empty()) *path = get_program_file_path(*path);
  }
  if (!options.positions.empty() && !is_position_url(options.positions)) {
    options.positions = get_program_file_path(options.positions);
  }
  return options;
}

/// Runs process_scan in one thread for each scan.
class Controller {
 public:
  Controller(Client& client, const PipelineOptions& options)
      : context_{client, resolve_paths(options)}, store_(client, options.name) {}

  Status run_until_stopped() {
    LOCKSTEP_RETURN_IF_ERROR(store_.set_controller_id(controller_id_));
    LOCKSTEP_ASSIGN_OR_RETURN(const auto scans, list_scans(context_.client, context_.options.name));
    if (is_position_url(context_.options.positions)) {
      LOCKSTEP_RETURN_IF_ERROR(
          context_.live_positions.emplace(context_.client, context_.options).start_recording(scans));
    }
    context_.state = std::make_shared<const PipelineState>();
    if (context_.options.reuses_probe) LOCKSTEP_RETURN_IF_ERROR(restore_latest_probe(scans));
    context_.has_started_scan = std::ranges::any_of(scans, &ScanStatus::is_selected);
    start_unfinished_scans(scans);
    LOCKSTEP_RETURN_IF_ERROR(wait_until([this] { return update_scans(); }));
    if (context_.live_positions) context_.live_positions->stop_recording();
    return {};
  }

  bool has_scans() const { return !scans_.empty(); }

 private:
  Status restore_latest_probe(const std::vector<ScanStatus>& scans) {
    for (auto scan = scans.rbegin(); scan != scans.rend(); ++scan) {
      const auto reader =
          context_.client.open_dataset(StoredScan(context_.client, scan->name).get_result_name());
      if (!reader.ok()) continue;
      LOCKSTEP_ASSIGN_OR_RETURN(const SolverResult result, read_solver_result(**reader, 0));
      context_.latest_probe = std::make_shared<const Probe>(result.probe);
      break;
    }
    return {};
  }

  /// The scan enters the solver queue before the thread of a later scan starts.
  void start_scan(const ScanStatus& scan) {
    if (scans_.contains(scan.name)) return;
    auto entry =
        std::make_unique<SolverQueue::Entry>(context_.solver_queue, scan.creation_time, scan.is_sealed);
    scans_[scan.name] =
        std::async(std::launch::async, process_scan, std::ref(context_), scan.name, std::move(entry));
  }

  Status start_reported_scans(const std::set<std::string>& names) {
    if (std::ranges::all_of(names, [&](const std::string& name) { return scans_.contains(name); })) return {};
    LOCKSTEP_ASSIGN_OR_RETURN(const auto scans, list_scans(context_.client, context_.options.name));
    for (const ScanStatus& scan : scans) {
      if (!scan.is_finished || names.contains(scan.name)) start_scan(scan);
    }
    return {};
  }

  void start_unfinished_scans(const std::vector<ScanStatus>& scans) {
    for (const ScanStatus& scan : scans) {
      if (!scan.is_finished) start_scan(scan);
    }
  }

  /// Returns whether the pipeline has stopped.
  Result<bool> update_scans() {
    LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, store_.read_state());
    // A paused worker cannot kill the controller that the coordinator has replaced.
    if (state.controller_id != controller_id_)
      return Status(ErrorCode::kAborted, "another controller has started");
    context_.state = std::make_shared<const PipelineState>(state);
    const bool is_ready = !context_.live_positions || context_.live_positions->is_connected();
    if (is_ready && !state.is_controller_ready) LOCKSTEP_RETURN_IF_ERROR(store_.set_controller_ready());
    const std::set<std::string> open_names = state.list_open_scans();
    LOCKSTEP_RETURN_IF_ERROR(start_reported_scans(open_names));
    const auto has_stopped = [](const auto& entry) { return entry.second.has_stopped; };
    const bool have_receivers_stopped =
        state.is_stopping && std::ranges::all_of(state.receivers, has_stopped);
    // A failed receiver may have created a scan that no report names.
    const std::pair receiver_state(state.count_receiver_restarts(), have_receivers_stopped);
    if (std::exchange(listed_receiver_state_, receiver_state) != receiver_state) {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto scans, list_scans(context_.client, context_.options.name));
      start_unfinished_scans(scans);
    }
    // The last report of a stopped receiver can name a scan forever, so `scans_` need not become empty.
    bool have_all_ended = true;
    for (auto entry = scans_.begin(); entry != scans_.end();) {
      const bool has_ended = entry->second.wait_for(Duration()) == std::future_status::ready;
      if (has_ended) LOCKSTEP_RETURN_IF_ERROR(entry->second.get().with_context(entry->first));
      have_all_ended &= has_ended;
      entry = has_ended && !open_names.contains(entry->first) ? scans_.erase(entry) : std::next(entry);
    }
    return have_receivers_stopped && have_all_ended;
  }

  ControllerContext context_;
  const PipelineStore store_;
  const uint64_t controller_id_ = std::random_device()();
  std::map<std::string, std::shared_future<Status>> scans_;
  /// The restart count, and whether all receivers had stopped, when the scans were last listed.
  std::pair<uint32_t, bool> listed_receiver_state_;
};

}  // namespace

Status run_controller(Task& task) {
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineOptions options, decode_pipeline_options(task.parameters()));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  Controller controller(*client, options);
  const Status status = controller.run_until_stopped();
  if (status.ok() || (!controller.has_scans() && status.code() != ErrorCode::kAborted)) return status;
  // The threads of other scans may wait indefinitely. The instance that replaces this one resumes their work.
  fmt::print(stderr, "{}\n", status.message());
  std::_Exit(EXIT_FAILURE);
}

}  // namespace lockstep::ptycho
