#include "ptycho/gateway/detector_capture.h"

#include <gtest/gtest-spi.h>

#include <thread>
#include <zmq_addon.hpp>

#include "ptycho/formats/messages/stream_v1_encoder.h"
#include "ptycho/formats/messages/stream_v2_encoder.h"
#include "ptycho/gateway/captured_message.h"
#include "ptycho/gateway/detector_connection.h"
#include "ptycho/stages/scan_records.h"
#include "spool_records.h"
#include "support/status_matchers.h"
#include "support/temporary_directory.h"

namespace lockstep::ptycho {
namespace {

using namespace std::chrono_literals;

constexpr FrameShape kSmallShape{200, 300};
constexpr Duration kShortTimeToLive = 1300ms;

class DetectorCaptureTest : public testing::Test {
 protected:
  void bind_detector(zmq::socket_type type = zmq::socket_type::push) {
    detector_ = zmq::socket_t(context_, type);
    detector_.set(zmq::sockopt::linger, 0);
    detector_.bind("tcp://127.0.0.1:*");
    options_.address = detector_.get(zmq::sockopt::last_endpoint);
  }

  std::vector<uint16_t> make_counts(uint64_t frame_index) const {
    std::vector<uint16_t> counts(shape_.pixel_count());
    for (size_t index = frame_index % 97; index < counts.size(); index += 97)
      counts[index] = frame_index + index;
    return counts;
  }

  void send_parts(const std::vector<std::string>& parts) {
    zmq::multipart_t message;
    for (const std::string& part : parts) message.addstr(part);
    ASSERT_TRUE(message.send(detector_));
  }

  /// Cycles through both stream versions and both encodings.
  void send_frame(uint64_t frame_index) {
    const std::vector<uint16_t> counts = make_counts(frame_index);
    FrameView frame = make_frame_view(shape_, counts);
    std::string buffer;
    if (frame_index % 3 == 1) frame = compress_frame_as_bitshuffle_lz4(frame, buffer);
    send_parts(frame_index % 2 == 1 ? encode_stream_v1_image(series_, frame_index, frame)
                                    : std::vector{encode_stream_v2_image_header(series_, frame_index, frame)
                                                      .append(to_string_view(frame.bytes))});
  }

  void check_frame(const CopiedRecord& record, uint64_t frame_index) const {
    ASSERT_EQ(record.kind, SpoolRecordKind::kFrame);
    const CapturedMessage message = parse_captured_message(to_bytes(record.payload)).value();
    EXPECT_EQ(message.series, series_);
    EXPECT_EQ(message.frame_index, frame_index);
    const FrameView frame = parse_stored_frame(message.body)->frame;
    std::vector encodings{frame_index % 3 == 1 ? FrameEncoding::kBitshuffleLz4 : FrameEncoding::kSparse};
    // Subscribers must store equal bytes, so only a large frame of a PUSH socket may be recompressed.
    if (shape_ != kSmallShape && !options_.subscribes)
      encodings.insert(encodings.end(), {FrameEncoding::kSparse, FrameEncoding::kSparseZstd});
    EXPECT_THAT(frame.encoding, testing::AnyOfArray(encodings));
    std::vector<std::byte> buffer;
    EXPECT_TRUE(to_string_view(decompress_frame(frame, buffer)->bytes) ==
                to_string_view(make_frame_view(shape_, make_counts(frame_index)).bytes));
  }

  void check_series_arrives() {
    constexpr uint64_t kFrameCount = 200;
    send_parts({encode_stream_v2_start(series_, {.frame_count = kFrameCount, .detector_shape = shape_})});
    for (uint64_t index = 0; index < kFrameCount; ++index) send_frame(index);
    send_parts({"neither JSON nor CBOR"});
    send_parts({encode_stream_v2_end(series_)});
    const std::vector<CopiedRecord> records = copy_records(*spool_, kFrameCount + 3);
    ASSERT_EQ(records.size(), kFrameCount + 3);
    ASSERT_EQ(records.front().kind, SpoolRecordKind::kSeriesStart);
    EXPECT_EQ(decode_scan_metadata(parse_captured_message(to_bytes(records.front().payload))->body)->series,
              series_);
    for (uint64_t index = 0; index < kFrameCount; ++index) check_frame(records[index + 1], index);
    EXPECT_EQ(records[kFrameCount + 1].kind, SpoolRecordKind::kMalformedMessage);
    EXPECT_EQ(records.back().kind, SpoolRecordKind::kSeriesEnd);
  }

  /// Returns the number of frames that `send_frame` has sent when `condition` holds.
  uint64_t send_frames_until(const std::function<bool()>& condition) {
    uint64_t frame_count = 0;
    for (const TimePoint deadline = Clock::now() + kTestTimeout; !condition() && Clock::now() < deadline;) {
      send_frame(frame_count++);
      std::this_thread::sleep_for(1ms);
    }
    return frame_count;
  }

  const SeriesId series_{7};
  FrameShape shape_ = kSmallShape;
  TemporaryDirectory directory_;
  zmq::context_t context_;
  zmq::socket_t detector_;
  CaptureOptions options_{.compression_thread_count = 3};
  std::unique_ptr<Spool> spool_ = Spool::open(directory_.path() / "first").value();
};

TEST_F(DetectorCaptureTest, SpoolsAPushedSeriesInOrder) {
  bind_detector();
  const auto capture = DetectorCapture::connect(options_, *spool_).value();
  check_series_arrives();
}

TEST_F(DetectorCaptureTest, SpoolsAPublishedSeriesInOrder) {
  bind_detector(zmq::socket_type::xpub);
  options_.subscribes = true;
  const auto capture = DetectorCapture::connect(options_, *spool_).value();
  zmq::message_t subscription;
  ASSERT_TRUE(detector_.recv(subscription));
  check_series_arrives();
}

TEST_F(DetectorCaptureTest, SubscriberKeepsTheEncodingOfLargeFrames) {
  bind_detector(zmq::socket_type::xpub);
  options_.subscribes = true;
  shape_ = {2162, 2068};
  const auto capture = DetectorCapture::connect(options_, *spool_).value();
  zmq::message_t subscription;
  ASSERT_TRUE(detector_.recv(subscription));
  for (uint64_t index = 0; index < 4; ++index) {
    send_frame(index);
    check_frame(copy_records(*spool_, index + 1).at(index), index);
  }
}

TEST_F(DetectorCaptureTest, SpoolsFramesLargerThanAChunkAndThanTheQueue) {
  bind_detector();
  shape_ = {2162, 2068};
  options_.queue_size_bytes = 1000;
  const auto capture = DetectorCapture::connect(options_, *spool_).value();
  for (uint64_t index = 0; index < 4; ++index) send_frame(index);
  const std::vector<CopiedRecord> records = copy_records(*spool_, 4);
  for (uint64_t index = 0; index < 4; ++index) check_frame(records.at(index), index);
}

TEST_F(DetectorCaptureTest, KeepsOnlyTheCrop) {
  bind_detector();
  options_.retained_crop.emplace().crop_size = 32;
  options_.retained_crop->beam_center = Position{100, 100};
  const auto capture = DetectorCapture::connect(options_, *spool_).value();
  send_frame(0);
  const std::string payload = copy_records(*spool_, 1).at(0).payload;
  const StoredFrame stored = parse_stored_frame(parse_captured_message(to_bytes(payload))->body).value();
  EXPECT_EQ(stored.window.value().detector_shape, shape_);
  EXPECT_LT(stored.frame.shape.width, 40);
}

TEST_F(DetectorCaptureTest, SpoolThatIsFullBeyondTheTimeToLiveLosesNoFrame) {
  constexpr uint64_t kFrameCount = 300;
  bind_detector();
  options_.queue_size_bytes = 1000;
  options_.time_to_live = kShortTimeToLive;
  spool_ = Spool::open(directory_.path() / "small", {.maximum_size_bytes = 10'000}).value();
  const auto capture = DetectorCapture::connect(options_, *spool_).value();
  for (uint64_t index = 0; index < kFrameCount; ++index) send_frame(index);
  capture->request_stop(kTestTimeout);
  EXPECT_FALSE(capture->wait_until_stopped(kShortTimeToLive + 200ms));
  EXPECT_LT(capture->get_statistics().message_count, kFrameCount);
  for (uint64_t index = 0; index < kFrameCount; spool_->release_records(++index))
    check_frame(copy_records(*spool_, 1).at(0), index);
  EXPECT_TRUE(capture->wait_until_stopped(kTestTimeout));
}

TEST_F(DetectorCaptureTest, HandoverDuringASeriesLosesNoFrame) {
  bind_detector();
  const auto second_spool = Spool::open(directory_.path() / "second").value();
  const auto first = DetectorCapture::connect(options_, *spool_).value();
  const auto second = DetectorCapture::connect(options_, *second_spool).value();
  uint64_t frame_count = send_frames_until([&] {
    return first->get_statistics().message_count > 0 && second->get_statistics().message_count > 0;
  });
  first->request_stop(kTestTimeout);
  for (const uint64_t end_index = frame_count + 300; frame_count < end_index;) send_frame(frame_count++);
  ASSERT_TRUE(first->wait_until_stopped(kTestTimeout));
  EXPECT_FALSE(first->get_statistics().is_connected);
  const size_t expected_count = frame_count - copy_records(*spool_).size();
  EXPECT_EQ(copy_records(*second_spool, expected_count).size(), expected_count);
}

TEST_F(DetectorCaptureTest, DetectorClosesTheConnectionOfASilentGateway) {
  bind_detector();
  ASSERT_EQ(zmq_socket_monitor(detector_.handle(), "inproc://events", ZMQ_EVENT_DISCONNECTED), 0);
  zmq::socket_t monitor(context_, zmq::socket_type::pair);
  monitor.set(zmq::sockopt::rcvtimeo, static_cast<int>(kTestTimeout / 1ms));
  monitor.connect("inproc://events");
  auto connection = DetectorConnection::open(*parse_tcp_address(options_.address), false, kShortTimeToLive,
                                             [] { return false; });
  ASSERT_OK(connection->receive_messages());
  EXPECT_TRUE(zmq::multipart_t().recv(monitor));
}

class StarvedGatewayTest : public DetectorCaptureTest {
 protected:
  /// Returns the number of messages that a connection loses if its gateway does not run for 2 s.
  size_t count_lost_messages(Duration time_to_live) {
    bind_detector();
    auto connection = DetectorConnection::open(*parse_tcp_address(options_.address), false, time_to_live,
                                               [] { return false; });
    size_t unreceived_count = 0;
    // The first PING starts the time to live, so the messages must follow it at once.
    std::vector<zmq::message_t> messages(64);
    for (zmq::message_t& message : messages) message = zmq::message_t(std::string(size_t{1} << 20, 'a'));
    EXPECT_OK(connection->receive_messages());
    detector_.set(zmq::sockopt::sndtimeo, 1000);
    for (zmq::message_t& message : messages) {
      ++unreceived_count;
      if (!detector_.send(message, zmq::send_flags::none)) break;
    }
    std::this_thread::sleep_for(2s);
    for (Result<MessageBatch> batch = connection->receive_messages(); batch.ok();
         batch = connection->receive_messages()) {
      if ((unreceived_count -= batch->messages.size()) == 0) break;
    }
    return unreceived_count;
  }
};

TEST_F(StarvedGatewayTest, LosesNoMessageWithinTheTimeToLive) {
  EXPECT_EQ(count_lost_messages(kDetectorTimeToLive), 0);
}

// Known issue: a detector cannot tell a gateway without CPU time from a destroyed one, and discards its
// queue.
TEST_F(StarvedGatewayTest, LosesNoMessageBeyondTheTimeToLive) {
  const size_t lost_count = count_lost_messages(100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_count, 0), "lost_count");
}

TEST_F(DetectorCaptureTest, TakeoverLeavesAFailedConnectionASmallShare) {
  bind_detector();
  ASSERT_EQ(zmq_socket_monitor(detector_.handle(), "inproc://events",
                               ZMQ_EVENT_HANDSHAKE_SUCCEEDED | ZMQ_EVENT_DISCONNECTED),
            0);
  zmq::socket_t monitor(context_, zmq::socket_type::pair);
  monitor.set(zmq::sockopt::rcvtimeo, static_cast<int>(kTestTimeout / 1ms));
  monitor.connect("inproc://events");
  const auto failed_connection =
      DetectorConnection::open(*parse_tcp_address(options_.address), false, 0s, [] { return false; });
  const auto capture = DetectorCapture::connect(options_, *spool_).value();
  capture->set_peer_connections({.has_failed = true});
  for (int count = 0; count < 33; ++count) ASSERT_TRUE(zmq::multipart_t().recv(monitor));
  std::ignore = detector_.get(zmq::sockopt::events);  // The socket attaches the connections.
  for (uint64_t index = 0; index < 330; ++index) send_frame(index);
  std::set<uint64_t> indices;
  for (const CopiedRecord& record : copy_records(*spool_, 320))
    indices.insert(parse_captured_message(to_bytes(record.payload))->frame_index);
  EXPECT_EQ(indices.size(), 320);

  capture->set_peer_connections({});
  for (int count = 0; count < 31; ++count) ASSERT_TRUE(zmq::multipart_t().recv(monitor));
  EXPECT_TRUE(capture->get_statistics().is_connected);
}

TEST_F(DetectorCaptureTest, ReportsTheWrongSocketTypeAndStops) {
  bind_detector(zmq::socket_type::pub);
  const auto capture = DetectorCapture::connect(options_, *spool_).value();
  send_frames_until([&] { return !capture->get_statistics().connection_error.empty(); });
  EXPECT_THAT(capture->get_statistics().connection_error, testing::HasSubstr("PUSH"));
  capture->request_stop(Duration::max());
  EXPECT_TRUE(capture->wait_until_stopped(kTestTimeout));
}

}  // namespace
}  // namespace lockstep::ptycho
