#include "ptycho/detector/detector_socket.h"

#include <cmath>
#include <thread>
#include <zmq_addon.hpp>

#include "ptycho/formats/messages/stream_v1_encoder.h"
#include "ptycho/formats/messages/stream_v2_encoder.h"
#include "ptycho/job/job_monitor.h"
#include "ptycho/pipeline/message_socket.h"

namespace lockstep::ptycho {
namespace {

using Message = std::vector<zmq::message_t>;

/// For each receiver. It is small, so that the schedule and not ZeroMQ bounds the detector's queue.
constexpr int kSocketQueueMessageCount = 8;
/// ZeroMQ's default. It applies until a paced series starts.
constexpr int kDefaultSubscriberQueueMessageCount = 1000;
constexpr int kSendTimeoutMilliseconds = 10;
constexpr int kLingerMilliseconds = 60'000;

Message copy_parts(const std::vector<std::string>& parts) {
  Message message;
  for (const std::string& part : parts) message.emplace_back(part);
  return message;
}

Message encode_image(const SeriesId& id, uint64_t frame_index, const FrameView& frame,
                     StreamVersion version) {
  if (version == StreamVersion::kV1) return copy_parts(encode_stream_v1_image(id, frame_index, frame));
  const std::string header = encode_stream_v2_image_header(id, frame_index, frame);
  Message message;
  char* data = message.emplace_back(header.size() + frame.bytes.size()).data<char>();
  std::memcpy(data + header.copy(data, header.size()), frame.bytes.data(), frame.bytes.size());
  return message;
}

/// Measures the time in which this process did not run. A detector has no such pauses, so they must not count
/// as time that a frame has spent in its queue. A sender that is merely too slow still drops frames.
class PauseMeter {
 public:
  /// Call it after each step, which should have ended by the Unix time `expected_end_time` or at once.
  void record_step(double expected_end_time = 0) {
    constexpr double kMinimumPauseSeconds = 0.1;
    const double now = get_unix_time();
    const double delay_seconds = now - std::max(std::exchange(step_time_, now), expected_end_time);
    if (delay_seconds > kMinimumPauseSeconds) pause_seconds_ += delay_seconds;
  }

  void sleep_until(double unix_time) {
    const double seconds = unix_time - get_unix_time();
    if (seconds > 0) pause_seconds_ = 0;  // The sender is on schedule again.
    std::this_thread::sleep_for(from_seconds(seconds));
    record_step(unix_time);
  }

  double get_pause_seconds() const { return pause_seconds_; }

 private:
  double step_time_ = get_unix_time();
  double pause_seconds_ = 0;
};

class ZmqDetectorSocket final : public DetectorSocket {
 public:
  ZmqDetectorSocket(const std::string& address, DetectorSocketType type)
      : publishes_(type == DetectorSocketType::kPublish),
        socket_(context_, publishes_ ? zmq::socket_type::xpub : zmq::socket_type::push),
        monitor_(context_, zmq::socket_type::pair) {
    socket_.set(zmq::sockopt::sndhwm,
                publishes_ ? kDefaultSubscriberQueueMessageCount : kSocketQueueMessageCount);
    socket_.set(zmq::sockopt::sndtimeo, kSendTimeoutMilliseconds);
    socket_.set(zmq::sockopt::linger, kLingerMilliseconds);
    if (publishes_) {
      socket_.set(zmq::sockopt::xpub_verboser, true);
      socket_.set(zmq::sockopt::xpub_nodrop, true);
    } else {
      constexpr char kMonitorAddress[] = "inproc://monitor";
      LOCKSTEP_CHECK(zmq_socket_monitor(socket_.handle(), kMonitorAddress, ZMQ_EVENT_ALL) == 0);
      monitor_.set(zmq::sockopt::rcvhwm, 0);
      monitor_.connect(kMonitorAddress);
    }
    socket_.bind(address);
  }

  ~ZmqDetectorSocket() override { zmq_socket_monitor(socket_.handle(), nullptr, 0); }

  std::string get_address() const override { return socket_.get(zmq::sockopt::last_endpoint); }

  Status wait_for_receivers(uint32_t receiver_count) override {
    return call_zmq("cannot count the receivers", [&] {
      return wait_until([&] {
        publishes_ ? read_subscriptions() : read_connection_events();
        return receiver_count_ >= receiver_count;
      });
    });
  }

  Result<SendReport> send_series(const SeriesId& id, const DetectorSeries& series,
                                 const SendOptions& options) override {
    if (publishes_ && options.frames_per_second > 0) {
      // Each subscriber has its own queue, and one that is full does not delay the others.
      socket_.set(zmq::sockopt::xpub_nodrop, false);
      socket_.set(zmq::sockopt::sndhwm,
                  std::max(kSocketQueueMessageCount,
                           static_cast<int>(kDetectorQueueSeconds * options.frames_per_second)));
    }
    const bool is_v1 = options.version == StreamVersion::kV1;
    Message start = copy_parts(is_v1 ? encode_stream_v1_start(id, series.metadata)
                                     : std::vector{encode_stream_v2_start(id, series.metadata)});
    pause_meter_.sleep_until(options.start_time);
    LOCKSTEP_RETURN_IF_ERROR(send_message(std::move(start)).status());
    SendReport report;
    for (const uint64_t frame_index : series.frame_indices) {
      LOCKSTEP_ASSIGN_OR_RETURN(const FrameView frame, prepare_frame(series, frame_index, options));
      const bool is_paced = options.frames_per_second > 0;
      const double due_time =
          is_paced ? options.start_time + static_cast<double>(frame_index + 1) / options.frames_per_second
                   : INFINITY;
      if (is_paced) pause_meter_.sleep_until(due_time);
      LOCKSTEP_ASSIGN_OR_RETURN(const bool is_sent,
                                send_message(encode_image(id, frame_index, frame, options.version),
                                             due_time + kDetectorQueueSeconds));
      ++(is_sent ? report.sent_frame_count : report.dropped_frame_count);
      report.maximum_lag_seconds = std::max(report.maximum_lag_seconds, get_unix_time() - due_time);
    }
    LOCKSTEP_RETURN_IF_ERROR(
        send_message(copy_parts(is_v1 ? encode_stream_v1_end(id) : std::vector{encode_stream_v2_end(id)}))
            .status());
    report.end_time = get_unix_time();
    return report;
  }

 private:
  void read_subscriptions() {
    for (zmq::message_t message; socket_.recv(message, zmq::recv_flags::dontwait);) {
      receiver_count_ += message.to_string_view().starts_with('\1') ? 1 : -1;
    }
  }

  void read_connection_events() {
    // A failed handshake is followed by ZMQ_EVENT_DISCONNECTED too, so the two cancel.
    constexpr int kHandshakeEvents = ZMQ_EVENT_HANDSHAKE_SUCCEEDED | ZMQ_EVENT_HANDSHAKE_FAILED_NO_DETAIL |
                                     ZMQ_EVENT_HANDSHAKE_FAILED_PROTOCOL | ZMQ_EVENT_HANDSHAKE_FAILED_AUTH;
    for (zmq::multipart_t message; message.recv(monitor_, ZMQ_DONTWAIT);) {
      const uint16_t event = *message.front().data<uint16_t>();
      if ((event & kHandshakeEvents) != 0) ++receiver_count_;
      if (event == ZMQ_EVENT_DISCONNECTED && receiver_count_ > 0) --receiver_count_;
    }
  }

  Result<FrameView> prepare_frame(const DetectorSeries& series, uint64_t frame_index,
                                  const SendOptions& options) {
    LOCKSTEP_ASSIGN_OR_RETURN(FrameView frame, series.read_frame(frame_index));
    if (options.compresses_frames && frame.encoding == FrameEncoding::kBitshuffleLz4) return frame;
    if (frame.encoding != FrameEncoding::kRaw) {
      LOCKSTEP_ASSIGN_OR_RETURN(frame, decompress_frame(frame, raw_buffer_));
    }
    return options.compresses_frames ? compress_frame_as_bitshuffle_lz4(frame, compressed_buffer_) : frame;
  }

  /// Returns false if no receiver has room for `message` before the Unix time `deadline`.
  Result<bool> send_message(Message message, double deadline = INFINITY) {
    return call_zmq("cannot send a message", [&]() -> Result<bool> {
      for (pause_meter_.record_step(); get_unix_time() < deadline + pause_meter_.get_pause_seconds();
           pause_meter_.record_step()) {
        LOCKSTEP_RETURN_IF_ERROR(check_interruption());
        if (zmq::send_multipart(socket_, message)) return true;
      }
      return false;
    });
  }

  const bool publishes_;
  zmq::context_t context_;
  zmq::socket_t socket_;
  zmq::socket_t monitor_;
  PauseMeter pause_meter_;
  int64_t receiver_count_ = 0;
  std::vector<std::byte> raw_buffer_;
  std::string compressed_buffer_;
};

}  // namespace

Result<std::unique_ptr<DetectorSocket>> DetectorSocket::bind(const std::string& address,
                                                             DetectorSocketType type) {
  retain_message_memory();
  return call_zmq("cannot bind " + address, [&]() -> Result<std::unique_ptr<DetectorSocket>> {
    return std::make_unique<ZmqDetectorSocket>(address, type);
  });
}

}  // namespace lockstep::ptycho
