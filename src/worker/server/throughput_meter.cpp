#include "worker/server/throughput_meter.h"

namespace lockstep {
namespace {

constexpr size_t kFrameSizeBytes = size_t{64} << 10;
constexpr size_t kFrameCount = 64;
/// Other traffic waits behind these frames: for 0.4 s on a link of 10 Mbit/s.
constexpr size_t kMaximumUnacknowledgedFrameCount = 8;
constexpr Duration kTimeoutPerPeer = std::chrono::seconds(1);

}  // namespace

ThroughputMeter::ThroughputMeter(EventLoop& loop, GangPort& port, ResultCallback on_measured)
    : loop_(loop), port_(port), on_measured_(std::move(on_measured)), timeout_(loop) {
  // No attempt has the identifier 0.
  port_.add_receiver(AttemptId{}, [this](const proto::GangHello&, FileDescriptor socket) {
    accept_connection(std::move(socket));
  });
}

void ThroughputMeter::measure_peers(std::vector<proto::WorkerAddress> peers) {
  peers_ = std::move(peers);
  connect_to_next_peer();
}

void ThroughputMeter::accept_connection(FileDescriptor socket) {
  const auto entry = incoming_connections_.emplace(incoming_connections_.end());
  *entry =
      Connection::create(loop_, std::move(socket),
                         {.on_frame = [entry](const Frame&) { (*entry)->send({}); },
                          .on_closed = [this, entry](const Status&) { incoming_connections_.erase(entry); }},
                         {.maximum_frame_size_bytes = kFrameSizeBytes});
}

void ThroughputMeter::connect_to_next_peer() {
  connect_operation_.reset();
  connection_.reset();
  if (peers_.empty()) return timeout_.cancel();
  timeout_.start(kTimeoutPerPeer, [this] { finish_peer(); });
  connect_operation_ = port_.connect_to_peer(peers_.front(), {}, kTimeoutPerPeer * 3 / 4,
                                             [this](Result<FileDescriptor> socket) {
                                               if (!socket.ok()) return finish_peer();
                                               start_sending(*std::move(socket));
                                             });
}

void ThroughputMeter::start_sending(FileDescriptor socket) {
  ConnectionCallbacks callbacks;
  callbacks.on_frame = [this](const Frame&) {
    const TimePoint now = Clock::now();
    longest_wait_ = std::max(longest_wait_, now - std::exchange(acknowledgement_time_, now));
    if (++acknowledged_frame_count_ == kFrameCount) return finish_peer();
    if (acknowledged_frame_count_ + kMaximumUnacknowledgedFrameCount <= kFrameCount) send_frame();
  };
  callbacks.on_closed = [this](const Status&) {
    connection_.reset();
    finish_peer();
  };
  connection_ = Connection::create(loop_, std::move(socket), std::move(callbacks));
  start_time_ = acknowledgement_time_ = Clock::now();
  longest_wait_ = {};
  acknowledged_frame_count_ = 0;
  for (size_t index = 0; index < kMaximumUnacknowledgedFrameCount; ++index) send_frame();
}

void ThroughputMeter::send_frame() { connection_->send(std::string(kFrameSizeBytes, '\0')); }

void ThroughputMeter::finish_peer() {
  if (connection_) {
    // Without any acknowledgement, one frame gives an upper bound.
    const size_t size_bytes = std::max(acknowledged_frame_count_, size_t{1}) * kFrameSizeBytes;
    // One retransmission timeout, or one pause of either worker, does not make the link slow.
    const Duration duration =
        Clock::now() - start_time_ - (acknowledged_frame_count_ == kFrameCount ? longest_wait_ : Duration{});
    proto::HealthReport report;
    proto::LinkMeasurement& measurement = *report.add_link_measurements();
    measurement.set_peer_worker_id(peers_.front().worker_id());
    measurement.set_delivery_bytes_per_second(static_cast<float>(size_bytes / to_seconds(duration)));
    on_measured_(report);
  }
  peers_.erase(peers_.begin());
  connect_to_next_peer();
}

}  // namespace lockstep
