#include "worker/server/output_forwarder.h"

#include "worker/core/worker_machine.h"
#include "worker/server/coordinator_link.h"

namespace lockstep {
namespace {

constexpr size_t kCongestionSizeBytes = size_t{1} << 20;
/// The last output of exiting processes is read despite congestion. Beyond this size it is dropped.
constexpr size_t kMaximumRetainedSizeBytes = size_t{16} << 20;

}  // namespace

void OutputForwarder::forward_output(proto::ProcessOutput output) {
  const bool has_logs = !output.logs().empty();
  if ((output.has_preview() || output.has_span_batch()) && is_congested()) return;
  proto::WorkerEvent event;
  *event.mutable_process_output() = std::move(output);
  if (machine_.is_registered()) {
    machine_.send_event(std::move(event));
  } else if (has_logs && retained_size_bytes_ < kMaximumRetainedSizeBytes) {
    retained_size_bytes_ += event.ByteSizeLong();
    retained_logs_.push_back(std::move(event));
  }
}

void OutputForwarder::send_retained_logs() {
  for (proto::WorkerEvent& event : std::exchange(retained_logs_, {})) machine_.send_event(std::move(event));
  retained_size_bytes_ = 0;
}

bool OutputForwarder::is_congested() const {
  return retained_size_bytes_ + link_.get_queued_size_bytes() >= kCongestionSizeBytes;
}

}  // namespace lockstep
