#include <future>
#include <zmq_addon.hpp>

#include "ptycho/pipeline/idle_heartbeat.h"
#include "ptycho/pipeline/message_socket.h"
#include "ptycho/pipeline/series_table.h"
#include "ptycho/pipeline/services.h"
#include "ptycho/stages/frame_cropper.h"

namespace lockstep::ptycho {
namespace {

constexpr std::chrono::milliseconds kReceiveTimeout{20};
/// The receiver reads the pipeline's state often only while that can shorten the end of a scan.
constexpr Duration kUpdateInterval = std::chrono::milliseconds(200);
constexpr Duration kDrainUpdateInterval = std::chrono::milliseconds(25);

class SocketReader {
 public:
  SocketReader(const PipelineOptions& options, uint32_t receiver_index, SeriesTable& table, bool is_restart)
      : options_(options),
        address_(options.detector_addresses[receiver_index / options.receiver.receivers_per_socket]),
        table_(table),
        clock_(is_restart ? 0 : get_unix_time()) {}

  /// Returns after request_stop, or with an error.
  Status read_messages() {
    return call_zmq("cannot receive from " + address_, [&]() -> Status {
      zmq::context_t context;
      zmq::socket_t socket = create_socket(context);
      std::optional<IdleHeartbeat> heartbeat;
      if (options_.receiver.socket_type == DetectorSocketType::kPush)
        heartbeat.emplace(context, socket, is_idle_);
      socket.connect(address_);
      while (!is_stop_requested_) LOCKSTEP_RETURN_IF_ERROR(read_message(socket));
      return read_queued_messages(socket);
    });
  }

  void request_stop() { is_stop_requested_ = true; }
  uint64_t get_message_count() const { return message_count_; }

 private:
  zmq::socket_t create_socket(zmq::context_t& context) const {
    const bool subscribes = options_.receiver.socket_type == DetectorSocketType::kPublish;
    zmq::socket_t socket(context, subscribes ? zmq::socket_type::sub : zmq::socket_type::pull);
    if (subscribes) socket.set(zmq::sockopt::subscribe, "");
    socket.set(zmq::sockopt::rcvhwm, static_cast<int>(options_.receiver.queue_frame_count));
    socket.set(zmq::sockopt::rcvtimeo, static_cast<int>(kReceiveTimeout.count()));
    socket.set(zmq::sockopt::maxmsgsize, kMaximumDetectorMessageSizeBytes);
    socket.set(zmq::sockopt::linger, 0);
    // Unanswered keepalive probes or pings reveal a detector that has lost power.
    socket.set(zmq::sockopt::tcp_maxrt, 50'000);
    socket.set(zmq::sockopt::tcp_keepalive, 1);
    socket.set(zmq::sockopt::tcp_keepalive_idle, 5);
    socket.set(zmq::sockopt::tcp_keepalive_intvl, 5);
    return socket;
  }

  /// The detector does not repeat the messages that the socket has already accepted.
  Status read_queued_messages(zmq::socket_t& socket) {
    for (uint32_t count = 0; count < options_.receiver.queue_frame_count; ++count) {
      if ((socket.get(zmq::sockopt::events) & ZMQ_POLLIN) == 0) break;
      LOCKSTEP_RETURN_IF_ERROR(read_message(socket));
    }
    return {};
  }

  Status read_message(zmq::socket_t& socket) {
    const TimePoint start_time = Clock::now();
    std::vector<zmq::message_t> parts;
    try {
      std::ignore = zmq::recv_multipart(socket, std::back_inserter(parts));
    } catch (const zmq::error_t& error) {
      if (error.num() != EINTR) throw;
    }
    is_idle_ = parts.empty() && !table_.has_open_series();
    if (parts.empty()) {
      clock_.record_timeout(get_unix_time());
    } else {
      clock_.record_message(get_unix_time());
      ++message_count_;
      const Status status = handle_message(parts);
      if (status.code() != ErrorCode::kInvalidArgument) LOCKSTEP_RETURN_IF_ERROR(status);
      if (!status.ok()) table_.handle_malformed_message(status.with_context(address_));
    }
    // Time during which this process was paused or blocked says nothing about the detector.
    table_.handle_elapsed_time(std::min<Duration>(Clock::now() - start_time, kReceiveTimeout));
    return {};
  }

  Status handle_message(const std::vector<zmq::message_t>& parts) {
    std::vector<ByteSpan> spans;
    spans.reserve(parts.size());
    for (const zmq::message_t& part : parts) spans.emplace_back(part.data<std::byte>(), part.size());
    LOCKSTEP_ASSIGN_OR_RETURN(DetectorMessage message, parse_detector_message(spans));
    if (message.kind == DetectorMessageKind::kStart) {
      message.metadata.series = message.series;
      return table_.handle_start(message.series, message.metadata);
    }
    if (message.kind == DetectorMessageKind::kEnd) return table_.handle_end(message.series);
    StoredFrame stored{message.frame_index, message.frame};
    if (options_.receiver.retains_only_crop) {
      LOCKSTEP_ASSIGN_OR_RETURN(stored,
                                cropper_.crop_frame(stored, options_.reconstruction.parameters.geometry));
    }
    encode_stored_frame(stored, record_);
    return table_.handle_frame(message.series, {message.frame_index, record_}, clock_);
  }

  const PipelineOptions& options_;
  const std::string address_;
  SeriesTable& table_;
  ArrivalClock clock_;
  FrameCropper cropper_;
  std::string record_;
  std::atomic<bool> is_stop_requested_ = false;
  std::atomic<bool> is_idle_ = false;
  std::atomic<uint64_t> message_count_ = 0;
};

/// Returns false if `reading` has ended.
bool wait_for_next_update(SeriesTable& table, const std::future<Status>& reading) {
  const TimePoint deadline = Clock::now() + kUpdateInterval;
  do {
    if (reading.wait_for(kDrainUpdateInterval) == std::future_status::ready) return false;
  } while (Clock::now() < deadline && !table.needs_update());
  return true;
}

/// Returns when `reading` has ended and the last report is published.
Status publish_reports(Task& task, const PipelineStore& store, SeriesTable& table, SocketReader& reader,
                       std::future<Status>& reading) {
  const auto publish_report = [&]() -> Result<bool> {
    LOCKSTEP_ASSIGN_OR_RETURN(const PipelineState state, store.read_state());
    if (state.is_stopping) {
      reader.request_stop();
      reading.wait();
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const ReceiverReport report, table.update_series(state));
    const auto published = state.receivers.find(task.task_index());
    if (published == state.receivers.end() || published->second != report) {
      LOCKSTEP_RETURN_IF_ERROR(store.set_receiver_report(task.task_index(), report));
    }
    task.report_progress({.completed_count = reader.get_message_count()});
    return report.has_stopped;
  };
  while (true) {
    const Result<bool> has_stopped = publish_report();
    // Frames are still stored while no coordinator answers.
    if (has_stopped.ok() ? *has_stopped : has_stopped.status().code() != ErrorCode::kDeadlineExceeded) {
      return has_stopped.status();
    }
    if (!wait_for_next_update(table, reading)) {
      return has_stopped.ok() ? reading.get() : has_stopped.status();
    }
  }
}

}  // namespace

Status run_receiver(Task& task) {
  retain_message_memory();
  LOCKSTEP_ASSIGN_OR_RETURN(const PipelineOptions options, decode_pipeline_options(task.parameters()));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect());
  const PipelineStore store(*client, options.name);
  LOCKSTEP_ASSIGN_OR_RETURN(PipelineState state, store.read_state());
  const bool is_restart = state.receivers.contains(task.task_index());
  ReceiverReport& report = state.receivers[task.task_index()];
  if (is_restart) ++report.restart_count;
  // The report is stored before the socket connects, so every failure that can lose a message is counted.
  LOCKSTEP_RETURN_IF_ERROR(store.set_receiver_report(task.task_index(), report));
  SeriesTable table(*client, options, task.task_index(), report);
  SocketReader reader(options, task.task_index(), table, is_restart);
  std::future<Status> reading = std::async(std::launch::async, [&] { return reader.read_messages(); });
  Status status = publish_reports(task, store, table, reader, reading);
  reader.request_stop();
  return status;
}

}  // namespace lockstep::ptycho
