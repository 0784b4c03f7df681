#include "collectives/transport/link_detours.h"

#include <sys/socket.h>

#include <random>
#include <thread>

#include "collectives/test_gang.h"
#include "lockstep/shared_work.h"

namespace lockstep::collectives {
namespace {

using namespace std::chrono_literals;

/// Four ranks in simulated time, of which rank 0 sends numbered messages to rank 1.
class SimulatedLinks {
 public:
  static constexpr uint32_t kRankCount = 4;
  static constexpr size_t kMessageSizeBytes = 5000;

  /// Returns when a message from `source` to `destination` arrives, unless an earlier one delays it.
  using ArrivalFunction = std::function<TimePoint(uint32_t source, uint32_t destination, TimePoint now)>;

  explicit SimulatedLinks(ArrivalFunction get_arrival_time) : get_arrival_time_(std::move(get_arrival_time)) {
    for (uint32_t rank = 0; rank < kRankCount; ++rank) ranks_.emplace_back(*this, rank);
  }

  void send_message() {
    const MessageId id{0, sent_count_++};
    const std::vector bytes(kMessageSizeBytes, static_cast<std::byte>(id.number));
    schedule_arrival(0, 1, [=, this] {
      acknowledged_size_bytes_ += kMessageSizeBytes;
      if (!precedes(id.number, arrival_times.size())) ranks_[1].deliver_message(0, id, bytes);
    });
    ranks_[0].detours.add_message(1, id, bytes, uint64_t{sent_count_} * kMessageSizeBytes, now_);
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1ms) {
      while (!events_.empty() && events_.begin()->first <= now_) events_.extract(events_.begin()).mapped()();
      ranks_[0].detours.check_links(now_);
    }
  }

  bool is_idle() const {
    return events_.empty() && ranks_[0].detours.get_next_deadline() == TimePoint::max();
  }

  std::vector<TimePoint> arrival_times;
  size_t copy_count = 0;

 private:
  struct Rank final : LinkDetours::Links {
    Rank(SimulatedLinks& simulation, uint32_t rank)
        : links(simulation), topology(rank, std::vector(kRankCount, 1u), 1), detours(topology, *this) {}

    LinkDetours::LinkStatus get_link_status(uint32_t rank) override {
      return {true, topology.rank == 1 && rank == 0 ? static_cast<uint32_t>(links.arrival_times.size()) : 0};
    }
    uint64_t count_acknowledged_bytes(uint32_t) override { return links.acknowledged_size_bytes_; }
    void send_detour_message(uint32_t rank, ByteSpan header, ByteSpan payload) override {
      std::vector<std::byte> bytes(header.begin(), header.end());
      bytes.insert(bytes.end(), payload.begin(), payload.end());
      links.copy_count += topology.rank == 0 && !payload.empty() ? 1 : 0;
      links.schedule_arrival(topology.rank, rank, [=, this] {
        EXPECT_TRUE(links.ranks_[rank].detours.handle_message(topology.rank, bytes, links.now_));
      });
    }
    void deliver_message(uint32_t, MessageId id, std::vector<std::byte> bytes) override {
      EXPECT_EQ(id.number, links.arrival_times.size());
      EXPECT_TRUE(bytes == std::vector(kMessageSizeBytes, static_cast<std::byte>(id.number)));
      links.arrival_times.push_back(links.now_);
    }

    SimulatedLinks& links;
    Topology topology;
    LinkDetours detours;
  };

  void schedule_arrival(uint32_t source, uint32_t destination, std::function<void()> function) {
    TimePoint& time = latest_arrival_times_[source][destination];
    time = std::max(time, get_arrival_time_(source, destination, now_));
    events_.emplace(time, std::move(function));
  }

  ArrivalFunction get_arrival_time_;
  std::deque<Rank> ranks_;
  std::multimap<TimePoint, std::function<void()>> events_;
  std::array<std::array<TimePoint, kRankCount>, kRankCount> latest_arrival_times_{};
  TimePoint now_;
  uint32_t sent_count_ = 0;
  uint64_t acknowledged_size_bytes_ = 0;
};

TEST(LinkDetoursTest, StalledLinkDelaysOnlyItsFirstMessage) {
  SimulatedLinks links([](uint32_t source, uint32_t destination, TimePoint now) {
    return std::max(now + 1ms, TimePoint(source == 0 && destination == 1 ? 300ms : 0ms));
  });
  for (int index = 0; index < 10; ++index) {
    links.send_message();
    links.run_for(50ms);
  }
  links.run_for(LinkDetours::kAcknowledgementTimeout);
  ASSERT_EQ(links.arrival_times.size(), 10);
  EXPECT_EQ(links.arrival_times[0], TimePoint(LinkDetours::kAcknowledgementTimeout + 6ms));
  EXPECT_EQ(links.arrival_times[3], TimePoint(152ms));
  EXPECT_EQ(links.copy_count, 7);
  EXPECT_TRUE(links.is_idle());
}

TEST(LinkDetoursTest, SecondQuestionTakesAnotherRelay) {
  for (const uint32_t stalled_relay : {2, 3}) {
    SimulatedLinks links([&](uint32_t source, uint32_t destination, TimePoint now) {
      return now + (source == 0 && (destination == 1 || destination == stalled_relay) ? 300ms : 1ms);
    });
    links.send_message();
    links.run_for(2 * LinkDetours::kAcknowledgementTimeout + 7ms);
    EXPECT_EQ(links.arrival_times.size(), 1);
  }
}

TEST(LinkDetoursTest, SlowEndOfALinkIsSentNoCopy) {
  for (const uint32_t slow_rank : {0, 1}) {
    SimulatedLinks links([&](uint32_t source, uint32_t destination, TimePoint now) {
      return now + (source == slow_rank || destination == slow_rank ? 200ms : 1ms);
    });
    links.send_message();
    links.run_for(1s);
    EXPECT_EQ(links.arrival_times.size(), 1);
    EXPECT_EQ(links.copy_count, 0);
  }
}

TEST(LinkDetoursTest, RandomDelaysKeepTheOrder) {
  size_t copy_count = 0;
  for (uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    SimulatedLinks links([&](uint32_t, uint32_t, TimePoint now) {
      return now + 1ms * (random() % 10 == 0 ? random() % 400 : random() % 5);
    });
    for (int index = 0; index < 200; ++index) {
      links.send_message();
      links.run_for(1ms * (random() % 30));
    }
    links.run_for(5s);
    EXPECT_EQ(links.arrival_times.size(), 200) << "seed " << seed;
    EXPECT_TRUE(links.is_idle()) << "seed " << seed;
    copy_count += links.copy_count;
  }
  EXPECT_GT(copy_count, 100);
}

/// Carries no byte on the links to rank 0 while `is_stalled`.
class StallingProvider final : public LinkProvider {
 public:
  StallingProvider(std::unique_ptr<LinkProvider> provider, const std::atomic<bool>& is_stalled)
      : provider_(std::move(provider)), is_stalled_(is_stalled) {}

  Status request_link(uint32_t peer_rank, uint32_t channel) override {
    return provider_->request_link(peer_rank, channel);
  }
  int poll_descriptor() const override { return provider_->poll_descriptor(); }
  Result<std::optional<OpenedLink>> receive_link() override {
    LOCKSTEP_ASSIGN_OR_RETURN(std::optional<OpenedLink> link, provider_->receive_link());
    if (!link || link->peer_rank != 0) return link;
    std::array<int, 2> sockets{};
    LOCKSTEP_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
    threads_.emplace_back([this](const std::stop_token& token, FileDescriptor first,
                                 FileDescriptor second) { forward_bytes(token, first.get(), second.get()); },
                          std::exchange(link->socket, FileDescriptor(sockets[0])),
                          FileDescriptor(sockets[1]));
    return link;
  }

 private:
  void forward_bytes(const std::stop_token& token, int first, int second) const {
    std::vector<char> bytes(1 << 16);
    for (; !token.stop_requested(); std::this_thread::sleep_for(1ms)) {
      if (is_stalled_) continue;
      for (const auto& [source, destination] : {std::pair(first, second), std::pair(second, first)}) {
        const ssize_t size_bytes = recv(source, bytes.data(), bytes.size(), MSG_DONTWAIT);
        if (size_bytes > 0) send(destination, bytes.data(), size_bytes, MSG_NOSIGNAL);
      }
    }
  }

  std::unique_ptr<LinkProvider> provider_;
  const std::atomic<bool>& is_stalled_;
  std::vector<std::jthread> threads_;
};

TEST(LinkDetoursTest, SumsCompleteOnceWhileALinkIsStalled) {
  constexpr uint32_t kNodeCount = 3;
  constexpr int32_t kStalledSumCount = 5;
  std::atomic<bool> is_stalled = false;
  std::atomic<uint32_t> completed_count = 0;
  const auto run_rank = [&](Communicator& communicator) -> Status {
    LOCKSTEP_ASSIGN_OR_RETURN(SumExchange exchange, SumExchange::create(communicator, {}));
    for (int32_t index = 0; index < 2 * kStalledSumCount; ++index) {
      std::vector<int32_t> values(4000, (1 << 20) + index);
      exchange.start_dense_sum(index, std::vector(kNodeCount, NodeRole::kRelay), values);
      LOCKSTEP_RETURN_IF_ERROR(exchange.wait_for_sum(index));
      EXPECT_EQ(std::ranges::count(values, kNodeCount * ((1 << 20) + index)), values.size());
      // The first sum opens the links. A node that has its result must still relay.
      for (++completed_count; completed_count < kNodeCount * (index + 1); std::this_thread::sleep_for(1ms))
        LOCKSTEP_RETURN_IF_ERROR(exchange.poll());
      if (communicator.rank() == 1) is_stalled = index < kStalledSumCount;
    }
    return exchange.finish();
  };
  EXPECT_OK(run_gang({std::vector(kNodeCount, 1u)}, run_rank, [&](CommunicatorOptions& options) {
    if (options.rank == 1)
      options.link_provider =
          std::make_unique<StallingProvider>(std::move(options.link_provider), is_stalled);
  }));
}

}  // namespace
}  // namespace lockstep::collectives
