#include "simulation/model/network.h"

#include <cmath>
#include <utility>

namespace lockstep::simulation {

Socket::Socket(Network& network, MachineId machine, const Lifetime& process)
    : network_(network), lifetime_(process.create_sibling()), incoming_(std::make_shared<Pipe>()) {
  incoming_->target = machine;
  incoming_->receiver = this;
}

Socket::~Socket() {
  incoming_->receiver = nullptr;
  network_.enqueue_frame(outgoing_, std::nullopt);
}

void Socket::send_frame(std::string frame) { network_.enqueue_frame(outgoing_, std::move(frame)); }

std::unique_ptr<Socket> Network::open_connection(MachineId source, const Lifetime& process, MachineId target,
                                                 const std::string& hello) {
  auto client = std::make_unique<Socket>(*this, source, process);
  client->incoming_->source = target;
  if (const auto listener = listeners_.find(target); listener != listeners_.end()) {
    auto server = std::make_unique<Socket>(*this, target, *listener->second.process);
    server->outgoing_ = client->incoming_;
    client->outgoing_ = server->incoming_;
    listener->second.on_accepted(std::move(server), hello);
  } else {
    client->outgoing_ = std::make_shared<Pipe>(Pipe{.target = target});
    enqueue_frame(client->incoming_, std::nullopt);
  }
  client->outgoing_->source = source;
  return client;
}

void Network::send_datagram(MachineId source, MachineId target, const proto::Datagram& datagram) {
  if (is_cut(source, target) || draw_loss(source, target) || kernel_.draw_boolean(fault_probability_)) return;
  kernel_.schedule_action(draw_latency(source, target), [=, this] {
    const auto listener = listeners_.find(target);
    if (listener == listeners_.end()) return;
    kernel_.schedule_action(*listener->second.process, {}, [=, this] {
      if (const auto answer = listeners_.at(target).on_datagram(datagram))
        send_datagram(target, source, *answer);
    });
  });
}

bool Network::draw_loss(MachineId source, MachineId target) {
  return kernel_.draw_boolean(conditions_[source].loss_probability + conditions_[target].loss_probability);
}

Duration Network::draw_latency(MachineId source, MachineId target) {
  constexpr double kQueuePeriodSeconds = 5;
  const double queue_fraction = std::abs(2 * std::fmod(kernel_.get_seconds() / kQueuePeriodSeconds, 1) - 1);
  Duration latency = kernel_.draw_duration(100us, 3ms) + conditions_[target].inbound_queue_delay +
                     conditions_[source].outbound_queue_delay;
  for (const LinkConditions& link : {conditions_[source], conditions_[target]})
    latency += link.delay + from_seconds(queue_fraction * to_seconds(link.maximum_queue_delay));
  return latency;
}

void Network::cut_link(MachineId source, MachineId target, Duration duration) {
  TimePoint& end_time = cut_end_times_[{source, target}];
  end_time = std::max(end_time, kernel_.get_time() + duration);
}

void Network::isolate_machine(MachineId machine, Duration duration) {
  TimePoint& end_time = isolation_end_times_[machine];
  end_time = std::max(end_time, kernel_.get_time() + duration);
}

bool Network::has_received_data(MachineId source, MachineId target, Duration duration) {
  if (conditions_[source].bulk_receiver == target && !is_cut(source, target)) return true;
  const auto entry = delivery_times_.find({source, target});
  return entry != delivery_times_.end() && kernel_.get_time() - entry->second <= duration;
}

bool Network::is_cut(MachineId source, MachineId target) const {
  const auto is_active = [&](const auto& end_times, const auto& key) {
    const auto entry = end_times.find(key);
    return entry != end_times.end() && entry->second > kernel_.get_time();
  };
  return source != target &&
         (is_active(cut_end_times_, std::pair(source, target)) || is_active(isolation_end_times_, source) ||
          is_active(isolation_end_times_, target));
}

void Network::enqueue_frame(const std::shared_ptr<Pipe>& pipe, std::optional<std::string> frame) {
  const Duration latency = draw_latency(pipe->source, pipe->target);
  pipe->frames.push_back({std::move(frame), kernel_.get_time() + latency});
  if (pipe->frames.size() > 1) return;
  const bool is_delayed = kernel_.draw_boolean(fault_probability_);
  if (is_delayed) kernel_.count_branch("fault: frame delayed");
  schedule_transmission(pipe, is_delayed ? kernel_.draw_duration(10ms, 3s) : latency);
}

void Network::schedule_transmission(const std::shared_ptr<Pipe>& pipe, Duration delay) {
  kernel_.schedule_action(delay, [this, pipe] { transmit_frame(pipe); });
}

void Network::transmit_frame(const std::shared_ptr<Pipe>& pipe) {
  if (pipe->receiver == nullptr) return pipe->frames.clear();
  // Without acknowledgements, a connection delivers only the frames that precede its retransmission timeout.
  if (!is_cut(pipe->target, pipe->source))
    pipe->timeout_time = TimePoint::max();
  else
    pipe->timeout_time = std::min(pipe->timeout_time, kernel_.get_time() + 200ms);
  if (kernel_.get_time() > pipe->timeout_time || is_cut(pipe->source, pipe->target) ||
      draw_loss(pipe->source, pipe->target))
    return schedule_transmission(pipe, kernel_.draw_duration(200ms, 1s));
  if (kernel_.draw_boolean(fault_probability_ / 5)) {
    kernel_.count_branch("fault: connection reset with lost frames");
    kernel_.print_trace("connection from machine {} to {} is reset", pipe->source, pipe->target);
    on_connection_reset(pipe->source, pipe->target);
    return deliver_frame(*pipe, std::nullopt);
  }
  if (pipe->frames.front().bytes && pipe->has_duplicates && kernel_.draw_boolean(fault_probability_)) {
    kernel_.count_branch("fault: frame duplicated");
    kernel_.print_trace("frame from machine {} to {} is duplicated", pipe->source, pipe->target);
    deliver_frame(*pipe, pipe->frames.front().bytes);
  } else {
    deliver_frame(*pipe, std::move(pipe->frames.front().bytes));
    pipe->frames.pop_front();
  }
  if (pipe->frames.empty()) return;
  schedule_transmission(pipe, std::max(kernel_.draw_duration(1us, 1ms),
                                       pipe->frames.front().earliest_arrival_time - kernel_.get_time()));
}

void Network::deliver_frame(Pipe& pipe, std::optional<std::string> frame) {
  Socket* socket = frame ? pipe.receiver : std::exchange(pipe.receiver, nullptr);
  delivery_times_[{pipe.source, pipe.target}] = kernel_.get_time();
  // The callbacks are copied, because they may destroy the socket.
  kernel_.schedule_action(socket->lifetime_, {}, [socket, frame = std::move(frame)] {
    if (frame) {
      std::function(socket->on_frame)(*frame);
    } else {
      Action(socket->on_closed)();
    }
  });
}

}  // namespace lockstep::simulation
