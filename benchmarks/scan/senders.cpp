#include "scan/senders.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <random>

#include "ptycho/job/job_monitor.h"
#include "ptycho/pipeline/message_socket.h"
#include "ptycho/records/serialization.h"

namespace lockstep::ptycho {
namespace {

constexpr uint32_t kFirstPort = 9900;
constexpr Duration kReplyTimeout = std::chrono::minutes(20);
constexpr int kLingerMilliseconds = 0;

/// The part of a Workload that a sender needs, and when to send it.
struct Trigger {
  std::vector<SimulationOptions> simulations;
  std::vector<ScheduledScan> scans;
  double frames_per_second = 0;
  bool compresses_frames = false;
  DetectorSocketType socket_type = DetectorSocketType::kPush;
  uint32_t receiver_count = 0;
  double start_time = 0;  ///< 0 only generates the frames and waits for the receivers.
};

Trigger make_trigger(const Workload& workload, uint32_t receiver_count = 0, double start_time = 0) {
  return {workload.simulations,
          workload.scans,
          workload.frames_per_second,
          workload.compresses_frames,
          workload.socket_type,
          receiver_count,
          start_time};
}

std::string encode_trigger(const Trigger& trigger) {
  std::string message;
  FieldWriter writer(message);
  writer.write_array(trigger.simulations);
  writer.write_array(trigger.scans);
  writer.write_values(trigger.frames_per_second, trigger.compresses_frames, trigger.socket_type,
                      trigger.receiver_count, trigger.start_time);
  return message;
}

Result<Trigger> decode_trigger(const zmq::message_t& message) {
  Trigger trigger;
  FieldReader reader(to_bytes(message.to_string_view()));
  reader.read_array(trigger.simulations);
  reader.read_array(trigger.scans);
  reader.read_values(trigger.frames_per_second, trigger.compresses_frames, trigger.socket_type,
                     trigger.receiver_count, trigger.start_time);
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("trigger"));
  return trigger;
}

std::string get_trigger_address(std::string_view host, uint32_t sender_index) {
  return fmt::format("tcp://{}:{}", host, kFirstPort + 2 * sender_index + 1);
}

Result<zmq::message_t> receive_message(zmq::socket_t& socket, TimePoint deadline = TimePoint::max()) {
  zmq::message_t message;
  LOCKSTEP_RETURN_IF_ERROR(wait_until([&]() -> Result<bool> {
    if (Clock::now() < deadline) return socket.recv(message, zmq::recv_flags::dontwait).has_value();
    return make_error(ErrorCode::kDeadlineExceeded, "the sender at {} does not reply",
                      socket.get(zmq::sockopt::last_endpoint));
  }));
  return message;
}

class Sender {
 public:
  Sender(std::string_view host, uint32_t sender_index, uint32_t sender_count)
      : address_(get_sender_address(host, sender_index)),
        sender_index_(sender_index),
        sender_count_(sender_count) {}

  /// Replaces a PUB socket in any case, because it still counts the subscribers on destroyed machines.
  Status bind_socket(DetectorSocketType type) {
    if (std::exchange(socket_type_, type) == type && type == DetectorSocketType::kPush) return {};
    detector_.reset();
    LOCKSTEP_ASSIGN_OR_RETURN(detector_, DetectorSocket::bind(address_, type));
    return {};
  }

  /// Keeps the frames of the previous trigger that `trigger` uses too, and frees the others.
  Status generate_frames(const Trigger& trigger) {
    if (std::exchange(compresses_frames_, trigger.compresses_frames) != trigger.compresses_frames)
      generated_.clear();
    generated_.resize(trigger.simulations.size());
    for (size_t index = 0; index < generated_.size(); ++index) {
      GeneratedScan& scan = generated_[index];
      if (scan.simulation == trigger.simulations[index]) continue;
      LOCKSTEP_ASSIGN_OR_RETURN(const auto simulator, ScanSimulator::create(trigger.simulations[index]));
      scan = {simulator->get_options(), make_simulated_series(*simulator, sender_index_, sender_count_)};
      scan.checksum = pregenerate_frames(*simulator, scan.series, compresses_frames_);
    }
    return {};
  }

  Status serve_trigger(zmq::socket_t& trigger_socket) {
    LOCKSTEP_ASSIGN_OR_RETURN(const zmq::message_t request, receive_message(trigger_socket));
    LOCKSTEP_ASSIGN_OR_RETURN(const Trigger trigger, decode_trigger(request));
    if (trigger.start_time == 0) LOCKSTEP_RETURN_IF_ERROR(bind_socket(trigger.socket_type));
    LOCKSTEP_RETURN_IF_ERROR(generate_frames(trigger));
    LOCKSTEP_RETURN_IF_ERROR(detector_->wait_for_receivers(trigger.receiver_count));
    std::vector<SentScan> sent_scans;
    for (size_t index = 0; trigger.start_time > 0 && index < trigger.scans.size(); ++index) {
      const GeneratedScan& scan = generated_.at(trigger.scans[index].simulation_index);
      const SendOptions options{.compresses_frames = trigger.compresses_frames,
                                .frames_per_second = trigger.frames_per_second,
                                .start_time = trigger.start_time + trigger.scans[index].start_seconds};
      LOCKSTEP_ASSIGN_OR_RETURN(const SendReport report,
                                detector_->send_series({index + 1}, scan.series, options));
      sent_scans.push_back({report, scan.checksum});
    }
    std::string reply;
    FieldWriter(reply).write_array(sent_scans);
    trigger_socket.send(zmq::buffer(reply));
    return {};
  }

 private:
  struct GeneratedScan {
    std::optional<SimulationOptions> simulation;
    DetectorSeries series;
    uint64_t checksum = 0;
  };

  std::string address_;
  uint32_t sender_index_;
  uint32_t sender_count_;
  bool compresses_frames_ = false;
  std::vector<GeneratedScan> generated_;
  std::optional<DetectorSocketType> socket_type_;
  std::unique_ptr<DetectorSocket> detector_;
};

Status accumulate_reply(const zmq::message_t& reply, std::vector<SentScan>& totals) {
  std::vector<SentScan> scans;
  FieldReader reader(to_bytes(reply.to_string_view()));
  reader.read_array(scans);
  totals.resize(scans.size());
  for (size_t index = 0; index < scans.size(); ++index) {
    const SendReport& report = scans[index].report;
    SendReport& total = totals[index].report;
    total.sent_frame_count += report.sent_frame_count;
    total.dropped_frame_count += report.dropped_frame_count;
    total.maximum_lag_seconds = std::max(total.maximum_lag_seconds, report.maximum_lag_seconds);
    total.end_time = std::max(total.end_time, report.end_time);
    totals[index].checksum += scans[index].checksum;
  }
  return reader.get_status("sender's reply");
}

Result<std::vector<SentScan>> send_trigger(const std::vector<std::string>& hosts, const Trigger& trigger) {
  return call_zmq("cannot trigger the senders", [&]() -> Result<std::vector<SentScan>> {
    zmq::context_t context;
    std::vector<zmq::socket_t> sockets;
    for (uint32_t index = 0; index < hosts.size(); ++index) {
      zmq::socket_t& socket = sockets.emplace_back(context, zmq::socket_type::req);
      socket.set(zmq::sockopt::linger, kLingerMilliseconds);
      socket.connect(get_trigger_address(hosts[index], index));
      socket.send(zmq::message_t(encode_trigger(trigger)), zmq::send_flags::none);
    }
    std::vector<SentScan> totals;
    const double end_time = trigger.start_time + trigger.scans.back().end_seconds;
    const TimePoint deadline =
        Clock::now() + from_seconds(std::max(0.0, end_time - get_unix_time())) + kReplyTimeout;
    for (zmq::socket_t& socket : sockets) {
      LOCKSTEP_ASSIGN_OR_RETURN(const zmq::message_t reply, receive_message(socket, deadline));
      LOCKSTEP_RETURN_IF_ERROR(accumulate_reply(reply, totals));
    }
    return totals;
  });
}

}  // namespace

std::string get_sender_address(std::string_view host, uint32_t sender_index) {
  return fmt::format("tcp://{}:{}", host, kFirstPort + 2 * sender_index);
}

Status run_sender(const Workload& workload, std::string_view host, uint32_t sender_index,
                  uint32_t sender_count) {
  const std::string address = get_trigger_address(host, sender_index);
  return call_zmq("cannot receive triggers at " + address, [&]() -> Status {
    zmq::context_t context;
    zmq::socket_t trigger_socket(context, zmq::socket_type::rep);
    trigger_socket.bind(address);
    Sender sender(host, sender_index, sender_count);
    LOCKSTEP_RETURN_IF_ERROR(sender.bind_socket(workload.socket_type));
    LOCKSTEP_RETURN_IF_ERROR(sender.generate_frames(make_trigger(workload)));
    while (true) LOCKSTEP_RETURN_IF_ERROR(sender.serve_trigger(trigger_socket));
  });
}

Result<std::unique_ptr<LocalSenders>> LocalSenders::start(const Workload& workload, uint32_t sender_count) {
  auto senders = std::make_unique<LocalSenders>();
  std::random_device random;
  senders->host_ = fmt::format("127.{}.{}.{}", 1 + random() % 254, random() % 256, 1 + random() % 254);
  for (uint32_t index = 0; index < sender_count; ++index) {
    const int pid = ::fork();
    if (pid < 0) return make_errno_error("cannot start a sender");
    if (pid == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      const Status status = run_sender(workload, senders->host_, index, sender_count);
      if (check_interruption().ok()) fmt::print(stderr, "sender {}: {}\n", index, status.message());
      std::_Exit(EXIT_FAILURE);
    }
    senders->pids_.push_back(pid);
  }
  return senders;
}

LocalSenders::~LocalSenders() {
  for (const int pid : pids_) {
    ::kill(pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
  }
}

Status arm_senders(const std::vector<std::string>& hosts, const Workload& workload, uint32_t receiver_count) {
  return send_trigger(hosts, make_trigger(workload, receiver_count)).status();
}

Result<std::vector<SentScan>> trigger_senders(const std::vector<std::string>& hosts, const Workload& workload,
                                              double start_time) {
  return send_trigger(hosts, make_trigger(workload, 0, start_time));
}

}  // namespace lockstep::ptycho
