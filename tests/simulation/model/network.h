// Connections and datagrams between simulated machines, with delays, loss, duplicates, resets and partitions.
#pragma once

#include "proto/health.pb.h"
#include "simulation/model/kernel.h"

namespace lockstep::simulation {

/// A worker's machine has the value of its worker_id.
using MachineId = Identifier<struct MachineTag, uint32_t>;

class Network;

/// Applies to both directions of a machine's link.
struct LinkConditions {
  double bytes_per_second = 1e9;
  Duration delay{};
  /// Bulk data repeatedly fills and drains the link's queue, which adds up to this delay.
  Duration maximum_queue_delay{};
  double loss_probability = 0;
  Duration inbound_queue_delay{};   ///< Only of the packets to the machine.
  Duration outbound_queue_delay{};  ///< Only of those from it. The queue holds bulk data for `bulk_receiver`.
  MachineId bulk_receiver;
};

/// One end of a connection. Destruction closes it after the frames that were sent, also inside a callback.
class Socket {
 public:
  Socket(Network& network, MachineId machine, const Lifetime& process);
  ~Socket();

  void send_frame(std::string frame);
  /// For a protocol whose messages consist of several frames. Applies to both directions.
  void disable_duplicates() { outgoing_->has_duplicates = incoming_->has_duplicates = false; }

  std::function<void(const std::string&)> on_frame;
  Action on_closed;

 private:
  friend class Network;

  struct SentFrame {
    std::optional<std::string> bytes;  ///< Absent at the end of the stream.
    TimePoint earliest_arrival_time;
  };

  /// One direction of the connection.
  struct Pipe {
    MachineId source;
    MachineId target;
    Socket* receiver = nullptr;
    bool has_duplicates = true;
    TimePoint timeout_time = TimePoint::max();
    std::deque<SentFrame> frames;
  };

  Network& network_;
  Lifetime lifetime_;
  std::shared_ptr<Pipe> outgoing_;
  std::shared_ptr<Pipe> incoming_;
};

class Network {
 public:
  struct Listener {
    const Lifetime* process = nullptr;
    /// Runs even while the process is paused, as the kernel's handshake does, so it only sets callbacks.
    std::function<void(std::unique_ptr<Socket>, const std::string& hello)> on_accepted;
    /// Returns the answer to the source, if any.
    std::function<std::optional<proto::Datagram>(const proto::Datagram&)> on_datagram;
  };

  explicit Network(Kernel& kernel) : kernel_(kernel) {}

  void add_listener(MachineId machine, Listener listener) { listeners_[machine] = std::move(listener); }
  void remove_listener(MachineId machine) { listeners_.erase(machine); }
  /// The socket can send at once. It is closed if `target` has no listener.
  std::unique_ptr<Socket> open_connection(MachineId source, const Lifetime& process, MachineId target,
                                          const std::string& hello = {});

  void send_datagram(MachineId source, MachineId target, const proto::Datagram& datagram);

  LinkConditions& get_conditions(MachineId machine) { return conditions_[machine]; }
  /// Holds the frames from `source` to `target` for `duration`.
  void cut_link(MachineId source, MachineId target, Duration duration);
  void isolate_machine(MachineId machine, Duration duration);
  /// Whether `target` has received a frame from `source` within `duration`, or receives its bulk data.
  bool has_received_data(MachineId source, MachineId target, Duration duration);
  bool can_exchange(MachineId first, MachineId second) const {
    return !is_cut(first, second) && !is_cut(second, first);
  }
  /// Sets the probability, for each frame, of a long delay and of a duplicate. A reset is a fifth as likely.
  void set_fault_probability(double probability) { fault_probability_ = probability; }

  std::function<void(MachineId, MachineId)> on_connection_reset = [](MachineId, MachineId) {};

 private:
  friend class Socket;
  using Pipe = Socket::Pipe;

  bool is_cut(MachineId source, MachineId target) const;
  bool draw_loss(MachineId source, MachineId target);
  Duration draw_latency(MachineId source, MachineId target);
  void enqueue_frame(const std::shared_ptr<Pipe>& pipe, std::optional<std::string> frame);
  void schedule_transmission(const std::shared_ptr<Pipe>& pipe, Duration delay);
  void transmit_frame(const std::shared_ptr<Pipe>& pipe);
  void deliver_frame(Pipe& pipe, std::optional<std::string> frame);

  Kernel& kernel_;
  std::map<MachineId, Listener> listeners_;
  std::map<std::pair<MachineId, MachineId>, TimePoint> cut_end_times_;
  std::map<MachineId, TimePoint> isolation_end_times_;
  std::map<MachineId, LinkConditions> conditions_;
  std::map<std::pair<MachineId, MachineId>, TimePoint> delivery_times_;
  double fault_probability_ = 0;
};

template <typename Message>
Message parse_message(const std::string& bytes) {
  Message message;
  const bool is_valid = message.ParseFromString(bytes);
  LOCKSTEP_CHECK(is_valid);
  return message;
}

}  // namespace lockstep::simulation
