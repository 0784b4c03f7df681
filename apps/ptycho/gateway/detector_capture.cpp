#include "ptycho/gateway/detector_capture.h"

#include "ptycho/gateway/compression_queue.h"

namespace lockstep::ptycho {
namespace {

constexpr Duration kReconnectInterval = std::chrono::milliseconds(50);
constexpr Duration kQueueWaitTimeout = std::chrono::milliseconds(20);
/// A longer timeout would overflow a deadline.
constexpr Duration kMaximumTimeout = Duration::max() / 2;

class ThreadedCapture final : public DetectorCapture {
 public:
  ThreadedCapture(CaptureOptions options, TcpAddress address, Spool& spool)
      : options_(std::move(options)), address_(std::move(address)), queue_(options_, spool) {
    thread_ = std::jthread(std::bind_front(&ThreadedCapture::capture_messages, this));
  }

  void request_stop(Duration timeout) override {
    const std::lock_guard lock(mutex_);
    stop_deadline_ = std::min(stop_deadline_.load(), Clock::now() + std::min(timeout, kMaximumTimeout));
  }

  void cancel_stop() override { stop_deadline_ = TimePoint::max(); }

  bool wait_until_stopped(Duration timeout) override {
    std::unique_lock lock(mutex_);
    return stopped_.wait_for(lock, std::min(timeout, kMaximumTimeout), [this] { return has_stopped_; });
  }

  CaptureStatistics get_statistics() const override {
    CaptureStatistics statistics = queue_.get_statistics();
    const std::lock_guard lock(mutex_);
    statistics.is_connected = link_health_.is_connected();
    statistics.is_sender_closed = link_health_.is_sender_closed(Clock::now());
    statistics.has_link_failed = link_health_.has_failed();
    statistics.connection_count = connection_count_;
    statistics.connection_error = link_health_.get_status().with_context(options_.address).message();
    return statistics;
  }

 private:
  bool is_stop_requested() const { return stop_deadline_.load() != TimePoint::max(); }

  void capture_messages(const std::stop_token& destruction) {
    const auto is_cancelled = [&] { return destruction.stop_requested() || is_stop_requested(); };
    while (!is_cancelled()) {
      const TimePoint reconnect_time = Clock::now() + kReconnectInterval;
      if (Result<DetectorConnection> connection =
              DetectorConnection::open(address_, options_.subscribes, is_cancelled);
          connection.ok()) {
        ++connection_count_;
        set_connection_status({});
        set_connection_status(read_connection(*connection, destruction));
      } else {
        set_connection_status(connection.status());
      }
      if (!is_cancelled()) std::this_thread::sleep_until(reconnect_time);
    }
    while (!queue_.wait_until_empty(kQueueWaitTimeout)) {
      if (destruction.stop_requested()) return;
    }
    const std::lock_guard lock(mutex_);
    has_stopped_ = true;
    stopped_.notify_all();
  }

  /// Returns why the connection has ended.
  Status read_connection(DetectorConnection& connection, const std::stop_token& destruction) {
    while (!destruction.stop_requested()) {
      if (const TimePoint deadline = stop_deadline_; deadline != TimePoint::max()) {
        connection.request_close(deadline);
      } else {
        connection.cancel_close();
      }
      if (!queue_.wait_for_space(kQueueWaitTimeout)) {
        connection.keep_alive();
        continue;
      }
      LOCKSTEP_ASSIGN_OR_RETURN(MessageBatch batch, connection.receive_messages());
      queue_.push_messages(std::move(batch));
      set_connection_status(connection.check_responsiveness());
    }
    return {ErrorCode::kCancelled, "the capture has stopped"};
  }

  void set_connection_status(const Status& status) {
    const std::lock_guard lock(mutex_);
    link_health_.record_status(status, Clock::now());
  }

  const CaptureOptions options_;
  const TcpAddress address_;
  CompressionQueue queue_;
  std::atomic<TimePoint> stop_deadline_ = TimePoint::max();

  mutable std::mutex mutex_;
  std::condition_variable stopped_;
  bool has_stopped_ = false;
  LinkHealth link_health_;
  std::atomic<uint32_t> connection_count_ = 0;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<DetectorCapture>> DetectorCapture::connect(const CaptureOptions& options,
                                                                  Spool& spool) {
  LOCKSTEP_ASSIGN_OR_RETURN(TcpAddress address, parse_tcp_address(options.address));
  return std::make_unique<ThreadedCapture>(options, std::move(address), spool);
}

}  // namespace lockstep::ptycho
