// Transfers with workers that answer pings but store or serve data slowly. No failure timeout can expire.
#include <list>

#include "common/checksum.h"
#include "storage/loopback_cluster.h"
#include "storage/node/transfer_server.h"
#include "storage/transfer/range_fetch.h"
#include "storage/transfer/replicated_write.h"
#include "support/status_matchers.h"

namespace lockstep::storage {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::Not;

constexpr uint32_t kWorkerCount = 5;

class HedgingTest : public testing::Test {
 protected:
  struct FakeWorker {
    std::optional<TransferServer> server;
    proto::WorkerAddress address;
    Duration request_duration{};  ///< Its requests are served one after another.
    TimePoint idle_time;
    size_t request_count = 0;
  };

  HedgingTest() {
    monitor_.set_timeouts({.worker_timeout = 1h, .link_timeout = 1h});
    for (uint32_t worker_id = 1; worker_id <= kWorkerCount; ++worker_id) {
      FakeWorker& worker = workers_[worker_id];
      worker.server.emplace(loop_, std::bind_front(&HedgingTest::serve_request, this, std::ref(worker)));
      const auto port =
          worker.server->start_listening({"127.0.0.1", 0}, std::string(kTestDataKey), worker_id);
      worker.address = make_worker_address(worker_id, port.value());
      *context_.cached_targets[{}].targets.add_workers() = worker.address;
    }
    context_.cached_targets[{}].refresh_time = TimePoint::max();
  }

  void serve_request(FakeWorker& worker, const wire::TransferRequest& request, const Payload&,
                     const TransferCallback& on_result) {
    if (request.has_ping()) return on_result({});
    ++worker.request_count;
    std::string bytes;
    for (const wire::BlockRange& range : request.read().ranges())
      bytes += content_.substr(range.offset(), range.size_bytes());
    const TransferResult result{.payload = make_payload(std::move(bytes))};
    if (worker.request_duration == Duration()) return on_result(result);
    worker.idle_time = std::max(worker.idle_time, Clock::now()) + worker.request_duration;
    timers_.emplace_back(loop_).start(worker.idle_time - Clock::now(), [=] { on_result(result); });
  }

  void run_loop() {
    is_finished_ = false;
    EXPECT_TRUE(loop_.run_until([this] { return is_finished_; }, 30s));
  }

  proto::BlockRef write_block() {
    proto::BlockRef block;
    const PendingOperation write = write_replicated_block(
        context_, {.writer_id = 1, .ranges = {to_bytes(content_)}, .replication_factor = 3},
        [&](const Result<proto::BlockRef>& result) {
          block = result.value();
          is_finished_ = true;
        });
    run_loop();
    return block;
  }

  /// Reads one block for each list of holders.
  void read_blocks(const std::vector<std::vector<uint32_t>>& holder_lists) {
    std::string expected;
    std::string buffer(holder_lists.size() * content_.size(), '\0');
    FetchPlan plan{.store_bytes = make_buffer_sink(reinterpret_cast<std::byte*>(buffer.data()))};
    for (const auto& [worker_id, worker] : workers_) plan.workers[worker_id] = worker.address;
    for (const std::vector<uint32_t>& holder_ids : holder_lists) {
      plan.ranges.push_back({plan.blocks.size(), 0, content_.size(), compute_crc32c(to_bytes(content_))});
      plan.blocks.emplace_back().mutable_worker_ids()->Add(holder_ids.begin(), holder_ids.end());
      expected += content_;
    }
    const PendingOperation fetch = fetch_ranges(context_, std::move(plan), [&](const FetchResult& result) {
      EXPECT_OK(result.status);
      is_finished_ = true;
    });
    run_loop();
    EXPECT_TRUE(buffer == expected);
  }

  const std::string content_ = generate_content(4 << 20);
  EventLoop loop_;
  LinkMonitor monitor_{/*seed=*/1, Clock::now()};
  TransferContext context_{.peers = {loop_, std::string(kTestDataKey), &monitor_},
                           .send_lookup = [](const wire::Lookup&, const LookupCallback&) {}};
  std::map<uint32_t, FakeWorker> workers_;
  std::list<Timer> timers_;
  bool is_finished_ = false;
};

TEST_F(HedgingTest, WriteOvertakesASlowTargetAndThenAvoidsIt) {
  workers_[2].request_duration = 3s;
  EXPECT_THAT(write_block().worker_ids(), Not(Contains(2)));
  EXPECT_THAT(context_.slow_targets.list_workers({}), Contains(2));

  context_.slow_targets = {};
  context_.slow_targets.add_worker(1, Clock::now() + 1h);
  workers_[2].request_duration = 0s;
  EXPECT_NE(write_block().worker_ids(0), 1);
}

TEST_F(HedgingTest, WriteOvertakesTwoSlowTargets) {
  workers_[1].request_duration = workers_[3].request_duration = 3s;
  EXPECT_THAT(write_block().worker_ids(), testing::ElementsAre(2, 4, 5));
}

TEST_F(HedgingTest, ReadOfOneBlockLeavesTwoSlowHolders) {
  workers_[1].request_duration = workers_[2].request_duration = 3s;
  read_blocks({{1, 2, 3}});
  EXPECT_THAT(context_.slow_holders.list_workers({}), Contains(1));
}

TEST_F(HedgingTest, ReadMovesTheBlocksOfAHolderThatIsSlowerThanTheOthers) {
  workers_[1].request_duration = 3s;
  read_blocks({{1, 2}, {2, 3}, {3, 1}, {1, 4}});
}

TEST_F(HedgingTest, ReadFinishesWhenAllHoldersAreSlow) {
  workers_[1].request_duration = workers_[2].request_duration = 30ms;
  read_blocks({{1, 2}});
}

TEST_F(HedgingTest, ReadStartsWithAHealthyHolder) {
  workers_[1].address.set_is_unhealthy(true);
  workers_[1].request_duration = 1h;
  read_blocks({{1, 2}});
  // A loaded machine can cause one sample.
  EXPECT_LE(workers_[1].request_count, 1);
}

/// Keeps the window full on a link with an unbounded queue, and returns the delay of the last request.
double simulate_delay_seconds(TransferWindow& window, double bytes_per_second, double round_trip_seconds) {
  const double chunk_seconds = kChunkSizeBytes / bytes_per_second;
  int in_flight_count = 0;
  double delay_seconds = 0;
  for (int index = 0; index < 1000; ++index, --in_flight_count) {
    for (; window.has_room(kChunkSizeBytes); ++in_flight_count) window.add_request(kChunkSizeBytes);
    delay_seconds = in_flight_count * chunk_seconds;
    window.complete_request(kChunkSizeBytes, from_seconds(std::max(delay_seconds, round_trip_seconds)), true);
  }
  while (in_flight_count-- > 0) window.complete_request(kChunkSizeBytes, {}, false);
  return delay_seconds;
}

TEST(TransferWindowTest, FillsAFastLinkAndThenShrinksToHalfASecondOfASlowOne) {
  TransferWindow window;
  EXPECT_GE(simulate_delay_seconds(window, 3e9, 0.01), 0.01);
  EXPECT_THAT(simulate_delay_seconds(window, 10e6 / 8, 0.2),
              testing::AllOf(testing::Ge(0.2), testing::Le(0.5)));
}

}  // namespace
}  // namespace lockstep::storage
