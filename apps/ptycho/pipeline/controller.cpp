#include <algorithm>
#include <future>
#include <thread>

#include "ptycho/job/job_monitor.h"
#include "ptycho/pipeline/scan_processor.h"
#include "ptycho/pipeline/services.h"
#include "ptycho/positions/position_source.h"
#include "ptycho/stages/filter_stage.h"

namespace lockstep::ptycho {
namespace {

constexpr Duration kPositionReadTimeout = std::chrono::milliseconds(50);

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
    if (is_position_url(context_.options.positions)) LOCKSTEP_RETURN_IF_ERROR(start_position_thread());
    context_.state = std::make_shared<const PipelineState>();
    LOCKSTEP_ASSIGN_OR_RETURN(const auto scans, list_scans(context_.client, context_.options.name));
    if (context_.options.reuses_probe) LOCKSTEP_RETURN_IF_ERROR(restore_latest_probe(scans));
    for (const ScanStatus& scan : scans) {
      if (!scan.is_finished) start_scan(scan.name);
    }
    return wait_until([this] { return update_scans(); });
  }

 private:
  Status start_position_thread() {
    LOCKSTEP_ASSIGN_OR_RETURN(
        auto source, PositionSource::connect(context_.options.positions, context_.options.position_stream));
    is_ready_ = false;
    position_thread_ = std::jthread([this, source = std::move(source)](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        const Result<std::vector<PositionEvent>> events = source->read_events(kPositionReadTimeout);
        is_ready_ = source->is_connected();
        if (!events.ok()) {
          fmt::print(stderr, "{}\n", events.status().message());
          continue;
        }
        for (const PositionEvent& event : *events) {
          if (!event.end_status.ok()) fmt::print(stderr, "{}\n", event.end_status.message());
          context_.acquisitions.add_event(event, get_unix_time());
        }
      }
    });
    return {};
  }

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

  void start_scan(const std::string& name) {
    if (scans_.contains(name)) return;
    scans_[name] = std::async(std::launch::async, [this, name] { return process_scan(context_, name); });
  }

  /// Returns whether the pipeline has stopped.
  Result<bool> update_scans() {
    LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, store_.read_state());
    context_.state = std::make_shared<const PipelineState>(state);
    if (is_ready_ && !state.is_controller_ready) LOCKSTEP_RETURN_IF_ERROR(store_.set_controller_ready());
    const std::set<std::string> open_names = state.list_open_scans();
    for (const std::string& name : open_names) start_scan(name);
    for (auto entry = scans_.begin(); entry != scans_.end();) {
      const bool has_ended = entry->second.wait_for(Duration()) == std::future_status::ready;
      if (has_ended) LOCKSTEP_RETURN_IF_ERROR(entry->second.get().with_context(entry->first));
      entry = has_ended && !open_names.contains(entry->first) ? scans_.erase(entry) : std::next(entry);
    }
    const auto has_stopped = [](const auto& entry) { return entry.second.has_stopped; };
    return state.is_stopping && scans_.empty() && std::ranges::all_of(state.receivers, has_stopped);
  }

  ControllerContext context_;
  const PipelineStore store_;
  std::atomic<bool> is_ready_ = true;
  std::jthread position_thread_;
  std::map<std::string, std::shared_future<Status>> scans_;
};

}  // namespace

Status run_controller(Task& task) {
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineOptions options, decode_pipeline_options(task.parameters()));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  Controller controller(*client, options);
  const Status status = controller.run_until_stopped();
  if (status.ok()) return {};
  // The threads of other scans may wait indefinitely. The instance that replaces this one resumes their work.
  fmt::print(stderr, "{}\n", status.message());
  std::_Exit(EXIT_FAILURE);
}

}  // namespace lockstep::ptycho
