#include "ptycho/pipeline/drain_monitor.h"

namespace lockstep::ptycho {
namespace {

constexpr int kImprobableStallTimeoutDivisor = 10;

}  // namespace

Result<bool> DrainMonitor::check_drained(const PipelineState& state) {
  const SeriesReport report = state.combine_reports(scan_.get_name(), 0, options_.get_receiver_count());
  if (!report.is_drained) return false;
  SocketTails tails = state.list_tails(scan_.get_name(), options_.receiver.receivers_per_socket);
  if (!has_overdue_connection(tails)) {
    stall_.reset();
    return true;
  }
  if (state.is_stopping) return true;
  if (!report.has_stored_indices) return false;
  if (tails != examined_tails_) {
    LOCKSTEP_ASSIGN_OR_RETURN(const ScanDescription description, scan_.read_description());
    stall_ = find_suspected_stall(tails, description);
    examined_tails_ = std::move(tails);
    examination_time_ = Clock::now();
  }
  if (!stall_) return true;
  const int divisor = stall_->is_probable ? 1 : kImprobableStallTimeoutDivisor;
  return Clock::now() - examination_time_ > options_.receiver.stall_timeout / divisor;
}

std::string DrainMonitor::describe_stall() const {
  if (!stall_) return {};
  return fmt::format(
      "a connection to {} was silent for longer than the others; missing frames from index {} on may have "
      "been sent on it (see --stall-timeout)",
      options_.detector_addresses[stall_->socket_index], stall_->frame_index);
}

}  // namespace lockstep::ptycho
