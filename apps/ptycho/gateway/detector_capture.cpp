#include "ptycho/gateway/detector_capture.h"

#include <algorithm>
#include <future>

#include "ptycho/gateway/compression_queue.h"
#include "ptycho/gateway/message_merger.h"

namespace lockstep::ptycho {
namespace {

constexpr Duration kReconnectInterval = std::chrono::milliseconds(50);
constexpr Duration kQueueWaitTimeout = std::chrono::milliseconds(20);
/// A PUSH socket serves its connections in turn. With this many, a failed one takes 0.3 s of messages during
/// kDetectorTimeToLive (journal/decisions/detector-time-to-live.md).
constexpr size_t kTakeoverConnectionCount = 32;
/// If only the detector was paused, a peer reports within this time that its connection works again.
constexpr Duration kPeerRecoveryDelay = std::chrono::milliseconds(50);
/// A sender may refuse further connections.
constexpr Duration kReopeningInterval = std::chrono::seconds(1);
constexpr char kBlockedDataError[] =
    "small packets pass, but the sender's data does not, as with unequal MTUs. The gateway stays "
    "disconnected "
    "while another captures; run `lockstep pipeline update` after the repair";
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

  void set_peer_connections(PeerConnections peers) override {
    const std::lock_guard lock(mutex_);
    peers_ = peers;
  }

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
    statistics.takes_messages = takes_messages_;
    statistics.connection_count = connection_count_;
    statistics.connection_error = link_health_.get_status().with_context(options_.address).message();
    return statistics;
  }

 private:
  bool is_stop_requested() const { return stop_deadline_.load() != TimePoint::max(); }

  PeerConnections get_peer_connections() const {
    const std::lock_guard lock(mutex_);
    return peers_;
  }

  void capture_messages(const std::stop_token& destruction) {
    const auto is_cancelled = [&] { return destruction.stop_requested() || is_stop_requested(); };
    while (!is_cancelled()) {
      const TimePoint reconnect_time = Clock::now() + kReconnectInterval;
      // A handshake consists of small packets, so it would succeed and the connection would take messages.
      is_data_blocked_ &= get_peer_connections().can_replace;
      if (!is_data_blocked_) use_first_connection(is_cancelled, destruction);
      if (!is_cancelled()) std::this_thread::sleep_until(reconnect_time);
    }
    further_connections_.clear();
    while (!queue_.wait_until_empty(kQueueWaitTimeout)) {
      if (destruction.stop_requested()) return;
    }
    const std::lock_guard lock(mutex_);
    has_stopped_ = true;
    stopped_.notify_all();
  }

  void use_first_connection(const std::function<bool()>& is_cancelled, const std::stop_token& destruction) {
    Result<DetectorConnection> connection =
        DetectorConnection::open(address_, options_.subscribes, options_.time_to_live, is_cancelled);
    if (!connection.ok()) return set_connection_status(connection.status());
    ++connection_count_;
    takes_messages_ = true;
    set_connection_status({});
    const Status status = read_first_connection(*connection, destruction);
    takes_messages_ = false;
    // The end of the stream follows all the sender's data, and so proves that the link carries it.
    is_data_blocked_ &= status.code() != ErrorCode::kNotFound;
    if (!is_data_blocked_) set_connection_status(status);
    close_input(0);
  }

  /// Returns why the connection has ended.
  Status read_first_connection(DetectorConnection& connection, const std::stop_token& destruction) {
    TimePoint failure_time = Clock::now();  // When this connection last did not work.
    Duration excused_duration{};            // The part of a stall in which no peer got answers either.
    while (!destruction.stop_requested()) {
      const TimePoint deadline = stop_deadline_;
      LOCKSTEP_RETURN_IF_ERROR(read_messages(
          connection, 0, deadline == TimePoint::max() ? std::nullopt : std::optional(deadline)));
      const PeerConnections peers = get_peer_connections();
      const Duration stall_duration = connection.get_stall_duration();
      if (!peers.is_working || stall_duration < excused_duration) excused_duration = stall_duration;
      if (stall_duration - excused_duration >= options_.time_to_live) {
        connection.abandon();
        takes_messages_ = false;
      }
      is_data_blocked_ |= connection.is_data_blocked();
      if (is_data_blocked_) {
        set_connection_status({ErrorCode::kUnavailable, kBlockedDataError});
        if (!peers.can_replace || is_stop_requested()) break;
        continue;
      }
      const Status status = connection.check_responsiveness();
      set_connection_status(status);
      if (!status.ok()) failure_time = Clock::now();
      if (needs_further_connections() && Clock::now() > failure_time + kPeerRecoveryDelay)
        open_further_connections(destruction);
    }
    return {ErrorCode::kCancelled, "the capture has stopped"};
  }

  bool needs_further_connections() const {
    return !options_.subscribes && !is_stop_requested() && get_peer_connections().has_failed;
  }

  void open_further_connections(const std::stop_token& destruction) {
    const auto has_ended = [](const std::future<void>& connection) {
      return connection.wait_for(Duration()) == std::future_status::ready;
    };
    if (Clock::now() < next_opening_time_ || !std::ranges::all_of(further_connections_, has_ended)) return;
    next_opening_time_ = Clock::now() + kReopeningInterval;
    further_connections_.clear();
    for (size_t index = 1; index < kTakeoverConnectionCount; ++index) {
      further_connections_.push_back(
          std::async(std::launch::async, &ThreadedCapture::use_further_connection, this, index, destruction));
    }
  }

  /// The first connection reports the state of the link.
  void use_further_connection(size_t index, const std::stop_token& destruction) {
    Result<DetectorConnection> connection = DetectorConnection::open(
        address_, false, options_.time_to_live,
        [&] { return destruction.stop_requested() || !needs_further_connections(); });
    if (!connection.ok()) return;
    while (!destruction.stop_requested() && connection->get_stall_duration() < options_.time_to_live &&
           read_messages(*connection, index,
                         needs_further_connections() ? std::nullopt : std::optional(stop_deadline_.load()))
               .ok())
      continue;
    close_input(index);
  }

  /// Reads once. With `close_deadline`, the connection closes at the detector's next pause or at that time.
  Status read_messages(DetectorConnection& connection, size_t index,
                       std::optional<TimePoint> close_deadline) {
    if (close_deadline) {
      connection.request_close(*close_deadline);
    } else {
      connection.cancel_close();
    }
    if (!queue_.wait_for_space(kQueueWaitTimeout)) {
      connection.keep_alive();
      return {};
    }
    std::unique_lock lock(merger_mutex_);
    merger_.open_connection(index);
    connection.merge_message_times(message_times_);
    lock.unlock();
    LOCKSTEP_ASSIGN_OR_RETURN(MessageBatch batch, connection.receive_messages());
    const bool is_message_due = !connection.is_caught_up() && connection.check_responsiveness().ok();
    lock.lock();
    if (!batch.messages.empty()) message_times_.record_message(Clock::now());
    push_batches(merger_.add_batch(index, std::move(batch), is_message_due, Clock::now()));
    return {};
  }

  void close_input(size_t index) {
    const std::lock_guard lock(merger_mutex_);
    push_batches(merger_.close_connection(index));
  }

  void push_batches(std::vector<MessageBatch> batches) {
    for (MessageBatch& batch : batches) queue_.push_messages(std::move(batch));
  }

  void set_connection_status(const Status& status) {
    const std::lock_guard lock(mutex_);
    link_health_.record_status(status, Clock::now());
  }

  const CaptureOptions options_;
  const TcpAddress address_;
  CompressionQueue queue_;
  std::atomic<TimePoint> stop_deadline_ = TimePoint::max();

  std::mutex merger_mutex_;  ///< Guards the next two, and the order of the messages in `queue_`.
  MessageMerger merger_{kTakeoverConnectionCount};
  MessageTimes message_times_;

  mutable std::mutex mutex_;
  PeerConnections peers_;
  std::condition_variable stopped_;
  bool has_stopped_ = false;
  LinkHealth link_health_;
  std::atomic<uint32_t> connection_count_ = 0;
  std::atomic<bool> takes_messages_ = false;

  // Only `thread_` uses these three.
  bool is_data_blocked_ = false;  ///< The latest connection carried acknowledgements, but no data.
  TimePoint next_opening_time_;
  std::vector<std::future<void>> further_connections_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<DetectorCapture>> DetectorCapture::connect(const CaptureOptions& options,
                                                                  Spool& spool) {
  LOCKSTEP_ASSIGN_OR_RETURN(TcpAddress address, parse_tcp_address(options.address));
  return std::make_unique<ThreadedCapture>(options, std::move(address), spool);
}

}  // namespace lockstep::ptycho
